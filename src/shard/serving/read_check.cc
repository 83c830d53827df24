#include "shard/serving/read_check.h"

#include "base/metrics.h"
#include "base/test_hook.h"

namespace pagestore {
namespace {

Counter& refusal_counter =
    get_counter("shard_refusals_total", "Reads of keys that are owned elsewhere");

std::optional<Refusal> check_ownership(const ShardReplica& replica, const ReadTarget& target,
                                       std::span<const PageKey> keys, bool serves_above_cutover) {
  const ShardMap& map = replica.get_database().get_map();
  const ShardInfo& shard = replica.get_info();
  const auto foreign_key = std::ranges::find_if(keys, [&](const PageKey& key) {
    return !shard.range.contains(compute_stripe_hash(key, map.stripe_size_pages));
  });
  std::string cause;
  if (foreign_key != keys.end()) {
    cause = fmt::format("key={}", *foreign_key);
  } else if (target.range != shard.range) {
    cause = fmt::format("range={}", target.range);
  } else if (!shard.owns_lsn(target.lsn) &&
             replica.can_decide(target.lsn, get_replay_lsn(replica, target, keys)) &&
             !(is_defect_enabled(serves_above_cutover) && shard.state == ShardState::kSealed)) {
    cause = fmt::format("lsn={}", target.lsn);
  } else {
    return std::nullopt;
  }
  refusal_counter.Increment();
  return Refusal{
      .message = fmt::format(
          "shard_id={} does not own {}: state={} range={} start_lsn={} end_lsn={} map_version={}",
          shard.id, cause, shard.state, shard.range, shard.start_lsn,
          shard.end_lsn == kMaxLsn ? "none" : to_string(shard.end_lsn), map.version),
      .map = map.version > target.map_version ? std::optional(map) : std::nullopt};
}

}  // namespace

Lsn get_replay_lsn(const ShardReplica& replica, const ReadTarget& target,
                   std::span<const PageKey> keys) {
  // Records change the map forks without naming them and without advancing a page's LSN, so a
  // client cannot know when they were last modified.
  if (target.not_modified_since == Lsn{} || keys.empty() ||
      std::ranges::any_of(keys, is_map_fork, &PageKey::fork)) {
    return target.lsn;
  }
  const Lsn retention_lsn = replica.get_database().get_route().retention_lsn;
  return std::min(target.lsn, std::max(target.not_modified_since, retention_lsn));
}

Result<ReadDecision> check_readable(const std::shared_ptr<ShardReplica>& replica,
                                    const ReadTarget& target, std::span<const PageKey> keys,
                                    ReadCheckOptions options) {
  if (auto refusal = check_ownership(*replica, target, keys, options.serves_above_cutover)) {
    return ReadDecision(std::move(*refusal));
  }
  const DatabaseRoute& route = replica->get_database().get_route();
  if (!route.validation.is_readable_at(target.lsn) && !target.skips_range_check) [[unlikely]] {
    return ReadDecision(ReadWait::kValidation);
  }
  if (!replica->can_decide(target.lsn, get_replay_lsn(*replica, target, keys))) {
    return ReadDecision(ReadWait::kReplay);
  }
  if (target.lsn < route.retention_lsn) {
    return make_error(ErrorCode::kLsnTooOld, "lsn={} is below retention_lsn={}", target.lsn,
                      route.retention_lsn);
  }
  if (options.needs_lease && !replica->has_valid_lease()) [[unlikely]] {
    return ReadDecision(ReadWait::kLease);
  }
  ReadSnapshot snapshot{
      replica, replica->get_store(), {}, replica->get_read_lease().get_snapshot()};
  snapshot.lsn = std::min(target.lsn, snapshot.store->get_position().lsn);
  return ReadDecision(std::move(snapshot));
}

}  // namespace pagestore
