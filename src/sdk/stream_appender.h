#pragma once

#include <deque>

#include "client/writer.h"
#include "postgres/wal_chunker.h"

namespace pagestore {

// Appends a raw WAL stream that is cut anywhere, with the contract of sdk::Writer.
class StreamAppender {
 public:
  // If the log is empty, its first record must be on first_timeline, since no CRC covers the page
  // header that states it.
  StreamAppender(std::unique_ptr<Writer> writer, uint32_t first_timeline);

  // Returns the end of the last saved record.
  [[nodiscard]] Lsn get_end_lsn() const { return saved_lsn_; }

  // Returns when all whole records are saved. With end_lsn, a record must end there, and the next
  // call starts at get_end_lsn(). After an error, every call returns it.
  Task<Status> append_bytes(ByteSpan bytes, std::optional<Lsn> end_lsn);

 private:
  // The input after the last record, once the chunker has stopped at zeros.
  struct Tail {
    uint64_t byte_count = 0;
    Bytes page;  // Its part in the current page.
  };

  Status read_slice(ByteSpan bytes, bool has_end_lsn);
  bool skip_unwritten_bytes(ByteSpan bytes);
  Status check_first_timeline(const postgres::WalChunk& chunk) const;
  Status check_stated_end(Lsn end_lsn, const Status& read_status) const;
  [[nodiscard]] Lsn get_proven_lsn() const;
  Task<Status> save_chunks(Lsn until_lsn);

  std::unique_ptr<Writer> writer_;
  uint32_t first_timeline_;
  std::unique_ptr<postgres::WalChunker> chunker_;
  std::deque<postgres::WalChunk> unsent_chunks_;
  Tail tail_;
  Lsn saved_lsn_;
  Status status_;
};

}  // namespace pagestore
