// The segment files of a WAL archive or of pg_wal, as one stream along one timeline history.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "base/blocking_file.h"
#include "postgres/wal_files.h"

namespace pagestore::wal_source {

// The set of files is that at the time of open(). Not thread-safe.
class SegmentDirectory {
 public:
  // Selects the files on the history of timeline, by default the newest that has a segment or a
  // history file, and ignores all other files. Returns kInvalidWal if they are from another cluster
  // than a bound cursor, or if that cursor is not on the history.
  static Result<SegmentDirectory> open(const std::filesystem::path& directory,
                                       const postgres::WalCursor& cursor,
                                       std::optional<uint32_t> timeline);

  // Reads from one segment. Returns the number of bytes read: 0 if no file has the byte at lsn.
  Result<size_t> read_at(Lsn lsn, MutableByteSpan bytes);

  // As read_at, and then makes the bytes durable in their file. A running server writes WAL before
  // it flushes it, and would otherwise lose in a power failure what the log has already accepted.
  Result<size_t> read_durably_at(Lsn lsn, MutableByteSpan bytes);

  // Returns whether the WAL page at page_lsn has been written on min_timeline or a later one, as
  // opposed to being missing, preallocated or recycled.
  Result<bool> is_page_written(Lsn page_lsn, uint32_t min_timeline = 0);

  // Returns the first written page after page_lsn in its segment, or else the first later segment
  // whose first page is written.
  Result<std::optional<Lsn>> find_written_page_after(Lsn page_lsn, uint32_t min_timeline);

  // Returns the first page after that of lsn that has its own LSN, but a timeline that the history
  // has left before. A promotion recycles such segments.
  Result<std::optional<Lsn>> find_abandoned_page_after(Lsn lsn);

  [[nodiscard]] const postgres::TimelineHistory& get_history() const { return history_; }

  // Returns, for messages, why the page at lsn has no content.
  [[nodiscard]] std::string describe_absence(Lsn lsn) const;

  [[nodiscard]] Lsn get_start_lsn() const { return files_.begin()->first; }
  // Returns the end of the last segment.
  [[nodiscard]] Lsn get_end_lsn() const { return files_.rbegin()->first + segment_size_; }

 private:
  struct SegmentFile {
    std::string name;
    postgres::SegmentFileName fields;
    Lsn end_lsn;  // Where the history leaves the file's timeline, or the end of the segment.
  };

  SegmentDirectory() = default;
  static Result<std::vector<SegmentFile>> list_segment_files(const std::filesystem::path& path,
                                                             std::span<const std::string> names);
  Status read_segment_size(std::span<const SegmentFile> files, const postgres::WalCursor& cursor);
  Status read_history(uint32_t timeline, uint32_t oldest_timeline);
  void select_file(SegmentFile file);
  [[nodiscard]] Lsn get_segment_start(Lsn lsn) const { return lsn - lsn.value % segment_size_; }

  std::filesystem::path directory_;
  uint32_t segment_size_ = 0;
  postgres::TimelineHistory history_;
  std::map<Lsn, SegmentFile> files_;  // By start LSN; not empty.
  std::optional<BlockingFile> open_file_;
  Lsn open_file_lsn_;
};

}  // namespace pagestore::wal_source
