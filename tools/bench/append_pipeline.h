#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "tools/bench/background_pool.h"
#include "tools/bench/workload.h"
#include "tools/generator/model/partition.h"
#include "tools/generator/model/sequencer.h"

namespace pagestore::bench {

// A thread-safe queue whose producer stops while is_full().
template <typename T>
class LookaheadQueue {
 public:
  explicit LookaheadQueue(size_t max_count) : max_count_(max_count) {}

  [[nodiscard]] bool is_full() const {
    constexpr size_t kMaxBytes = 64 * kMiB;
    const std::lock_guard lock(mutex_);
    return items_.size() >= max_count_ || byte_count_ >= kMaxBytes;
  }
  void push_item(T item, size_t byte_count) {
    const std::lock_guard lock(mutex_);
    items_.emplace_back(std::move(item), byte_count);
    byte_count_ += byte_count;
  }
  std::optional<T> pop_item() {
    const std::lock_guard lock(mutex_);
    if (items_.empty()) return std::nullopt;
    std::optional<T> item = std::move(items_.front().first);
    byte_count_ -= items_.front().second;
    items_.pop_front();
    return item;
  }

 private:
  size_t max_count_;
  mutable std::mutex mutex_;
  std::deque<std::pair<T, size_t>> items_;
  size_t byte_count_ = 0;
};

struct PlannedAppend {
  generator::Append append;  // Its chunk can be empty.
  bool is_preload = false;
};

// Generates one database's log ahead of time on background threads. The sequence is the preload,
// then tick 0, which has only probes, then one append for each further tick. It does not depend on
// the threads' timing unless ticks are skipped. The model's memory is freed after the last tick.
class AppendPipeline {
 public:
  // database must outlive the pipeline.
  AppendPipeline(const Workload& workload, const DatabaseSpec& database);

  // Appends one job for each partition and one that assigns LSNs. The pipeline must outlive them.
  void add_jobs(std::vector<BackgroundJob>& jobs);
  // The jobs are blocked until this is called, so that preloads do not all occupy memory at once.
  void start_jobs() { is_started_ = true; }
  // Returns nullopt if the next append is not ready.
  std::optional<PlannedAppend> take_append() { return appends_.pop_item(); }
  // Postpones the remaining appends by one tick. Those not generated yet get that tick's rates.
  void skip_tick() { ++skipped_tick_count_; }

  [[nodiscard]] uint64_t get_last_tick() const { return last_tick_; }
  // Returns the time at which the append of tick is due.
  [[nodiscard]] double get_tick_seconds(uint64_t tick) const;

 private:
  struct PlannedSlice {
    generator::Slice slice;
    bool is_preload = false;
  };
  struct Stage {
    explicit Stage(size_t max_count) : slices(max_count) {}

    std::unique_ptr<generator::Partition> partition;  // The partition's job uses these two.
    uint64_t next_tick = 0;
    LookaheadQueue<PlannedSlice> slices;
    std::optional<PlannedSlice> next_slice;  // The sequencer's job uses this.
  };

  StepResult generate_slice(uint32_t partition_index);
  StepResult assemble_append();

  const DatabaseSpec& database_;
  std::atomic<bool> is_started_ = false;
  uint64_t last_tick_;
  double first_tick_seconds_;
  double seconds_per_append_;
  std::atomic<uint64_t> skipped_tick_count_ = 0;
  std::deque<Stage> stages_;
  generator::Sequencer sequencer_;
  uint64_t assembled_tick_count_ = 0;
  LookaheadQueue<PlannedAppend> appends_;
};

}  // namespace pagestore::bench
