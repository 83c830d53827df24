#pragma once

#include "controller/health/load_tracker.h"

namespace pagestore {

// Records the hot stripe of a shard, and gives the shard the read replicas that its reads need.
// Replicas are added at once, and removed after warm_replica_idle_timeout at half their load.
class HotStripePolicy {
 public:
  HotStripePolicy(const TermContext& context, const LoadTracker& loads)
      : context_(context), loads_(loads) {}

  Future<Status> record_hot_stripe(ShardKey key, StripeHash stripe_hash);
  // Takes over the hot stripes of an earlier controller.
  void adopt_database(const DatabaseRecord& database);
  // Removes the read replicas and the hot stripes that the load no longer justifies.
  Task<> release_idle_replicas();

 private:
  [[nodiscard]] uint32_t compute_read_replica_count(double read_load) const;
  Future<Status> update_shard(ShardKey key, std::optional<StripeHash> stripe_hash,
                              uint32_t read_replica_count) const;

  const TermContext& context_;
  const LoadTracker& loads_;
  absl::btree_map<ShardKey, TimePoint> last_needed_times_;  // Of shards with a hot stripe.
};

}  // namespace pagestore
