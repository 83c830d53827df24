// Reads of a split shard's own keys on both sides of its cutover, and the wait for replay.
#include "tools/checker/workload.h"

namespace pagestore::checker {

// Returns a size or page key that an append has touched, if range has one among a random sample.
std::optional<PageKey> Workload::choose_key_in_range(HashRange range) {
  constexpr size_t kMaxAttemptCount = 1000;
  for (size_t attempt = 0; attempt < kMaxAttemptCount && !probed_keys_.empty(); ++attempt) {
    const PageKey key = choose_key();
    if (range.contains(compute_stripe_hash(key, options_.database.stripe_size_pages))) return key;
  }
  return std::nullopt;
}

// The parent is mostly the one that was sealed last, whose replicas may not know of it yet.
Task<> Workload::read_around_cutover(RecordingClient& client) {
  std::vector<ShardInfo> parents = client.get_database().get_route().map.shards;
  std::erase_if(parents, [](const ShardInfo& shard) { return shard.state != ShardState::kSealed; });
  if (parents.empty() || acknowledged_lsns_.empty()) co_return;
  const ShardInfo parent = random_.draw_below(4) == 0
                               ? parents[random_.draw_below(parents.size())]
                               : std::ranges::max(parents, {}, &ShardInfo::end_lsn);
  const std::optional<PageKey> key = choose_key_in_range(parent.range);
  const Lsn lsn = std::max(acknowledged_lsns_.front(), parent.end_lsn + random_.draw_below(2));
  if (key) co_await client.read_from_all_shards(*key, lsn, choose_hint(lsn));
}

// The owner answers at each cutover LSN and above it. The rest of the family is asked too, and
// check_history verifies that it has not answered.
Task<Status> Workload::verify_cutovers() {
  RecordingClient& client = *clients_.front();
  CO_ASSIGN_OR_RETURN(const DatabaseRoute route, co_await client.fetch_route());
  for (const ShardInfo& parent : route.map.shards) {
    if (parent.end_lsn < acknowledged_lsns_.front() ||
        parent.end_lsn >= history_.acknowledged_lsn || parent.end_lsn < route.retention_lsn) {
      continue;
    }
    const std::optional<PageKey> key = choose_key_in_range(parent.range);
    if (!key) continue;
    for (const Lsn lsn : {parent.end_lsn, parent.end_lsn + 1}) {
      for (const ShardInfo& shard : route.map.shards) {
        const ShardPlacement* placement = route.find_placement(shard.id);
        if (placement == nullptr || (shard.id != parent.id && shard.parent_id != parent.id &&
                                     shard.start_lsn != parent.end_lsn))
          continue;
        for (const WorkerLocation& replica : placement->replicas) {
          const Status status =
              co_await client.read_from_replica(replica.address, shard, *key, lsn);
          const bool is_owner = route.map.find_owner(*key, lsn) == &shard;
          if (is_owner && !status && status.error().code != ErrorCode::kLsnTooOld) co_return status;
        }
      }
    }
  }
  co_return Status();
}

Task<Status> Workload::verify_replay_wait(Duration max_wait) {
  RecordingClient& client = *clients_.front();
  CO_ASSIGN_OR_RETURN(const DatabaseRoute route, co_await client.fetch_route());
  const PageKey key = probed_keys_.empty() ? PageKey{} : choose_key();
  const Lsn lsn = last_sent_lsn_ + 1;
  const ShardInfo& owner = *route.map.find_owner(key, lsn);
  const TimePoint start_time = runtime_.get_time();
  const Status status = co_await client.read_from_replica(
      route.find_placement(owner.id)->replicas.front().address, owner, key, lsn);
  const Duration wait = runtime_.get_time() - start_time;
  if (!status && wait <= max_wait) co_return Status();
  co_return make_error(ErrorCode::kTimeout, "a read beyond the log's end was {} after {} ms",
                       status ? "answered" : "refused", wait / 1ms);
}

}  // namespace pagestore::checker
