#pragma once

#include <cstdint>

#include "base/lsn.h"

namespace pagestore::postgres {

// What the WAL after an imported base backup must contain until it reaches the backup's end,
// WalCursor::consistent_lsn. backup_recovery.h has the checks.
struct PendingBackup {
  Lsn start_lsn;  // 0 if unknown.
  // The start of the last checkpoint record that the backup names. 0 if unknown, and after it.
  Lsn checkpoint_lsn;
  uint32_t checkpoint_crc = 0;  // The result of compute_checkpoint_crc. 0 if unknown.
  uint32_t end_timeline = 0;
  uint64_t has_end_record = 0;  // 1 for a backup of a primary, which ends with BACKUP_END.
};

}  // namespace pagestore::postgres
