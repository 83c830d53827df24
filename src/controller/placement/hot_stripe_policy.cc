#include "controller/placement/hot_stripe_policy.h"

#include "base/log.h"
#include "base/metrics.h"

namespace pagestore {
namespace {

Gauge& hot_stripes_gauge = get_gauge("controller_hot_stripes", "Shards that are hot on one stripe");

// Each replica also ingests all of the shard's pieces.
constexpr size_t kMaxReplicaCount = 4;
constexpr double kReadLoadPerReplica = 0.4;

}  // namespace

uint32_t HotStripePolicy::compute_read_replica_count(double read_load) const {
  const size_t max_count = std::clamp<size_t>(
      context_.catalog.get_servers(NodeRole::kShardServer).size(), 1, kMaxReplicaCount);
  return static_cast<uint32_t>(
      std::min(read_load / kReadLoadPerReplica, static_cast<double>(max_count - 1)));
}

Future<Status> HotStripePolicy::record_hot_stripe(ShardKey key, StripeHash stripe_hash) {
  last_needed_times_.try_emplace(key, context_.runtime.get_time());
  const DatabaseRecord* database = context_.catalog.find_database(key.first);
  const ShardRecord* shard = database != nullptr ? database->find_shard(key.second) : nullptr;
  return update_shard(
      key, stripe_hash,
      std::max(shard != nullptr ? shard->read_replica_count : 0,
               compute_read_replica_count(loads_.get_shard_load(key).get_sustained_reads())));
}

void HotStripePolicy::adopt_database(const DatabaseRecord& database) {
  for (const ShardRecord& shard : database.shards) {
    if (!shard.hot_stripe_hash) continue;
    last_needed_times_[{database.id, shard.shard_id}] = context_.runtime.get_time();
  }
}

Task<> HotStripePolicy::release_idle_replicas() {
  const TimePoint now = context_.runtime.get_time();
  std::vector<Future<Status>> edits;
  size_t hot_stripe_count = 0;
  for (auto entry = last_needed_times_.begin(); entry != last_needed_times_.end();) {
    auto& [key, last_needed_time] = *entry;
    const DatabaseRecord* database = context_.catalog.find_database(key.first);
    const ShardRecord* shard = database != nullptr ? database->find_shard(key.second) : nullptr;
    const Load load = loads_.get_shard_load(key).load;
    const bool is_busy = 2 * load.get_total() >= kHotShardLoad;
    const uint32_t replica_count = compute_read_replica_count(2 * load.reads);
    if (shard != nullptr && is_busy && replica_count >= shard->read_replica_count) {
      last_needed_time = now;
    }
    const bool has_expired = now - last_needed_time > context_.options.warm_replica_idle_timeout;
    if (shard == nullptr || (has_expired && !shard->hot_stripe_hash)) {
      entry = last_needed_times_.erase(entry);
      continue;
    }
    if (has_expired) {
      edits.push_back(is_busy ? update_shard(key, shard->hot_stripe_hash, replica_count)
                              : update_shard(key, std::nullopt, 0));
    }
    hot_stripe_count += shard->hot_stripe_hash ? 1 : 0;
    ++entry;
  }
  hot_stripes_gauge.Set(static_cast<double>(hot_stripe_count));
  // A failed edit is repeated in the next call.
  for (Future<Status>& edit : edits) std::ignore = co_await edit;
}

Future<Status> HotStripePolicy::update_shard(ShardKey key, std::optional<StripeHash> stripe_hash,
                                             uint32_t read_replica_count) const {
  return context_.writer.update_database(key.first, [=](auto& edit) -> Status {
    ShardRecord* shard = edit.record.find_shard(key.second);
    if (shard == nullptr) return {};
    if (stripe_hash && stripe_hash != shard->hot_stripe_hash) {
      log_warning("hot_stripe_found", {{"database_id", key.first},
                                       {"shard_id", key.second},
                                       {"stripe_hash", fmt::format("{:08x}", *stripe_hash)},
                                       {"read_replica_count", read_replica_count}});
    }
    shard->hot_stripe_hash = stripe_hash;
    shard->read_replica_count = read_replica_count;
    return {};
  });
}

}  // namespace pagestore
