// The file backup_label of a base backup.
#pragma once

#include <string>

#include "base/lsn.h"
#include "base/result.h"

namespace pagestore::postgres {

struct BackupLabel {
  Lsn start_lsn;       // The start of the first record to replay.
  Lsn checkpoint_lsn;  // The start of the checkpoint record whose redo LSN that is.
  uint32_t timeline = 0;
  bool is_from_standby = false;
};

// Returns kCorruption if a field is missing or contradicts another.
Result<BackupLabel> parse_backup_label(const std::string& text);

}  // namespace pagestore::postgres
