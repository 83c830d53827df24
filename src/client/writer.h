#pragma once

#include <deque>

#include "client/route_cache.h"
#include "protocol/compressible_append.h"

namespace pagestore {

// Returns how long the log rate limit of route can delay the acknowledgement of byte_count bytes.
// No timeout of an append includes that time.
[[nodiscard]] Duration compute_rate_limit_delay(const DatabaseRoute& route, size_t byte_count);

// The one writer of a database's log.
class Writer {
 public:
  static constexpr size_t kMaxUnacknowledgedBytes = 512 * kMiB;

  Writer(Runtime& runtime, RpcEndpoint& endpoint, RouteCache& routes, uint64_t writer_epoch,
         const postgres::WalCursor& initial_cursor, Duration retry_timeout);

  [[nodiscard]] uint64_t get_epoch() const { return writer_epoch_; }
  // Returns the end of the log when the writer was opened.
  [[nodiscard]] const postgres::WalCursor& get_initial_cursor() const { return initial_cursor_; }

  // Sends content behind the earlier appends, and resends it across leader changes.
  // A WalChunk may have any size; the log stores all of it or nothing.
  // Returns an LSN at or above its end once it is saved. After a failure, such as kFenced or
  // kInvalidWal, every later append fails too: open a new writer to learn the end of the log.
  // Returns kOverloaded, which is not such a failure, above kMaxUnacknowledgedBytes, of which one
  // chunk counts for at most half.
  Future<Result<Lsn>> append(AppendContent content);

  // Returns when fewer than max_bytes are unacknowledged, or the writer has failed.
  Task<> wait_for_capacity(size_t max_bytes = 16 * kMiB);

 private:
  struct PendingAppend {
    AppendEntry entry;
    size_t byte_count = 0;
    Promise<Result<Lsn>> promise;
    size_t staged_bytes = 0;  // The parts that the leader has confirmed.
    bool is_compression_started = false;
    bool is_compression_done = false;
    std::optional<Buffer> compressed_entry;  // Absent if compression saves too little.
    uint32_t compressed_version = 0;
  };

  void send_waiting_appends();
  [[nodiscard]] bool needs_compression(const PendingAppend& pending) const;
  void start_compressions();
  Task<> compress_and_send(AppendEntry entry);
  void resend_all();
  Task<> receive_response(uint64_t sequence, uint64_t attempt,
                          Future<Result<CompressibleAppendRequest::Response>> future);
  Task<> send_parts(AppendEntry entry, size_t offset, uint64_t attempt, RpcChannelPtr channel);
  void handle_response(uint64_t sequence, uint64_t attempt,
                       Result<AppendRequest::Response> response);
  void acknowledge(uint64_t last_sequence, Lsn end_lsn);
  void fail(uint64_t first_sequence, const Error& error);
  void record_progress();
  void restart_attempt_timer();
  // Returns the size of the request whose response is the next progress.
  [[nodiscard]] size_t get_awaited_bytes() const;
  [[nodiscard]] Duration get_attempt_timeout() const;
  void expire_attempt();
  Task<> monitor_progress();

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  RouteCache& routes_;
  const uint64_t writer_epoch_;
  const postgres::WalCursor initial_cursor_;
  const Duration retry_timeout_;

  std::deque<PendingAppend> pending_;
  size_t pending_bytes_ = 0;
  uint64_t next_sequence_ = 1;
  std::optional<Error> failure_;
  Signal capacity_signal_;

  // An attempt sends every pending append, in order, on one channel to the leader of one epoch.
  uint64_t attempt_ = 0;
  uint64_t attempt_epoch_ = 0;
  bool compresses_ = false;  // As the leader's last response has asked.
  RpcChannelPtr channel_;    // Null between attempts.
  size_t sent_count_ = 0;    // The first pending appends, which this attempt has sent.
  size_t sent_bytes_ = 0;
  TimePoint progress_time_;
  Duration rate_limit_delay_{};  // The longest for the first pending append since progress_time_.
  TimePoint timer_start_time_;   // The later of progress_time_ and the start of the attempt.
  uint64_t received_frame_count_ = 0;  // Of channel_ at timer_start_time_.
  Error last_error_;
  TaskGroup compression_tasks_;
  TaskGroup monitor_task_;
  TaskGroup zone_task_;
  TaskGroup response_tasks_;
};

}  // namespace pagestore
