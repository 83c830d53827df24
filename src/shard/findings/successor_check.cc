#include "shard/findings/successor_check.h"

#include <set>

#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr Duration kCheckTimeout = 3s;
constexpr size_t kMaxConcurrentCheckCount = 64;

}  // namespace

std::vector<ShardId> SuccessorCheck::list_unchecked_shards(Lsn commit_lsn) const {
  const ShardMap& map = database_.get_map();
  const ShardInfo& own = map.get_shard(shard_id_);
  if (commit_lsn <= own.end_lsn || own.state != ShardState::kSealed) return {};
  std::vector<ShardId> shard_ids;
  for (const ShardInfo& shard : map.shards) {
    const Lsn lsn = std::min(commit_lsn, shard.end_lsn);
    if (lsn <= own.end_lsn || !shard.owns_lsn(lsn) || shard.range.last < own.range.first ||
        own.range.last < shard.range.first) {
      continue;
    }
    const auto checked = checked_lsns_.find(shard.id);
    if (checked == checked_lsns_.end() || checked->second < lsn) shard_ids.push_back(shard.id);
  }
  return shard_ids;
}

// A reply can bring a map with further shards.
Task<Result<std::vector<ShardId>>> SuccessorCheck::check_evidence(Lsn commit_lsn,
                                                                  FindingHandler apply_finding) {
  for (std::set<ShardId> asked_ids;;) {
    std::vector<ShardId> shard_ids = list_unchecked_shards(commit_lsn);
    std::vector<ShardId> new_ids = shard_ids;
    std::erase_if(new_ids, [&](ShardId shard_id) { return !asked_ids.insert(shard_id).second; });
    if (new_ids.empty()) co_return shard_ids;
    CO_RETURN_IF_ERROR(co_await check_keys(std::move(new_ids), commit_lsn, {}, apply_finding));
  }
}

Task<Status> SuccessorCheck::check_keys(std::vector<ShardId> shard_ids, Lsn commit_lsn,
                                        std::vector<PageKey> keys, FindingHandler apply_finding) {
  co_return co_await run_concurrently(
      database_.get_worker().runtime, shard_ids.size(), kMaxConcurrentCheckCount,
      [&](size_t index) {
        return check_shard({database_.get_id(), shard_ids[index], commit_lsn, keys}, apply_finding);
      });
}

Task<Status> SuccessorCheck::check_shard(CheckEvidenceRequest request,
                                         FindingHandler apply_finding) {
  const ShardId shard_id = request.shard_id;
  const ShardPlacement* const placement = database_.get_route().find_placement(shard_id);
  if (placement == nullptr || placement->replicas.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "shard_id={} has no placement", shard_id);
  }
  auto response = co_await database_.get_worker().endpoint.call(placement->replicas.front().address,
                                                                request, kCheckTimeout);
  if (!response)
    co_return wrap_error(response.error(), "shard_id={}: {}", shard_id, response.error().message);
  database_.update_map(std::move(response->map));
  const LogFinding& finding = response->pending_finding;
  if (!finding.failed_keys.empty() || !finding.failed_ranges.empty()) apply_finding(finding);
  if (request.keys.empty() && !response->is_partial) checked_lsns_[shard_id] = request.lsn;
  co_return {};
}

}  // namespace pagestore
