// Reads the relation files of a base backup.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/blocking_file.h"
#include "postgres/backup_label.h"
#include "postgres/backup_manifest.h"
#include "postgres/control_file.h"
#include "postgres/data_directory.h"
#include "postgres/pending_backup.h"
#include "postgres/relation_file_source.h"
#include "postgres/shared_catalog.h"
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

  // A page that PostgreSQL would not read, or the first or last page of a gap between segment
  // files.
  struct InvalidPage {
    std::string description;
    bool can_be_concurrent_write = false;  // The source may have changed it during the backup.
    Lsn page_lsn;
  };
  using InvalidPages = std::map<PageKey, InvalidPage>;

  // The values of data_directory, hba_file and ident_file by name. Empty unless the server has
  // reported all of them.
  using SourcePaths = std::map<std::string, std::string>;

  // What a server reports before it sends the files.
  struct StreamStart {
    Lsn start_lsn;
    uint16_t major_version = 0;
    uint32_t wal_segment_size = 0;
    bool has_data_checksums = false;
    std::string checksum_algorithm;  // Of the manifest.
    SourcePaths source_paths;
  };

  // Reads the metadata. Returns kInvalidArgument with the cause if directory is not a plain-format
  // backup of a supported cluster, and kCorruption if its files differ from its manifest.
  // With a source, the relation files in directory only give their sizes.
  static Result<BaseBackupReader> open(const std::filesystem::path& directory,
                                       std::shared_ptr<RelationFileSource> source = nullptr);

  // For a source that builds directory as it is read. The checks of open follow the last run. Until
  // then is_streaming() is true, and of the metadata only end_lsn and major_version of get_cursor()
  // are valid.
  static BaseBackupReader open_stream(const std::filesystem::path& directory,
                                      std::shared_ptr<RelationFileSource> source,
                                      const StreamStart& start);
  [[nodiscard]] bool is_streaming() const { return stream_start_.has_value(); }

  // Returns the position at which replay of the backup starts.
  [[nodiscard]] const WalCursor& get_cursor() const { return cursor_; }
  [[nodiscard]] const PendingBackup& get_pending_backup() const { return pending_backup_; }
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] const SourcePaths& get_source_paths() const { return source_paths_; }
  [[nodiscard]] const BackupLabel& get_label() const { return label_; }
  [[nodiscard]] const ControlFile& get_control_file() const { return control_file_; }
  [[nodiscard]] bool has_manifest() const { return has_manifest_; }
  // The content of these is not part of the backup; see list_uncopied_tablespaces.
  [[nodiscard]] std::span<const uint32_t> get_uncopied_tablespace_oids() const {
    return uncopied_tablespace_oids_;
  }
  // For a backup that does not state its end.
  void set_consistent_lsn(Lsn lsn) { cursor_.consistent_lsn = lsn; }
  // Returns every fork in ascending order.
  [[nodiscard]] const std::vector<ForkLength>& get_forks() const { return forks_; }
  // Returns the total size of all runs.
  [[nodiscard]] uint64_t get_page_bytes() const { return page_bytes_; }

  // Returns the next pages, in key order unless there is a source, or nullopt after the last.
  // Returns kCorruption instead of the last run of a file whose checksum differs from the
  // manifest's. An invalid page is replaced by a marker (page_verification.h), or by zeros in a map
  // fork, as PostgreSQL reads it there.
  Result<std::optional<PageRun>> read_run(size_t max_page_count = 128);

  // Returns those of the main and init forks in the runs that have been read.
  [[nodiscard]] const InvalidPages& get_invalid_pages() const { return invalid_pages_; }
  [[nodiscard]] bool has_tablespace_map() const { return tablespace_catalog_.has_value(); }
  // Is complete after the last run, and empty unless the backup has a tablespace_map.
  [[nodiscard]] const CatalogRows& get_missing_tablespaces() const { return missing_tablespaces_; }

  // Returns no markers for the gaps between segment files. For a caller that checks that the
  // backup's WAL removes every gap.
  void omit_gap_markers() { omits_gap_markers_ = true; }

 private:
  struct SourceFile {
    BackupManifest::FileEntry entry;
    uint64_t read_size = 0;
    std::optional<BackupChecksum>
        checksum;                       // Of the bytes that have been read, until it is compared.
    bool starts_with_old_page = false;  // The first page was last changed before the backup.
    bool has_unlogged_index_page = false;  // As an index build writes it.
    bool has_old_logged_page = false;
    bool has_zero_page = false;
    bool has_initialized_page = false;  // Among the valid ones.
  };

  struct Gap {
    PageKey first_key;
    BlockNumber block_count = 0;
  };

  BaseBackupReader() = default;
  Status read_metadata(bool keeps_unlogged_forks);
  Status read_start_position();
  Status add_file(const ForkSegment& segment);
  Status apply_manifest(const BackupManifest& manifest);
  Status open_next_file();
  Status verify_checksum(const ForkSegment& segment, SourceFile& file) const;
  Status finish_stream();
  Status finish_files();
  Status add_gap(const Gap& gap, const ForkSegment& next_segment);
  PageRun read_gap_markers(size_t max_page_count);
  void accept_pages_of_index_builds();
  Status check_pages(PageKey key, MutableByteSpan pages);

  std::filesystem::path directory_;
  SourcePaths source_paths_;
  BackupLabel label_;
  ControlFile control_file_;
  bool has_manifest_ = false;
  std::vector<uint32_t> uncopied_tablespace_oids_;
  WalCursor cursor_;
  PendingBackup pending_backup_;
  std::vector<ForkLength> forks_;
  std::map<ForkSegment, SourceFile> files_;  // Those with at least one page.
  uint64_t page_bytes_ = 0;

  std::shared_ptr<RelationFileSource> source_;
  std::optional<StreamStart> stream_start_;
  std::optional<ForkSegment> open_segment_;
  bool has_finished_ = false;
  InvalidPages invalid_pages_;
  std::vector<Gap> gaps_;  // Their markers follow the last file.
  uint64_t gap_bytes_ = 0;
  bool omits_gap_markers_ = false;
  std::optional<ForkId> tablespace_catalog_;
  CatalogRows missing_tablespaces_;
};

}  // namespace pagestore::postgres
