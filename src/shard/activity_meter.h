#pragma once

#include "protocol/node_messages.h"
#include "shard/replica_table.h"

namespace pagestore {

// Turns the counters of a worker's replicas into rates.
class ActivityMeter {
 public:
  // Returns the replicas that were active in the last sampled interval of at least one second. A
  // sample of many replicas is completed in the background, so replicas outlives the meter.
  const std::vector<ShardActivity>& get_activity(const ShardReplicaTable& replicas, TimePoint now,
                                                 bool is_degraded);
  // Samples the rest of the current interval. No sample may be in progress.
  Task<> take_last_sample(const ShardReplicaTable& replicas, TimePoint now, bool is_degraded);
  [[nodiscard]] bool is_sampling() const { return sample_task_.get_task_count() != 0; }
  // See PingRequest::Response::sample_number.
  [[nodiscard]] uint64_t get_sample_number() const { return sample_number_; }

 private:
  struct Counters {
    uint64_t read_count = 0;
    uint64_t ingested_bytes = 0;
    uint64_t publication_count = 0;

    friend bool operator==(const Counters&, const Counters&) = default;
  };

  Task<> sample_replicas(const ShardReplicaTable& replicas, Duration interval, bool is_degraded);

  std::optional<TimePoint> sample_time_;
  std::vector<std::pair<ShardReplicaTable::ReplicaKey, Counters>> counters_;  // Ascending.
  std::vector<ShardActivity> activity_;
  uint64_t sample_number_ = 0;
  TaskGroup sample_task_;
};

}  // namespace pagestore
