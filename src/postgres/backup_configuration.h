// The settings with which stock recovery would replay a base backup.
#pragma once

#include <filesystem>

#include "postgres/backup_label.h"
#include "postgres/control_file.h"

namespace pagestore::postgres {

// Returns the value in the configuration files of the backup in directory, or that of pg_control if
// they do not determine it. pg_control of a standby has the value of its primary.
Result<bool> read_wal_log_hints(const std::filesystem::path& directory, const BackupLabel& label,
                                const ControlFile& control_file);

}  // namespace pagestore::postgres
