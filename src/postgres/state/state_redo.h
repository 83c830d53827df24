// State changes as block changes, and their redo.
#pragma once

#include "postgres/block_change.h"
#include "postgres/state/state_effects.h"

namespace pagestore::postgres {

// The resource manager of such a block change. No WAL record has it.
constexpr uint8_t kStateManagerId = 63;

// As make_block_change and append_block_change, for effects.changes[change_index]. The result of
// the first can borrow from buffer.
[[nodiscard]] BlockChange make_state_change(const StateEffects& effects, size_t change_index,
                                            Lsn end_lsn, Bytes& buffer);
void append_state_change(Bytes& output, const StateEffects& effects, size_t change_index);

// Returns "COMMIT", or an empty string if info is not a StateOperation.
[[nodiscard]] std::string_view get_state_operation_name(uint8_t info);

// Returns false, with page unspecified, if the operands are malformed. Called by redo_block.
[[nodiscard]] bool redo_state_change(const BlockChange& change, Page& page);

}  // namespace pagestore::postgres
