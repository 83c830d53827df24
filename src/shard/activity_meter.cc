#include "shard/activity_meter.h"

namespace pagestore {

const std::vector<ShardActivity>& ActivityMeter::get_activity(const ShardReplicaTable& replicas,
                                                              TimePoint now) {
  const Duration interval = now - sample_time_.value_or(now - 1s);
  if (interval < 1s) return activity_;
  const auto get_rate = [&](uint64_t current, uint64_t previous) {
    // A counter restarts when its replica is attached again.
    return (current >= previous ? current - previous : current) * 1000 / (interval / 1ms);
  };
  auto previous_samples = std::exchange(samples_, {});
  sample_time_ = now;
  activity_.clear();
  for (const auto& [key, replica] : replicas.get_open_replicas()) {
    const Sample sample{replica->get_read_count(), replica->get_ingested_bytes(),
                        replica->get_publication_count()};
    const bool is_starting = replica->is_starting_secondary();
    if (sample == Sample() && !is_starting) continue;
    samples_[key] = sample;
    const Sample previous = previous_samples[key];
    const ShardActivity activity{
        key.first,
        key.second,
        static_cast<uint32_t>(get_rate(sample.read_count, previous.read_count)),
        get_rate(sample.ingested_bytes, previous.ingested_bytes),
        replica->get_store()->get_stored_bytes(),
        is_starting,
        sample.publication_count != previous.publication_count};
    if (activity.reads_per_second > 0 || activity.ingested_bytes_per_second > 0 || is_starting ||
        activity.has_published) {
      activity_.push_back(activity);
    }
  }
  return activity_;
}

}  // namespace pagestore
