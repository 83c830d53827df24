// Keeps an import, which runs with the operator's rights, within the backup.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace pagestore::postgres {

// Returns kInvalidArgument if symbolic links lead relative_path out of the backup in directory, or
// out of its tablespace. Only pg_tblspc/OID may link to another directory.
Status check_inside_backup(const std::filesystem::path& directory,
                           const std::filesystem::path& relative_path);

}  // namespace pagestore::postgres
