// Decides, as stock recovery does, whether WAL is that of a base backup. The pages of a backup have
// changes from up to its end, so with any other WAL they would mix two histories.
#pragma once

#include <optional>

#include "postgres/control_file.h"
#include "postgres/pending_backup.h"
#include "postgres/wal_files.h"
#include "postgres/wal_record.h"

namespace pagestore::postgres {

// Tells apart the checkpoints that two copies of a server have written at one LSN.
[[nodiscard]] uint32_t compute_checkpoint_crc(const Checkpoint& checkpoint);

// For an import that states only the LSN of its end, which must then be on the cursor's timeline.
// Returns nullopt unless cursor is below a known end.
[[nodiscard]] std::optional<PendingBackup> infer_pending_backup(const WalCursor& cursor);

// Returns kInvalidWal if the end of backup, which cursor has not reached, is not on history.
Status check_history_contains_end(const TimelineHistory& history, const WalCursor& cursor,
                                  const PendingBackup& backup);

// Returns kInvalidWal if record is not of the WAL of backup, which has a value. Resets backup at
// the last record that it needs. cursor is the one after the record.
Status advance_pending_backup(std::optional<PendingBackup>& backup, const WalRecord& record,
                              const WalCursor& cursor);

}  // namespace pagestore::postgres
