// Splits a raw WAL stream into chunks, as defined in wal_decoder.h.
#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/result.h"
#include "postgres/pending_backup.h"
#include "postgres/wal_cursor.h"

namespace pagestore::postgres {

struct WalChunk {
  WalCursor start_cursor;
  WalCursor end_cursor;
  Buffer bytes;
  size_t record_count = 0;
};

// Is fed consecutive slices of any size, from segment files or a replication connection, and yields
// chunks of whole, fully validated records. Drops the padding after a segment switch. Buffers only
// the bytes that no chunk has taken yet. Not thread-safe.
class WalChunker {
 public:
  struct Options {
    // A chunk ends with the first record that reaches this size.
    size_t target_chunk_size = 256 * kKiB;
    // No record that ends after this LSN is yielded.
    Lsn until_lsn = kMaxLsn;
    // Makes it kInvalidWal if anything but zeros and recycled pages follows kEndOfWal. It is for a
    // caller that cannot read the stream again.
    bool checks_tail = false;
    // The base backup whose end the cursor has not reached.
    std::optional<PendingBackup> pending_backup;
  };

  // Why the last call of read_chunk returned no chunk.
  enum class StopReason {
    kNeedsMoreBytes,
    // Zeros, or a page recycled from an older segment, follow the last record, possibly after the
    // first part of a record that was never completed.
    kEndOfWal,
    kReachedUntilLsn,
    // The next record is well-formed, but not of the pending backup. read_chunk returns the cause.
    kDivergedFromBackup,
  };

  // The stream starts at cursor.end_lsn, or at the first byte of any segment if cursor is unbound.
  WalChunker(const WalCursor& cursor, const Options& options);
  ~WalChunker();

  // Copies the next bytes of the stream.
  void append_bytes(ByteSpan bytes);

  // Returns the whole records that are buffered, up to about target_chunk_size, or nullopt if there
  // are none; see get_stop_reason. Returns kInvalidWal with the LSN and the cause once every valid
  // record before an invalid one has been returned.
  Result<std::optional<WalChunk>> read_chunk();

  [[nodiscard]] StopReason get_stop_reason() const;

  // Returns the cursor after the last chunk. To read a growing file again after kEndOfWal, make a
  // new chunker from it.
  [[nodiscard]] const WalCursor& get_cursor() const;

  // Returns Options::pending_backup for get_cursor().
  [[nodiscard]] const std::optional<PendingBackup>& get_pending_backup() const;

  // Returns the number of buffered bytes that are in no chunk yet.
  [[nodiscard]] size_t get_buffered_size() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace pagestore::postgres
