// Reads the relation files of a plain-format pg_basebackup.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/blocking_file.h"
#include "postgres/backup_manifest.h"
#include "postgres/wal_cursor.h"

namespace pagestore::postgres {

// Presents the backup as recovery sees it before the first record: without temporary relations,
// and with only the init fork of each unlogged relation. Memory grows with the number of files,
// not with their size. Not thread-safe.
class BaseBackupReader {
 public:
  struct ForkLength {
    ForkId fork_id;
    BlockNumber block_count = 0;
  };

  struct PageRun {
    PageKey first_key;
    Buffer pages;  // One or more consecutive pages.
  };

  // Reads the metadata. Returns kInvalidArgument with the cause if directory is not a plain-format
  // backup of a supported cluster, and kCorruption if its files differ from its manifest.
  static Result<BaseBackupReader> open(const std::filesystem::path& directory);

  // Returns the position at which replay of the backup starts.
  [[nodiscard]] const WalCursor& get_cursor() const { return cursor_; }
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  // Returns the START WAL LOCATION of backup_label.
  [[nodiscard]] Lsn get_label_lsn() const;
  // Returns BackupManifest::other_files, which is empty without a manifest.
  [[nodiscard]] const std::map<std::string, BackupManifest::FileEntry>& get_other_file_entries()
      const {
    return other_file_entries_;
  }
  // Returns every fork in ascending order.
  [[nodiscard]] const std::vector<ForkLength>& get_forks() const { return forks_; }
  // Returns the total size of all runs.
  [[nodiscard]] uint64_t get_page_bytes() const { return page_bytes_; }

  // Returns the next pages in key order, or nullopt after the last. Returns kCorruption instead of
  // the last run of a file whose CRC differs from the manifest's.
  Result<std::optional<PageRun>> read_run(size_t max_page_count = 128);

 private:
  struct SourceFile {
    ForkSegment segment;
    BackupManifest::FileEntry entry;
  };

  BaseBackupReader() = default;
  Status add_file(const ForkSegment& segment, const BackupManifest* manifest);

  std::filesystem::path directory_;
  WalCursor cursor_;
  std::vector<ForkLength> forks_;
  std::map<std::string, BackupManifest::FileEntry> other_file_entries_;
  std::vector<SourceFile> files_;  // Those with at least one page.
  uint64_t page_bytes_ = 0;

  size_t file_index_ = 0;
  std::optional<BlockingFile> open_file_;
  uint64_t file_offset_ = 0;
  uint32_t file_crc_ = 0;
};

}  // namespace pagestore::postgres
