// Assembles a valid WAL stream, for tests and for synthetic workloads.
#pragma once

#include <span>

#include "base/bytes.h"
#include "base/result.h"
#include "postgres/wal_cursor.h"
#include "postgres/wal_record.h"

namespace pagestore::postgres {

// Returns the cursor of a new PostgreSQL 15 stream. start_lsn must be the start of a segment.
// An unbound cursor also accepts the stream that a writer produces from it.
[[nodiscard]] WalCursor make_initial_cursor(uint64_t system_identifier = 1,
                                            Lsn start_lsn = Lsn{16 * kMiB},
                                            uint32_t segment_size = 16 * kMiB);

// Returns the header of the page at page_lsn in the stream of the bound cursor.
[[nodiscard]] Bytes make_wal_page_header(const WalCursor& cursor, Lsn page_lsn,
                                         size_t remaining_record_size);

// Writes records with their page headers, links and CRCs. Does not check that a record's content
// is meaningful. Not thread-safe.
class WalWriter {
 public:
  // cursor must be bound.
  explicit WalWriter(const WalCursor& cursor = make_initial_cursor());

  // Appends record, whose start_lsn and end_lsn are ignored, and returns its end LSN. After a
  // segment switch record, the caller must call take_chunk before it appends again.
  Lsn append_record(const WalRecord& record);

  // Appends a segment switch record and returns the start of the next segment.
  Lsn append_segment_switch();

  // Appends what a crash within a record leaves: its start up to end_lsn, where it lacks
  // missing_size bytes, and the record with which PostgreSQL then tells readers to skip it. No
  // reader uses the skipped bytes, which are zeros after the header. Returns kInvalidArgument, and
  // appends nothing, unless end_lsn starts a page and such a record can exist.
  Status append_aborted_record(Lsn end_lsn, size_t missing_size, int64_t unix_time);

  // Returns the bytes written since the last call: a chunk as defined in wal_decoder.h.
  [[nodiscard]] Bytes take_chunk();

  [[nodiscard]] size_t get_chunk_size() const { return chunk_.size(); }

  // Returns the cursor after the last record.
  [[nodiscard]] const WalCursor& get_cursor() const { return cursor_; }

 private:
  void append_page_header(size_t remaining_record_size);
  void append_across_pages(ByteSpan record);

  WalCursor cursor_;
  Bytes chunk_;
  Bytes record_;  // A record that crosses a page boundary.
};

// Returns the applied, uncompressed image of page, without the range from pd_lower to pd_upper if
// has_standard_layout. The result borrows from storage, which is overwritten.
[[nodiscard]] BlockImage make_block_image(const Page& page, bool has_standard_layout,
                                          Bytes& storage);

}  // namespace pagestore::postgres
