#include "shard/quarantine_exchange.h"

#include "runtime/concurrency.h"
#include "storage/verification/evidence.h"

namespace pagestore {
namespace {

constexpr Duration kDeliveryTimeout = 500ms;
constexpr size_t kMaxConcurrentFetchCount = 64;

bool shares_keys(const ShardInfo& left, const ShardInfo& right) {
  return left.state != ShardState::kAborted && right.state != ShardState::kAborted &&
         left.range.first <= right.range.last && right.range.first <= left.range.last;
}

}  // namespace

bool has_earlier_shard(const DatabaseRoute& route, ShardId shard_id) {
  return std::ranges::any_of(route.shards, [&](const ShardPlacement& placement) {
    return placement.shard_id < shard_id &&
           shares_keys(route.map.get_shard(placement.shard_id), route.map.get_shard(shard_id));
  });
}

std::vector<QuarantineExchange::Peer> QuarantineExchange::list_peers() const {
  const DatabaseRoute& route = database_.get_route();
  std::vector<Peer> peers;
  for (const ShardPlacement& placement : route.shards) {
    const ShardInfo& shard = route.map.get_shard(placement.shard_id);
    if (!shares_keys(shard, route.map.get_shard(shard_id_)) &&
        (shard.state == ShardState::kAborted ||
         fsm_failures_.select_failures(shard.range, route.map.stripe_size_pages).is_empty())) {
      continue;
    }
    for (const WorkerLocation& location : placement.replicas) {
      if (shard.id == shard_id_ && worker_.is_at(location)) continue;
      peers.push_back({shard.id, location.address, &location == placement.replicas.data()});
    }
  }
  return peers;
}

void QuarantineExchange::send_failures() {
  needs_delivery_ = true;
  ++send_count_;
  if (tasks_.get_task_count() == 0) tasks_.spawn(run_deliveries());
}

void QuarantineExchange::apply_route() {
  if (list_peers() == recipients_) return;
  send_failures();
}

Task<> QuarantineExchange::wait_for_delivery() {
  if (attempted_send_count_ == send_count_) co_return;
  co_await delivery_waiters_.wait_until(send_count_, worker_.runtime.get_time() + kDeliveryTimeout);
}

Task<> QuarantineExchange::run_deliveries() {
  Backoff backoff(worker_.runtime, 10ms, 250ms);
  co_await yield_to_io(worker_.runtime);
  while (std::exchange(needs_delivery_, false)) {
    undelivered_failures_.add_failures(store_->list_failures());
    fsm_failures_ = storage::derive_fsm_failures(undelivered_failures_);
    store_->add_failures(fsm_failures_);
    const uint64_t send_count = send_count_;
    recipients_ = list_peers();
    // A secondary that restarts before the publication has lost them.
    const bool is_published = !store_->has_unpublished_failures();
    std::vector<Task<bool>> deliveries;
    deliveries.reserve(recipients_.size());
    for (const Peer& peer : recipients_) deliveries.push_back(deliver_failures(peer));
    const auto results = co_await wait_for_all(worker_.runtime, std::move(deliveries));
    attempted_send_count_ = send_count;
    delivery_waiters_.notify_through(send_count);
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
  storage::Quarantine failures =
      shares_keys(shard, map.get_shard(shard_id_)) ? undelivered_failures_ : storage::Quarantine();
  failures.add_failures(fsm_failures_);
  const AddFailuresRequest request{
      database_.get_id(), peer.shard_id,
      failures.select_failures(shard.range, map.stripe_size_pages, shard.end_lsn)};
  if (request.failures.is_empty()) co_return true;
  const auto response = co_await worker_.endpoint.call(peer.address, request, kDeliveryTimeout);
  co_return response.has_value() && !response->awaits_publication;
}

std::vector<GetFailuresRequest> QuarantineExchange::plan_fetches(std::span<const PageKey> keys,
                                                                 Lsn lsn) const {
  const ShardMap& map = database_.get_map();
  std::vector<GetFailuresRequest> requests;
  for (const ShardInfo& shard : map.shards) {
    if (shard.id <= shard_id_ || shard.state == ShardState::kStaged ||
        !shares_keys(shard, map.get_shard(shard_id_))) {
      continue;
    }
    GetFailuresRequest request{database_.get_id(), shard.id, {}, lsn};
    std::ranges::copy_if(keys, std::back_inserter(request.keys), [&](const PageKey& key) {
      return !is_dependent(key) &&
             shard.range.contains(compute_stripe_hash(key, map.stripe_size_pages));
    });
    if (!request.keys.empty()) requests.push_back(std::move(request));
  }
  return requests;
}

Task<Status> QuarantineExchange::fetch_failures(std::span<const PageKey> keys, Lsn lsn) {
  const std::vector<GetFailuresRequest> requests = plan_fetches(keys, lsn);
  co_return co_await run_concurrently(worker_.runtime, requests.size(), kMaxConcurrentFetchCount,
                                      [&](size_t index) { return run_fetch(requests[index]); });
}

Task<Status> QuarantineExchange::fetch_primary_failures(std::span<const PageKey> keys, Lsn lsn) {
  return run_fetch({database_.get_id(), shard_id_, {keys.begin(), keys.end()}, lsn});
}

Task<Status> QuarantineExchange::run_fetch(GetFailuresRequest request) {
  const ShardPlacement* const placement = database_.get_route().find_placement(request.shard_id);
  if (placement == nullptr || placement->replicas.empty()) co_return {};
  const auto response = co_await worker_.endpoint.call(placement->replicas.front().address, request,
                                                       GetFailuresRequest::kTimeout);
  if (!response) {
    const std::string peer_name = request.shard_id == shard_id_
                                      ? "its primary"
                                      : fmt::format("later_shard_id={}", request.shard_id);
    co_return make_error(ErrorCode::kUnavailable,
                         "shard_id={} needs the verification results of {}: {}", shard_id_,
                         peer_name, response.error());
  }
  const ShardMap& map = database_.get_map();
  const ShardInfo& shard = map.get_shard(shard_id_);
  store_->add_failures(
      response->failures.select_failures(shard.range, map.stripe_size_pages, shard.end_lsn));
  co_return {};
}

}  // namespace pagestore
