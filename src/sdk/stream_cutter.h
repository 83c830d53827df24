#pragma once

#include <deque>

#include "postgres/wal_chunker.h"

namespace pagestore {

// Checks the first record of an empty log, since no CRC covers the page header that states its
// timeline. Accepts a chunk without a valid record, which the log refuses.
Status check_first_timeline(ByteSpan chunk, uint32_t first_timeline);

// Turns a raw WAL stream that is cut anywhere into the chunks that are proven to be WAL, by the
// rules of "The end and the timeline of WAL" in docs/clients.md.
class StreamCutter {
 public:
  struct Batch {
    std::deque<postgres::WalChunk> chunks;
    // Set in the last batch of an input. After an error, no batch may be cut.
    std::optional<Status> final_status;
  };

  // first_timeline is checked if cursor is unbound.
  StreamCutter(const postgres::WalCursor& cursor, std::optional<uint32_t> first_timeline,
               size_t target_chunk_size = postgres::WalChunker::Options().target_chunk_size);

  // Borrows the next bytes of the stream until their last batch. With end_lsn, a record must end
  // there, and the next input starts after the last chunk.
  void set_input(ByteSpan bytes, std::optional<Lsn> end_lsn);
  // Reads a bounded slice of the input.
  [[nodiscard]] Batch cut_batch();
  // After an error: returns the LSN of the zeros or the recycled page that caused it, if any.
  [[nodiscard]] std::optional<Lsn> find_apparent_end_lsn() const;
  // After an error: returns the valid records that can be those of an abandoned timeline.
  std::deque<postgres::WalChunk> take_unproven_chunks() { return take_chunks(kMaxLsn); }

 private:
  struct Input {
    ByteSpan bytes;  // Unread.
    std::optional<Lsn> end_lsn;
    bool starts_after_end = false;
  };

  // The input after the last record, once the chunker has stopped at zeros.
  struct Tail {
    uint64_t byte_count = 0;
    Bytes page;  // Its part in the current page.
  };

  void restart_stream(const postgres::WalCursor& cursor);
  Status read_slice(ByteSpan bytes, bool has_end_lsn);
  bool skip_unwritten_bytes(ByteSpan bytes);
  Status check_stated_end(Lsn end_lsn, const Status& read_status) const;
  [[nodiscard]] Lsn get_proven_lsn() const;
  std::deque<postgres::WalChunk> take_chunks(Lsn until_lsn);

  std::optional<uint32_t> first_timeline_;
  size_t target_chunk_size_;
  std::unique_ptr<postgres::WalChunker> chunker_;
  Input input_;
  std::deque<postgres::WalChunk> pending_chunks_;
  Tail tail_;
};

}  // namespace pagestore
