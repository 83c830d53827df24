#include "shard/quarantine_exchange.h"

#include "runtime/concurrency.h"
#include "shard/quarantine_messages.h"

namespace pagestore {
namespace {

constexpr Duration kDeliveryTimeout = 500ms;
constexpr Duration kFetchTimeout = 4s;
constexpr size_t kMaxConcurrentFetchCount = 64;

}  // namespace

std::vector<QuarantineExchange::Peer> QuarantineExchange::list_peers() const {
  const DatabaseRoute& route = database_.get_route();
  const ShardInfo* const own_shard = route.map.find_shard(shard_id_);
  std::vector<Peer> peers;
  for (const ShardPlacement& placement : route.shards) {
    const ShardInfo& shard = route.map.get_shard(placement.shard_id);
    if (own_shard == nullptr || shard.state == ShardState::kAborted ||
        shard.range.first > own_shard->range.last || own_shard->range.first > shard.range.last) {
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

std::vector<PageKey> QuarantineExchange::select_pending_keys(std::span<const PageKey> keys) const {
  std::vector<PageKey> selection;
  for (PageKey key : keys) {
    key.relation.directory = {};
    if (pending_keys_.contains(key)) selection.push_back(key);
  }
  return selection;
}

bool QuarantineExchange::needs_fetch(std::span<const PageKey> keys) const {
  return !has_fetched_ || !select_pending_keys(keys).empty();
}

Task<Status> QuarantineExchange::fetch_failures(std::span<const PageKey> keys) {
  const TimePoint deadline = worker_.runtime.get_time() + kFetchTimeout;
  {
    const Semaphore::Permit permit = co_await fetch_mutex_.acquire();
    if (!has_fetched_) CO_RETURN_IF_ERROR(co_await fetch_from_later_shards({}, deadline));
    has_fetched_ = true;
  }
  // A previous process of the later shard can have failed these without publishing the result.
  const std::vector<PageKey> pending_keys = select_pending_keys(keys);
  if (pending_keys.empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await fetch_from_later_shards(pending_keys, deadline));
  for (const PageKey& key : pending_keys) pending_keys_.erase(key);
  co_return {};
}

Task<Status> QuarantineExchange::fetch_from_later_shards(std::vector<PageKey> keys,
                                                         TimePoint deadline) {
  std::vector<Peer> peers = list_peers();
  std::erase_if(peers, [this](const Peer& peer) {
    return !peer.is_primary || peer.shard_id <= shard_id_ ||
           database_.get_map().get_shard(peer.shard_id).state == ShardState::kStaged;
  });
  co_return co_await run_concurrently(
      worker_.runtime, peers.size(), kMaxConcurrentFetchCount,
      [&](size_t index) { return fetch_from_peer(peers[index], keys, deadline); });
}

Task<Status> QuarantineExchange::fetch_from_peer(Peer peer, std::vector<PageKey> keys,
                                                 TimePoint deadline) {
  const GetFailuresRequest request{database_.get_id(), peer.shard_id, std::move(keys)};
  const Duration timeout = std::max<Duration>(deadline - worker_.runtime.get_time(), 1ms);
  const auto response = co_await worker_.endpoint.call(peer.address, request, timeout);
  if (!response) {
    co_return make_error(ErrorCode::kUnavailable,
                         "shard_id={} needs the verification results of later_shard_id={}: {}",
                         shard_id_, peer.shard_id, response.error());
  }
  const ShardMap& map = database_.get_map();
  const ShardInfo& shard = map.get_shard(shard_id_);
  store_->add_failures(
      response->failures.select_failures(shard.range, map.stripe_size_pages, shard.end_lsn));
  pending_keys_.insert(response->pending_keys.begin(), response->pending_keys.end());
  co_return {};
}

}  // namespace pagestore
