// Admission control for one queue of requests. journal/overload.md has the measurements.
#pragma once

#include <memory>
#include <optional>

#include "base/result.h"
#include "runtime/scheduler.h"

namespace pagestore {

// Counts the requests that wait in a queue, measures the rate at which they leave it, and refuses
// an arrival that would wait too long. Performs no I/O, and holds no request itself.
//
// A burst, such as the reads that waited for a failover, may queue for long. Once the queue has
// been long for kMaxBurstDuration, the load exceeds the capacity, and a long queue only adds delay.
class AdmissionQueue {
 public:
  static constexpr size_t kAlwaysAdmittedCount = 32;
  // Below the requests after which a connection stops reading, so that no queue forms in a socket.
  static constexpr size_t kMaxCount = 8192;
  static constexpr Duration kMaxDelay = 1s;
  // The queue is long above both of these. A client with a fixed window stays below the count.
  static constexpr size_t kLongQueueCount = 512;
  static constexpr Duration kLongQueueDelay = 10ms;
  static constexpr Duration kMaxBurstDuration = 1s;

  struct EntryRemover {
    void operator()(AdmissionQueue* queue) const {
      --queue->count_;
      ++queue->sampled_count_;
    }
  };
  // Stands for one waiting request. Reset it when the request leaves the queue, which outlives it.
  using Entry = std::unique_ptr<AdmissionQueue, EntryRemover>;

  // Returns kOverloaded if the request would wait too long, or for half the time until deadline.
  Result<Entry> admit_request(Scheduler& scheduler, TimePoint deadline) {
    if (count_ >= kAlwaysAdmittedCount) [[unlikely]] {
      RETURN_IF_ERROR(check_delay(scheduler.get_time(), deadline));
    } else {
      sample_start_time_.reset();
    }
    ++count_;
    return Entry(this);
  }

  [[nodiscard]] bool is_empty() const { return count_ == 0; }

 private:
  Status check_delay(TimePoint now, TimePoint deadline);
  void update_interval(TimePoint now);

  size_t count_ = 0;
  Duration interval_{};  // Between two requests that leave a queue that is not short.
  std::optional<TimePoint> sample_start_time_;
  size_t sampled_count_ = 0;  // Requests that have left since then.
  TimePoint burst_start_time_;
  TimePoint burst_end_time_;  // A queue that is long before this time continues the burst.
};

}  // namespace pagestore
