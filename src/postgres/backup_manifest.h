// The file backup_manifest that pg_basebackup writes.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "base/lsn.h"
#include "postgres/backup_checksum.h"

namespace pagestore::postgres {

struct BackupManifest {
  struct FileEntry {
    // Returns kCorruption unless checksum, of the whole file at path, is the expected one.
    Status compare_checksum(const std::filesystem::path& path, BackupChecksum& checksum) const;

    uint64_t size = 0;
    std::string algorithm = "NONE";
    std::string checksum_digits;  // In lower case.
  };

  std::map<std::string, FileEntry> files;     // By relative path.
  std::optional<uint64_t> system_identifier;  // Since manifest version 2.
  // The WAL that recovery must replay, and the timelines of its start and end.
  Lsn start_lsn = kMaxLsn;
  Lsn end_lsn;
  uint32_t start_timeline = UINT32_MAX;
  uint32_t end_timeline = 0;
};

// Returns kNotFound if the file is missing, and kCorruption if it is not a manifest or differs from
// its own checksum.
Result<BackupManifest> read_backup_manifest(const std::filesystem::path& path);

}  // namespace pagestore::postgres
