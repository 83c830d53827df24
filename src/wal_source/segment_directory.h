// The segment files of a WAL archive or of pg_wal, as one stream along one timeline history.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "base/blocking_file.h"
#include "postgres/wal_files.h"

namespace pagestore::wal_source {

// The set of files and the last written page are those at the time of open(). Not thread-safe.
class SegmentDirectory {
 public:
  // Selects the files on the history of timeline, by default the newest that has a segment or a
  // history file, and ignores all other files. Returns kInvalidWal if they are from another cluster
  // than a bound cursor, unless those precede both the cursor and a segment of its cluster.
  static Result<SegmentDirectory> open(const std::filesystem::path& directory,
                                       const postgres::WalCursor& cursor,
                                       std::optional<uint32_t> timeline);

  // Reads from one segment. Returns the number of bytes read: 0 if no file has the byte at lsn,
  // or if it is after the last written page.
  Result<size_t> read_at(Lsn lsn, MutableByteSpan bytes);

  // As read_at, and then makes the bytes durable in their file. A running server writes WAL before
  // it flushes it, and would otherwise lose in a power failure what the log has already accepted.
  Result<size_t> read_durably_at(Lsn lsn, MutableByteSpan bytes);

  // Returns whether the WAL page at page_lsn has been written on the history, as opposed to being
  // missing, preallocated, recycled, or of a timeline that the history has left.
  Result<bool> is_page_written(Lsn page_lsn);

  // Returns the start of the last written page, or 0 if there is none. WAL is written in order, so
  // the bytes below it are final. A standby overwrites only what it has received, so the rest of
  // that page can have any content, including valid records of an abandoned timeline.
  [[nodiscard]] Lsn get_last_page_lsn() const { return last_page_lsn_; }

  // Returns the end of the last written page without its trailing zeros.
  Result<Lsn> find_content_end();

  // Fails if the directory has other bytes at the CRC of the last record of cursor. Succeeds if it
  // lacks them, or if they are in the last written page and at or above end_lsn.
  Status check_last_record(const postgres::WalCursor& cursor, Lsn end_lsn);

  // Returns a timeline of the directory that the history file does not list, that can also continue
  // cursor, and has other WAL below end_lsn.
  [[nodiscard]] Result<std::optional<uint32_t>> find_sibling_timeline(
      const postgres::WalCursor& cursor, Lsn end_lsn) const;

  [[nodiscard]] const std::filesystem::path& get_path() const { return directory_; }
  [[nodiscard]] const std::vector<std::string>& get_file_names() const { return file_names_; }
  [[nodiscard]] const std::string& get_last_segment_name() const {
    return files_.rbegin()->second.name;
  }
  [[nodiscard]] const postgres::TimelineHistory& get_history() const { return history_; }

  // Returns, for messages, why the page at lsn has no content.
  [[nodiscard]] std::string describe_absence(Lsn lsn) const;

  [[nodiscard]] Lsn get_start_lsn() const { return files_.begin()->first; }
  // Returns the end of the last segment, or the LSN at which the history leaves it.
  [[nodiscard]] Lsn get_end_lsn() const { return files_.rbegin()->second.end_lsn; }

 private:
  struct SegmentFile {
    std::string name;
    postgres::SegmentFileName fields;
    Lsn end_lsn;  // Where the history leaves the file's timeline, or the end of the segment.
  };

  SegmentDirectory() = default;
  static Result<std::vector<SegmentFile>> list_segment_files(const std::filesystem::path& path,
                                                             std::span<const std::string> names);
  Status read_segment_size(std::vector<SegmentFile>& files, const postgres::WalCursor& cursor);
  [[nodiscard]] Result<std::string> read_history_file(uint32_t timeline) const;
  Status select_history(uint32_t timeline, const postgres::WalCursor& cursor);
  Status find_last_page();
  void select_file(SegmentFile file);
  [[nodiscard]] Lsn get_segment_start(Lsn lsn) const { return lsn - lsn.value % segment_size_; }

  std::filesystem::path directory_;
  uint32_t segment_size_ = 0;
  std::vector<std::string> file_names_;  // In ascending order.
  std::set<uint32_t> timelines_;         // Those with a segment or a history file.
  postgres::TimelineHistory history_;
  Lsn history_start_lsn_;  // Without a history file, the timelines below it are unknown.
  Lsn last_page_lsn_ = kMaxLsn;
  std::map<Lsn, SegmentFile> files_;  // By start LSN; not empty.
  std::optional<BlockingFile> open_file_;
  Lsn open_file_lsn_;
};

}  // namespace pagestore::wal_source
