// Replay bugs that tests and measurements plant, to prove that verification detects them.
#pragma once

#include "storage/format/layer_key.h"
#include "storage/value.h"

namespace pagestore::storage {

enum class ReplayDefect : uint8_t { kSkipDelta, kDoubleDelta, kWriteWrongByte };
constexpr std::array kReplayDefects{ReplayDefect::kSkipDelta, ReplayDefect::kDoubleDelta,
                                    ReplayDefect::kWriteWrongByte};

// Returns the name of the test hook.
[[nodiscard]] std::string_view get_hook_name(ReplayDefect defect);

// A hook affects one delta in 64, the same ones in every replay.
[[nodiscard]] constexpr bool is_defect_target(const Piece& piece) {
  return piece.kind == PieceKind::kBlockDelta && mix_bits(piece.lsn.value) % 64 == 0;
}

// Returns the defect whose hook is active for piece, which is_defect_target. Spares the state
// relations, for which a log has no evidence.
[[nodiscard]] std::optional<ReplayDefect> find_active_defect(const Piece& piece);

// As redo_piece, with defect. piece is a kBlockDelta.
Status redo_with_defect(ReplayDefect defect, const Piece& piece, Value& value);

}  // namespace pagestore::storage
