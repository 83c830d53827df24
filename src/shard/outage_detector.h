#pragma once

#include "metadata/store_identity.h"
#include "metadata/worker_context.h"

namespace pagestore {

// Detects an outage of the object store for reads that have stalled. The fetch that stalls an FSM
// read can be on any worker, so the state of this worker's own fetches is not enough.
class StoreOutageDetector {
 public:
  static constexpr Duration kProbeInterval = 500ms;
  // A probe that has taken this long counts as failed until it ends.
  static constexpr Duration kMaxProbeDuration = 500ms;

  explicit StoreOutageDetector(const WorkerContext& context) : context_(context) {}

  // Starts a probe, unless one is running or has ended within kProbeInterval.
  void request_probe() {
    const TimePoint now = context_.runtime.get_time();
    if (probe_task_.get_task_count() > 0 || now < probe_time_ + kProbeInterval ||
        context_.node.store_identity_name.empty()) {
      return;
    }
    probe_time_ = now;
    probe_task_.spawn(run_probe());
  }

  [[nodiscard]] bool is_store_down() const {
    const TimePoint now = context_.runtime.get_time();
    return now < failure_expiry_time_ ||
           (probe_task_.get_task_count() > 0 && now >= probe_time_ + kMaxProbeDuration);
  }

 private:
  Task<> run_probe() {
    const Status status =
        co_await check_store_identity(context_.object_store, context_.node.store_identity_name);
    probe_time_ = context_.runtime.get_time();
    failure_expiry_time_ = status ? probe_time_ : probe_time_ + 4 * kProbeInterval;
  }

  const WorkerContext& context_;
  TimePoint probe_time_ = TimePoint::min();  // The start of the running probe, or the last end.
  TimePoint failure_expiry_time_ = TimePoint::min();
  TaskGroup probe_task_;
};

}  // namespace pagestore
