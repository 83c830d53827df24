// The only files of a base backup that an import stores besides relations and transaction state.
#pragma once

#include <filesystem>
#include <vector>

#include "postgres/state/state_file.h"

namespace pagestore::postgres {

// Returns PG_VERSION, and the configuration files in directory that a server reads, reduced to what
// imported_settings.h allows. Logs the names of the omitted settings and files.
Result<std::vector<BackupFile>> read_imported_configuration(const std::filesystem::path& directory,
                                                            uint16_t major_version);

}  // namespace pagestore::postgres
