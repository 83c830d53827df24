// Compares the files of a backup with its manifest, as pg_verifybackup does.
#pragma once

#include <functional>

#include "postgres/backup_manifest.h"

namespace pagestore::postgres {

// Returns the linked tablespaces that may have files, of which manifest lists none. If a tablespace
// is created during a plain backup, the backup has only its link, which names the source's live
// directory.
Result<std::vector<uint32_t>> list_uncopied_tablespaces(const std::filesystem::path& directory,
                                                        const BackupManifest& manifest);

// Returns kCorruption for a missing or extra file, a wrong size or a wrong checksum. It does not
// read the files for which is_read_later is true. Users edit configuration files (*.conf) in a
// backup, so a difference in one of those is only logged. It does not follow the links of
// uncopied_tablespace_oids.
Status verify_backup_files(const std::filesystem::path& directory, const BackupManifest& manifest,
                           std::span<const uint32_t> uncopied_tablespace_oids,
                           const std::function<bool(const std::string& path)>& is_read_later);

}  // namespace pagestore::postgres
