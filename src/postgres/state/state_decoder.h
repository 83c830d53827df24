// Derives the state effects of a record.
#pragma once

#include "postgres/redo/resource_manager.h"
#include "postgres/state/state_effects.h"
#include "postgres/wal_cursor.h"

namespace pagestore::postgres {

// Returns false if no record of the resource manager has state effects.
[[nodiscard]] constexpr bool can_change_state(uint8_t resource_manager) {
  return resource_manager <= kRelMapId || resource_manager == kCommitTsId ||
         resource_manager == kReplicationOriginId;
}

// Fills the empty effects for a record of a known type that follows cursor. Returns the cause as a
// string literal if the main data is malformed, or else nullptr. Takes time linear in the size of
// the record, plus a sort if its subtransaction IDs are not ascending.
[[nodiscard]] const char* collect_state_effects(const WalCursor& cursor, const WalRecord& record,
                                                StateEffects& effects);

}  // namespace pagestore::postgres
