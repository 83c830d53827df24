#pragma once

#include "client/writer.h"
#include "sdk/stream_cutter.h"

namespace pagestore {

// Appends raw WAL, with the contract of sdk::Writer. After an error, every call returns it. A
// cancelled call counts as kTimeout.
class StreamAppender {
 public:
  // If the log is empty, its first record must be on first_timeline.
  StreamAppender(std::unique_ptr<Writer> writer, uint32_t first_timeline);

  // Returns the end of the last saved record.
  [[nodiscard]] Lsn get_end_lsn() const { return saved_lsn_; }
  // Returns false during a call and after an error.
  [[nodiscard]] bool is_ready() const { return status_.has_value(); }
  [[nodiscard]] bool has_failed() const { return writer_ == nullptr; }

  // Takes a stream that is cut anywhere, and returns when all whole records are saved. With
  // end_lsn, a record must end there, and the next call starts at get_end_lsn().
  Task<Status> append_bytes(ByteSpan bytes, std::optional<Lsn> end_lsn);
  // The alternative for a caller that cuts the stream. get_end_lsn() can then exceed the chunk's.
  Task<Status> append_chunk(WalChunk chunk);

 private:
  Task<Status> run_append(Task<Status> append);
  Task<Status> save_bytes(ByteSpan bytes, std::optional<Lsn> end_lsn);
  Task<Status> save_chunk(WalChunk chunk);

  std::unique_ptr<Writer> writer_;
  uint32_t first_timeline_;
  StreamCutter cutter_;
  Lsn saved_lsn_;
  Status status_;
};

}  // namespace pagestore
