#include "shard/activity_meter.h"

namespace pagestore {
namespace {

// Each replica costs several cache misses, and a worker can have 30,000.
constexpr size_t kReplicasPerYield = 256;

// A counter restarts when its replica is opened again.
uint64_t compute_increase(uint64_t current, uint64_t previous) {
  return current >= previous ? current - previous : current;
}

uint64_t compute_rate(uint64_t current, uint64_t previous, Duration interval) {
  return compute_increase(current, previous) * 1000 / (interval / 1ms);
}

}  // namespace

const std::vector<ShardActivity>& ActivityMeter::get_activity(const ShardReplicaTable& replicas,
                                                              TimePoint now, bool is_degraded) {
  const Duration interval = now - sample_time_.value_or(now - 1s);
  if (interval >= 1s && !is_sampling()) {
    sample_time_ = now;
    sample_task_.spawn(sample_replicas(replicas, interval, is_degraded));
  }
  return activity_;
}

Task<> ActivityMeter::take_last_sample(const ShardReplicaTable& replicas, TimePoint now,
                                       bool is_degraded) {
  CHECK(!is_sampling());
  sample_time_ = now;
  // The rates of a shorter interval could exaggerate the load.
  sample_task_.spawn(sample_replicas(replicas, 1s, is_degraded));
  while (is_sampling()) co_await yield_to_io(replicas.get_scheduler());
}

Task<> ActivityMeter::sample_replicas(const ShardReplicaTable& replicas, Duration interval,
                                      bool is_degraded) {
  const auto previous_counters = std::exchange(counters_, {});
  auto previous_entry = previous_counters.begin();
  std::vector<ShardActivity> activities;
  const auto& open_replicas = replicas.get_open_replicas();
  counters_.reserve(open_replicas.size());
  for (auto entry = open_replicas.begin(); entry != open_replicas.end();) {
    const ShardReplicaTable::ReplicaKey key = entry->first;
    const ShardReplica& replica = *(entry++)->second;
    const Counters current{replica.get_read_count(), replica.get_ingested_bytes(),
                           replica.get_publication_count()};
    counters_.emplace_back(key, current);
    Counters previous;
    for (; previous_entry != previous_counters.end() && previous_entry->first <= key;
         ++previous_entry) {
      if (previous_entry->first == key) previous = previous_entry->second;
    }
    // Its reads may be waiting for the manifest or the first block. See
    // controller/placement/shard_failback.h.
    const bool may_be_stalled =
        is_degraded && current.read_count > 0 && lacks_stored_layers(replica);
    if (const bool is_starting = replica.is_starting_secondary();
        is_starting || may_be_stalled || current != previous) {
      activities.push_back(
          {key.first, key.second,
           static_cast<uint32_t>(compute_rate(current.read_count, previous.read_count, interval)),
           compute_rate(current.ingested_bytes, previous.ingested_bytes, interval),
           get_reported_stored_bytes(replica, is_degraded), is_starting,
           current.publication_count != previous.publication_count,
           compute_increase(current.read_count, previous.read_count)});
    }
    if (counters_.size() % kReplicasPerYield != 0) continue;
    co_await yield_to_io(replicas.get_scheduler());
    entry = open_replicas.upper_bound(key);
  }
  activity_ = std::move(activities);
  ++sample_number_;
}

}  // namespace pagestore
