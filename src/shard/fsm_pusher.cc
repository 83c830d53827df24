#include "shard/fsm_pusher.h"

#include "base/metrics.h"
#include "postgres/free_space_map.h"

namespace pagestore {
namespace {

constexpr Duration kPushInterval = 2ms;
constexpr size_t kMaxEventCount = 2'000'000;

}  // namespace

Task<> FsmPusher::push_events(Database& database, ShardId shard_id,
                              std::shared_ptr<ShardStore> store) {
  static Counter& messages = get_counter("shard_fsm_pushes_total", "Messages with FSM updates");
  while (true) {
    co_await sleep_for(runtime_, kPushInterval);
    const FsmEventBatch batch = co_await store->take_fsm_events();
    if (batch.end_lsn <= batch.start_lsn) continue;
    const DatabaseRoute& route = database.get_route();
    std::map<ShardId, FsmEventBatch> batches;
    for (const ShardInfo& shard : route.map.shards) {
      if (shard.owns_lsn(batch.end_lsn)) batches[shard.id] = {batch.start_lsn, batch.end_lsn, {}};
    }
    for (const FsmEvent& event : batch.events) {
      const PageKey leaf{event.key.relation, Fork::kFsm,
                         postgres::get_fsm_leaf_block(event.key.block)};
      batches[route.map.find_owner(leaf, batch.end_lsn)->id].events.push_back(event);
    }
    for (auto& [target_id, part] : batches) {
      const ShardPlacement* placement = route.find_placement(target_id);
      if (placement == nullptr || placement->replicas.empty()) continue;
      endpoint_.get_channel(placement->replicas.front().address)
          ->notify(PushFsmUpdates{route.database_id, shard_id, target_id, std::move(part)});
      messages.Increment();
    }
  }
}

void FsmPusher::receive_events(const PushFsmUpdates& message) {
  const FsmEventBatch& batch = message.batch;
  Source& source = sources_[message.source_id];
  if (source.end_lsn != batch.start_lsn || source.event_count > kMaxEventCount) {
    source = {.start_lsn = batch.start_lsn};
  }
  source.end_lsn = batch.end_lsn;
  source.event_count += batch.events.size();
  for (const FsmEvent& event : batch.events) {
    source.events[event.key].emplace_back(event.lsn, static_cast<int16_t>(event.value - 1));
  }
  received_.notify_all();
}

Task<Result<std::optional<FsmUpdate>>> FsmPusher::find_update(const Database& database, PageKey key,
                                                              Lsn after_lsn, Lsn lsn,
                                                              TimePoint deadline) {
  const ShardInfo* owner = database.get_route().map.find_owner(key, lsn);
  if (owner == nullptr) co_return Failure(Error{ErrorCode::kNotFound});
  const Source& source = sources_[owner->id];
  while (source.end_lsn < lsn && runtime_.get_time() < deadline)
    co_await received_.wait_until(deadline);
  if (source.end_lsn < lsn || source.start_lsn > after_lsn)
    co_return Failure(Error{ErrorCode::kNotFound});
  const auto entry = source.events.find(key);
  if (entry == source.events.end()) co_return std::optional<FsmUpdate>();
  const auto next =
      std::ranges::upper_bound(entry->second, lsn, {}, &std::pair<Lsn, int16_t>::first);
  if (next == entry->second.begin() || next[-1].first <= after_lsn)
    co_return std::optional<FsmUpdate>();
  if (next[-1].second < 0) co_return Failure(Error{ErrorCode::kNotFound});
  co_return FsmUpdate{next[-1].first, static_cast<uint8_t>(next[-1].second)};
}

}  // namespace pagestore
