// The file backup_manifest that pg_basebackup writes.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "base/lsn.h"
#include "postgres/data_directory.h"

namespace pagestore::postgres {

struct BackupManifest {
  struct FileEntry {
    uint64_t size = 0;
    std::optional<uint32_t> crc;  // Absent unless the checksum algorithm is the default, CRC-32C.
  };

  std::map<ForkSegment, FileEntry> relation_files;
  std::map<std::string, FileEntry> other_files;  // By relative path.
  Lsn end_lsn;
};

// Returns kNotFound if the file is missing, and kCorruption if it is not a manifest.
Result<BackupManifest> read_backup_manifest(const std::filesystem::path& path);

}  // namespace pagestore::postgres
