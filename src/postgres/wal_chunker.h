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
    // Without an until_lsn, nonzero padding after a segment switch is kInvalidWal. It is for a
    // caller that does not know the LSNs of its bytes, which may then be WAL.
    bool checks_padding = false;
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

  // Replaces Options::until_lsn. A chunker that has stopped does not resume.
  void set_until_lsn(Lsn until_lsn);

  // Returns kInvalidWal if the CRC shows that the next record is complete,
  // and that its size is damaged. Parses one candidate for each buffered byte of its first page.
  Status check_unfinished_record() const;

  // Returns whether a server whose WAL ends at get_cursor() can report lsn as that end: the
  // cursor's own LSN, that after a page header there, or the result of a pg_switch_wal() there.
  [[nodiscard]] bool is_reported_end_lsn(Lsn lsn) const;

  [[nodiscard]] StopReason get_stop_reason() const;

  // Returns the end of the bytes that have been accepted, which can be within a record.
  [[nodiscard]] Lsn get_unread_lsn() const;

  // Returns the LSN and the cause of kEndOfWal.
  [[nodiscard]] std::string describe_end_of_wal() const;

  // Returns the cursor after the last chunk. To read a growing file again after kEndOfWal, make a
  // new chunker from it.
  [[nodiscard]] const WalCursor& get_cursor() const;

  // Returns Options::pending_backup for get_cursor().
  [[nodiscard]] const std::optional<PendingBackup>& get_pending_backup() const;

  // Return the buffered bytes that are in no chunk yet, until the next call, and their number.
  [[nodiscard]] ByteSpan get_buffered_bytes() const;
  [[nodiscard]] size_t get_buffered_size() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace pagestore::postgres
