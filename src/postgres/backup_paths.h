// Keeps an import, which runs with the operator's rights, within the backup.
#pragma once

#include <filesystem>

#include "base/blocking_file.h"

namespace pagestore::postgres {

// Returns kInvalidArgument if symbolic links lead relative_path out of the backup in directory.
// Only pg_tblspc/OID may link to another directory. The owner of the file there must also own the
// link and its parents in the backup, except those that belong to root or to this process's user.
Status check_inside_backup(const std::filesystem::path& directory,
                           const std::filesystem::path& relative_path);

// Applies check_inside_backup to the opened file, so a concurrent replacement cannot evade it.
Result<BlockingFile> open_backup_file(const std::filesystem::path& directory,
                                      const std::filesystem::path& relative_path);

// Like open_backup_file, but name may be a link under the same rule as pg_tblspc/OID.
Result<BlockingFile> open_backup_archive(const std::filesystem::path& directory,
                                         const std::filesystem::path& name);

}  // namespace pagestore::postgres
