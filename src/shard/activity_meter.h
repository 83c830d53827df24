#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/node_messages.h"
#include "shard/replica_table.h"

namespace pagestore {

// Turns the counters of a worker's replicas into rates.
class ActivityMeter {
 public:
  // Returns the replicas that were active in the last completed interval of at least one second.
  const std::vector<ShardActivity>& get_activity(const ShardReplicaTable& replicas, TimePoint now);

 private:
  struct Sample {
    uint64_t read_count = 0;
    uint64_t ingested_bytes = 0;
    uint64_t publication_count = 0;

    friend bool operator==(const Sample&, const Sample&) = default;
  };

  std::optional<TimePoint> sample_time_;
  absl::flat_hash_map<ShardReplicaTable::ReplicaKey, Sample> samples_;  // Of replicas ever active.
  std::vector<ShardActivity> activity_;
};

}  // namespace pagestore
