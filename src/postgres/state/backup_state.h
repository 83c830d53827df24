// Reads the state outside relation files from a plain-format pg_basebackup.
#pragma once

#include <functional>
#include <map>

#include "postgres/base_backup.h"

namespace pagestore::postgres {

// Holds one file in memory at a time. Not thread-safe.
class BackupStateReader {
 public:
  // Lists the files of the backup that relations has opened. has_source is false only for the
  // result of --initdb.
  static Result<BackupStateReader> open(const BaseBackupReader& relations, bool has_source);

  // Returns the next state pages, or nullopt after the last. Returns kCorruption for a file that
  // PostgreSQL would refuse at its start.
  Result<std::optional<BaseBackupReader::PageRun>> read_run(size_t max_page_count = 128);

  // Returns the forks of the runs that have been read, in ascending order.
  [[nodiscard]] std::vector<BaseBackupReader::ForkLength> list_forks() const;

 private:
  struct Source {
    std::string path;  // Relative to directory_.
    PageKey first_key;
    // Converts the content of the file to pages; the last need not be whole.
    std::function<Result<Bytes>(Bytes content)> convert;
    bool is_directory = false;
  };

  BackupStateReader() = default;
  void add_control_file(const BaseBackupReader& relations);
  Status add_slru_files();
  Status add_prepared_transactions();
  Status add_database_directories(const BaseBackupReader& relations);
  Status add_configuration_files(const BaseBackupReader::SourcePaths& source_paths,
                                 bool has_source);
  Result<Bytes> read_source(const Source& source) const;
  Status load_source(const Source& source);

  std::filesystem::path directory_;
  uint16_t major_version_ = 0;
  std::vector<Source> sources_;
  size_t source_index_ = 0;
  BaseBackupReader::PageRun unread_pages_;
  std::map<ForkId, BlockNumber> block_counts_;
};

}  // namespace pagestore::postgres
