// Reads validated chunks from a directory of WAL segment files.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "postgres/wal_chunker.h"
#include "wal_source/segment_directory.h"

namespace pagestore::wal_source {

// Returns the records that are valid, and does not decide whether they are all of the source's WAL;
// ProvenWalReader does. Buffers about one chunk or one record. The directory may be written
// meanwhile. Not thread-safe.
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
  // Ignores options.timeline.
  static Result<SegmentReader> open(SegmentDirectory directory, const postgres::WalCursor& cursor,
                                    const Options& options);

  // Returns the next chunk, or nullopt at until_lsn or after the last whole record. Returns
  // kInvalidWal with the LSN and the cause at an invalid record, and at a gap that more WAL
  // follows, once every record before it has been returned.
  Result<std::optional<postgres::WalChunk>> read_chunk();

  // Continues at get_cursor() with other limits.
  void set_limits(Lsn until_lsn, size_t target_chunk_size);

  // Returns the cursor after the last chunk.
  [[nodiscard]] const postgres::WalCursor& get_cursor() const { return chunker_->get_cursor(); }

  // Returns true if every record that ends at or below until_lsn has been returned.
  [[nodiscard]] bool has_reached_until_lsn() const;

  // See WalChunker.
  [[nodiscard]] bool is_reported_end_lsn(Lsn lsn) const {
    return chunker_->is_reported_end_lsn(lsn);
  }

  // The next two are for a result of nullopt before until_lsn.
  // Returns why no further record is complete.
  [[nodiscard]] std::string describe_stop() const;
  // Fails unless until_lsn is a page boundary, and the bytes up to it are the start of one record.
  // A segment can end like that, and so can the flushed WAL of a primary.
  Status check_unfinished_record() const;

  [[nodiscard]] const SegmentDirectory& get_directory() const { return directory_; }
  [[nodiscard]] SegmentDirectory& get_directory() { return directory_; }

  // Returns the position at which reading started.
  [[nodiscard]] Lsn get_start_lsn() const { return start_lsn_; }

 private:
  SegmentReader(SegmentDirectory directory, const postgres::WalCursor& cursor,
                const Options& options);
  void restart_at(const postgres::WalCursor& cursor,
                  const std::optional<postgres::PendingBackup>& pending_backup);
  Status check_pending_backup();
  Status check_first_chunk(const postgres::WalChunk& chunk);
  Status check_gap() const;
  [[nodiscard]] Lsn get_stop_lsn() const;

  SegmentDirectory directory_;
  Options options_;
  std::unique_ptr<postgres::WalChunker> chunker_;
  Lsn start_lsn_;
  Lsn read_lsn_;  // The next byte for the chunker.
  Bytes read_buffer_;
};

}  // namespace pagestore::wal_source
