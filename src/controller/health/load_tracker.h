#pragma once

#include "controller/term_context.h"

namespace pagestore {

// Loads are fractions of what one worker can do (ControllerOptions::compute_load).
constexpr double kHotShardLoad = 0.5;
constexpr double kMaxBulkReadLoad = 0.01;
constexpr double kOverloadedWorkerLoad = 0.8;
// Longer than the age of a worker's report: its measurement interval plus the ping period.
constexpr Duration kReportDelay = 2s;

struct Load {
  double reads = 0;
  double ingest = 0;

  [[nodiscard]] double get_total() const { return reads + ingest; }
};

// Measures how long a load has been above a threshold. Time below it counts twice against that, so
// one low sample does not restart the measurement. A load without reads is a bulk load, which
// delays no reader and usually ends by itself, so its time counts less.
class OverloadTimer {
 public:
  // The measured duration is capped at max_duration, which a bulk load reaches after bulk_duration.
  void add_sample(const Load& load, double threshold, Duration interval, Duration max_duration,
                  Duration bulk_duration);
  [[nodiscard]] Duration get_duration() const { return duration_; }
  [[nodiscard]] bool has_lasted(Duration delay) const {
    return duration_ > 0s && duration_ >= delay;
  }

 private:
  Duration duration_{};
};

struct ShardLoad {
  Load load;  // The reads of all replicas, and the ingest of one.
  double primary_load = 0;
  uint64_t stored_bytes = 0;
  OverloadTimer timer;
  std::array<double, 2> previous_reads{};

  // Returns the lowest read load of the last three samples, which a short burst does not raise.
  [[nodiscard]] double get_sustained_reads() const {
    return std::min({load.reads, previous_reads[0], previous_reads[1]});
  }
};

// The loads of the shards and workers that are, or recently were, active.
class LoadTracker {
 public:
  explicit LoadTracker(const TermContext& context) : context_(context) {}

  // Samples the workers' last reports. interval is the time since the previous call.
  void update_loads(Duration interval);

  // A shard may have lost its placement since it was sampled.
  [[nodiscard]] const absl::btree_map<ShardKey, ShardLoad>& get_shards() const { return shards_; }
  // Returns a load of zero for an idle shard.
  [[nodiscard]] ShardLoad get_shard_load(ShardKey key) const;
  // Both require that the load has lasted for its delay in ControllerOptions.
  [[nodiscard]] bool is_hot(const ShardLoad& shard) const {
    return shard.timer.has_lasted(context_.options.hot_shard_delay);
  }
  [[nodiscard]] std::vector<WorkerId> list_overloaded_workers() const;

  // Starts the worker's measurement again, after an operation has changed its load.
  void reset_worker(const WorkerId& worker) { worker_timers_.erase(worker); }

 private:
  void sample_worker(const WorkerId& worker, Duration interval);

  const TermContext& context_;
  absl::btree_map<ShardKey, ShardLoad> shards_;
  std::map<WorkerId, OverloadTimer> worker_timers_;
};

}  // namespace pagestore
