// Reads validated chunks from a directory of WAL segment files.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "postgres/wal_chunker.h"
#include "wal_source/segment_directory.h"

namespace pagestore::wal_source {

// Buffers about one chunk or one record. The directory may be written meanwhile. Not thread-safe.
class SegmentReader {
 public:
  struct Options {
    postgres::WalChunker::Options chunker;
    std::optional<uint32_t> timeline;         // See SegmentDirectory::open.
    postgres::RecordIdentity earlier_record;  // Is compared like the last record of the cursor.
  };

  // Starts at cursor, or at the first segment if cursor is unbound. Returns kInvalidWal if the
  // files are from another cluster, or their history has diverged from that of cursor or of the
  // pending backup.
  static Result<SegmentReader> open(const std::filesystem::path& directory,
                                    const postgres::WalCursor& cursor, const Options& options);

  // Returns the next chunk, or nullopt at until_lsn or at the end of the WAL. Returns kInvalidWal
  // with the LSN and the cause at an invalid record, and at a gap that more WAL follows, once every
  // record before it has been returned.
  Result<std::optional<postgres::WalChunk>> read_chunk();

  // Returns the cursor after the last chunk.
  [[nodiscard]] const postgres::WalCursor& get_cursor() const { return chunker_->get_cursor(); }

  // Returns true if every record that ends at or below until_lsn has been returned.
  [[nodiscard]] bool has_reached_until_lsn() const;

  // Describes the incomplete record at the end of the WAL; empty if there is none.
  [[nodiscard]] const std::string& get_torn_tail() const { return torn_tail_; }

  // Returns the position at which reading started, and an upper bound of where it will end.
  [[nodiscard]] Lsn get_start_lsn() const { return start_lsn_; }
  [[nodiscard]] Lsn estimate_end_lsn() const;

 private:
  SegmentReader(SegmentDirectory directory, const postgres::WalCursor& cursor,
                const Options& options);
  void restart_at(const postgres::WalCursor& cursor,
                  const std::optional<postgres::PendingBackup>& pending_backup);
  Result<bool> check_last_record(const postgres::WalCursor& cursor);
  Status check_pending_backup();
  Status stop_before_abandoned_wal();
  Result<std::optional<postgres::WalChunk>> read_chunk_at_withheld_page();
  [[nodiscard]] bool has_reached_chunker_limit() const;
  Result<bool> is_at_recycled_bytes();
  Result<std::optional<postgres::WalChunk>> read_contiguous_chunk();
  Status check_first_chunk(const postgres::WalChunk& chunk);
  Status check_end_of_wal();

  SegmentDirectory directory_;
  Options options_;
  std::unique_ptr<postgres::WalChunker> chunker_;
  Lsn start_lsn_;
  Lsn read_lsn_;  // The next byte for the chunker.
  Bytes read_buffer_;
  std::string torn_tail_;
  bool stops_before_abandoned_wal_ = false;  // until_lsn is lower than the caller's.
  bool has_start_record_ = false;  // The directory has the last record of the initial cursor.
};

}  // namespace pagestore::wal_source
