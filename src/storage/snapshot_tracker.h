// Bounds the in-memory layers that have left their stores, but that slow reads still refer to. See
// journal/memory-budget.md.
#pragma once

#include <boost/intrusive/list.hpp>

#include "runtime/concurrency.h"

namespace pagestore::storage {

class MemoryLayer;
struct LayerSet;

// The oldest reads keep their snapshots as far as max_retired_bytes allows, and the first always
// does, so every read finishes in the end. The others lose theirs, and start again on current ones.
class SnapshotTracker {
 public:
  SnapshotTracker(Scheduler& scheduler, size_t max_retired_bytes)
      : scheduler_(scheduler), max_retired_bytes_(max_retired_bytes), check_timer_(scheduler) {}

  // Runs `read`, which uses `layers`. Returns nothing if it has been cancelled to release them.
  // start_time is that of the read's first attempt.
  template <typename T>
  Task<std::optional<T>> run_read(const LayerSet& layers, TimePoint start_time, Task<T> read) {
    std::optional<T> result;
    Reader reader{{}, layers, start_time, scheduler_.get_time(), Signal(scheduler_)};
    TaskGroup tasks;
    tasks.spawn(store_result(std::move(read), result, reader.ended));
    if (!result) {
      readers_.push_back(reader);
      co_await reader.ended.wait();
    }
    co_return std::move(result);
  }

  // No store has layer any more. It is destroyed on the thread pool after its last other reference.
  void retire_layer(std::shared_ptr<const MemoryLayer> layer);
  [[nodiscard]] size_t get_excess_bytes() const {
    return retired_bytes_ - std::min(retired_bytes_, max_retired_bytes_);
  }

 private:
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct Reader : Hook {
    const LayerSet& layers;
    TimePoint start_time;
    TimePoint attempt_time;
    Signal ended;
  };
  struct RetiredLayer {
    std::shared_ptr<const MemoryLayer> layer;
    size_t byte_count = 0;
  };

  void check_layers();
  void cancel_reads();

  Scheduler& scheduler_;
  const size_t max_retired_bytes_;
  boost::intrusive::list<Reader, boost::intrusive::constant_time_size<false>> readers_;
  std::vector<RetiredLayer> retired_layers_;
  size_t retired_bytes_ = 0;  // As of the last check.
  Timer check_timer_;
};

}  // namespace pagestore::storage
