#include "shard/quarantine_exchange.h"

#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr Duration kDeliveryTimeout = 500ms;
constexpr Duration kFetchTimeout = 1500ms;
// A sealed shard that is cut off from a later one serves its keys for this long.
constexpr Duration kMaxFetchAge = 1s;
constexpr size_t kMaxConcurrentFetchCount = 64;

bool shares_keys(const ShardInfo& left, const ShardInfo& right) {
  return left.state != ShardState::kAborted && right.state != ShardState::kAborted &&
         left.range.first <= right.range.last && right.range.first <= left.range.last;
}

}  // namespace

std::vector<QuarantineExchange::Peer> QuarantineExchange::list_peers() const {
  const DatabaseRoute& route = database_.get_route();
  std::vector<Peer> peers;
  for (const ShardPlacement& placement : route.shards) {
    const ShardInfo& shard = route.map.get_shard(placement.shard_id);
    if (!shares_keys(shard, route.map.get_shard(shard_id_))) continue;
    for (const WorkerLocation& location : placement.replicas) {
      if (shard.id == shard_id_ && worker_.is_at(location)) continue;
      peers.push_back({shard.id, location.address, &location == placement.replicas.data()});
    }
  }
  return peers;
}

void QuarantineExchange::send_failures() {
  needs_delivery_ = true;
  if (tasks_.get_task_count() == 0) tasks_.spawn(run_deliveries());
}

void QuarantineExchange::apply_route() {
  if (list_peers() != recipients_) send_failures();
}

Task<> QuarantineExchange::run_deliveries() {
  Backoff backoff(worker_.runtime, 10ms, 250ms);
  co_await yield_to_io(worker_.runtime);
  while (std::exchange(needs_delivery_, false)) {
    undelivered_failures_.add_failures(store_->list_failures());
    recipients_ = list_peers();
    // A secondary that restarts before the publication has lost them.
    const bool is_published = !store_->has_unpublished_failures();
    std::vector<Task<bool>> deliveries;
    deliveries.reserve(recipients_.size());
    for (const Peer& peer : recipients_) deliveries.push_back(deliver_failures(peer));
    const auto results = co_await wait_for_all(worker_.runtime, std::move(deliveries));
    if (results.empty() || (is_published && std::ranges::count(results, false) == 0)) {
      undelivered_failures_ = {};
    } else if (!std::exchange(needs_delivery_, true)) {
      co_await backoff.sleep();
    }
  }
}

Task<bool> QuarantineExchange::deliver_failures(Peer peer) {
  const ShardMap& map = database_.get_map();
  const ShardInfo& shard = map.get_shard(peer.shard_id);
  const AddFailuresRequest request{
      database_.get_id(), peer.shard_id,
      undelivered_failures_.select_failures(shard.range, map.stripe_size_pages, shard.end_lsn)};
  if (request.failures.is_empty()) co_return true;
  const auto response = co_await worker_.endpoint.call(peer.address, request, kDeliveryTimeout);
  co_return response.has_value() && !response->awaits_publication;
}

std::vector<GetFailuresRequest> QuarantineExchange::plan_fetches(
    std::span<const PageKey> keys) const {
  const ShardMap& map = database_.get_map();
  const TimePoint now = worker_.runtime.get_time();
  std::vector<GetFailuresRequest> requests;
  for (const ShardInfo& shard : map.shards) {
    if (shard.id <= shard_id_ || shard.state == ShardState::kStaged ||
        !shares_keys(shard, map.get_shard(shard_id_))) {
      continue;
    }
    const auto known = later_shards_.find(shard.id);
    const bool is_first = known == later_shards_.end();
    GetFailuresRequest request{database_.get_id(), shard.id, is_first};
    bool has_key = false;
    for (PageKey key : keys) {
      if (is_dependent(key) ||
          !shard.range.contains(compute_stripe_hash(key, map.stripe_size_pages)))
        continue;
      has_key = true;
      key.relation.directory = {};
      if (is_first || known->second.pending_keys.contains(key)) request.keys.push_back(key);
    }
    if (has_key && (!request.keys.empty() || now >= known->second.expiry_time)) {
      requests.push_back(std::move(request));
    }
  }
  return requests;
}

Task<Status> QuarantineExchange::fetch_failures(std::span<const PageKey> keys) {
  if (plan_fetches(keys).empty()) co_return {};
  const TimePoint deadline = worker_.runtime.get_time() + kFetchTimeout;
  // Concurrent reads use the responses to the first.
  const Semaphore::Permit permit = co_await fetch_mutex_.acquire();
  const std::vector<GetFailuresRequest> requests = plan_fetches(keys);
  co_return co_await run_concurrently(
      worker_.runtime, requests.size(), kMaxConcurrentFetchCount,
      [&](size_t index) { return run_fetch(requests[index], deadline); });
}

Task<Status> QuarantineExchange::run_fetch(GetFailuresRequest request, TimePoint deadline) {
  const ShardPlacement* const placement = database_.get_route().find_placement(request.shard_id);
  if (placement == nullptr || placement->replicas.empty()) co_return {};
  const TimePoint start_time = worker_.runtime.get_time();
  Result<GetFailuresRequest::Response> response =
      make_error(ErrorCode::kTimeout, "an earlier request has not been answered in time");
  if (start_time < deadline) {
    response = co_await worker_.endpoint.call(placement->replicas.front().address, request,
                                              deadline - start_time);
  }
  if (!response) {
    co_return make_error(ErrorCode::kUnavailable,
                         "shard_id={} needs the verification results of later_shard_id={}: {}",
                         shard_id_, request.shard_id, response.error());
  }
  const ShardMap& map = database_.get_map();
  const ShardInfo& shard = map.get_shard(shard_id_);
  store_->add_failures(
      response->failures.select_failures(shard.range, map.stripe_size_pages, shard.end_lsn));
  LaterShard& later_shard = later_shards_[request.shard_id];
  later_shard.expiry_time = std::max(later_shard.expiry_time, start_time + kMaxFetchAge);
  later_shard.pending_keys.insert(response->pending_keys.begin(), response->pending_keys.end());
  for (const PageKey& key : request.keys) later_shard.pending_keys.erase(key);
  co_return {};
}

}  // namespace pagestore
