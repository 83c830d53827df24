#pragma once

#include <optional>

#include "protocol/stream_messages.h"

namespace pagestore {

// Sends the StreamProgress reports of one replica, by which the log's leader slows the writer.
class ProgressReporter {
 public:
  // Between the reports of a replica that slows the writer.
  static constexpr Duration kShortInterval = 10ms;
  // A replica whose write pressure does not fall for this long stops reporting, like a dead one.
  static constexpr Duration kMaxFlushStall = 10s;
  // A new replica that is still catching up does not slow the writer for this long.
  static constexpr Duration kCatchUpGracePeriod = 5s;
  // If reads wait for it, it paces the writer after this time, or they would time out. Write
  // pressure, which can stop the writer, is still not reported.
  static constexpr Duration kAwaitedCatchUpGracePeriod = 500ms;

  struct ReplicaState {
    bool is_serving = false;  // A primary whose stream has not ended.
    bool has_been_live = false;
    bool has_waiting_reads = false;
    bool is_paused = false;  // For lack of write buffer.
    Lsn lsn;
    uint64_t ingested_bytes = 0;
    double write_pressure = 0;
    // Of the event loop, if the database's ingest exceeds its share of that; otherwise 0.
    Duration backlog_duration{};
  };
  using StateGetter = absl::AnyInvocable<ReplicaState()>;
  // Sets the report's database_id and shard_id.
  using Sender = absl::AnyInvocable<void(StreamProgress)>;

  ProgressReporter(Scheduler& scheduler, StateGetter get_state, Sender send_report)
      : scheduler_(scheduler),
        get_state_(std::move(get_state)),
        send_report_(std::move(send_report)),
        creation_time_(scheduler.get_time()) {}

  // Call it after each frame.
  void report_if_due();
  void stop() { frequent_task_.cancel_all(); }

 private:
  [[nodiscard]] ReplicaState get_reported_state();
  [[nodiscard]] bool take_due_report(const ReplicaState& state, TimePoint now);
  Task<> report_frequently();

  Scheduler& scheduler_;
  StateGetter get_state_;
  Sender send_report_;
  const TimePoint creation_time_;
  uint64_t reported_byte_count_ = 0;
  TimePoint report_time_;
  TaskGroup frequent_task_;
};

}  // namespace pagestore
