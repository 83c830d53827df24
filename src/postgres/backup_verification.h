// Compares the files of a backup with its manifest, as pg_verifybackup does.
#pragma once

#include <functional>

#include "postgres/backup_manifest.h"

namespace pagestore::postgres {

// Returns kCorruption for a missing or extra file, a wrong size or a wrong checksum. It does not
// read the files for which is_read_later is true. Users edit configuration files (*.conf) in a
// backup, so a difference in one of those is only logged.
Status verify_backup_files(const std::filesystem::path& directory, const BackupManifest& manifest,
                           const std::function<bool(const std::string& path)>& is_read_later);

}  // namespace pagestore::postgres
