// The only files of a base backup that an import stores besides relations and transaction state.
#pragma once

#include <filesystem>
#include <vector>

#include "postgres/base_backup.h"
#include "postgres/state/state_file.h"

namespace pagestore::postgres {

// Returns PG_VERSION, and the configuration files in directory that a server reads, reduced to what
// imported_settings.h allows. Logs the names of the omitted settings and files.
// If the access rules of the source are uncertain, the probable ones are in
// pg_hba.unconfirmed.conf. has_source is false only for the result of --initdb.
Result<std::vector<BackupFile>> read_imported_configuration(
    const std::filesystem::path& directory, uint16_t major_version,
    const BaseBackupReader::SourcePaths& source_paths, bool has_source);

// Returns true if the stored files of an import, which are in stored_directory, have a line that
// read_imported_configuration omits.
Result<bool> has_unfiltered_content(const std::filesystem::path& stored_directory,
                                    uint16_t major_version);

// Writes the stored files of an import, which are in stored_directory, to the directory of writer.
// Those of release 0.3.0 and earlier pass the rules of read_imported_configuration first. Calls
// withhold_access_rules, unless --initdb of release 0.4.0 or later has written the files.
Status install_stored_configuration(const std::filesystem::path& stored_directory,
                                    const DataDirectoryWriter& writer, const ControlFile& backup,
                                    uid_t server_user_id);

}  // namespace pagestore::postgres
