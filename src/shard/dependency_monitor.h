#pragma once

#include "metadata/worker_context.h"
#include "runtime/synchronization.h"

namespace pagestore {

// Detects that a shard worker cannot use etcd, the object store or its disk. It probes them only
// after a symptom, and then until all three work.
class DependencyMonitor {
 public:
  explicit DependencyMonitor(const WorkerContext& context) : context_(context) {}

  // Call periodically. The symptoms are an increase of io_failure_count, a lasting
  // is_attaching, a long pending_io_duration, and is_reply_stalled.
  void record_symptoms(uint64_t io_failure_count, bool is_attaching, Duration pending_io_duration,
                       bool is_reply_stalled);
  // Call periodically. A disk can have room for the probe, but not for a layer.
  void record_append_failures(uint64_t append_failure_count);
  // Returns true if the probes, or the writes of layers, have been failing for seconds.
  [[nodiscard]] bool is_degraded() const;

 private:
  Task<> run_probes();
  Task<Status> probe_dependencies();
  Task<Status> probe_disk();

  const WorkerContext& context_;
  uint64_t io_failure_count_ = 0;
  std::optional<TimePoint> attach_start_time_;
  TimePoint next_reply_symptom_time_ = TimePoint::min();
  uint64_t append_failure_count_ = 0;
  // Of the latest series of failed writes of layers.
  TimePoint first_append_failure_time_;
  std::optional<TimePoint> last_append_failure_time_;
  TimePoint probe_start_time_;
  TaskGroup probe_task_;
};

}  // namespace pagestore
