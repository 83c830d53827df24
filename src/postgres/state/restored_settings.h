// The configuration of a restored server.
#pragma once

#include "postgres/control_file.h"
#include "postgres/data_directory.h"

namespace pagestore::postgres {

// Returns a configuration file with its data_directory lines commented out. That setting would
// make the restored server run on the files of the source.
[[nodiscard]] std::string disable_data_directory_setting(std::string_view content);

// Completes the configuration files that have been copied from the base backup: creates the missing
// ones, and adds to postgresql.auto.conf the parameters that differ from backup_parameters and the
// settings that detach the server from the source's archive and standbys.
Status write_restored_settings(const DataDirectoryWriter& writer,
                               const ServerParameters& backup_parameters,
                               const ServerParameters& parameters, bool has_tablespaces);

}  // namespace pagestore::postgres
