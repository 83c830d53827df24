#include "shard/idle_shard_manager.h"

#include <algorithm>

namespace pagestore {
namespace {

constexpr uint64_t kSmallShardBytes = 16 * kMiB;
constexpr uint64_t kMaxTimeoutFactor = 16;
constexpr int kSweepsPerTimeout = 8;
constexpr size_t kReplicasPerYield = 64;
constexpr size_t kRoutesPerYield = 256;
constexpr size_t kMaxItemsPerRequest = 64;
constexpr Duration kWatchTimeout = 5s;
// Each flush syncs two objects. Thousands at once would delay the other users of the disk.
constexpr size_t kMaxConcurrentFlushCount = 8;
// Databases whose long tails are replayed although no request waits for them. After a restart
// there can be thousands, and the replay for a read would queue behind all of them.
constexpr size_t kMaxConcurrentReplayCount = 8;
// A replay that takes longer, as that of an unavailable log, no longer counts toward that limit.
constexpr Duration kReplayTimeout = 10s;
constexpr Duration kCatchUpPollInterval = 20ms;
constexpr Duration kCatchUpTimeout = 2s;

}  // namespace

IdleShardManager::IdleShardManager(const ReplicaContext& context, ShardReplicaTable& replicas,
                                   Duration idle_timeout)
    : context_(context),
      replicas_(replicas),
      idle_timeout_(idle_timeout),
      flush_permits_(context.worker.runtime, kMaxConcurrentFlushCount),
      replay_permits_(context.worker.runtime, kMaxConcurrentReplayCount) {
  replicas.set_watch_handler(std::bind_front(&IdleShardManager::queue_watch, this));
  tasks_.spawn(run_sweeps());
}

void IdleShardManager::on_channel_closed(const Address& address) {
  if (watching_addresses_.erase(address) == 0) return;
  for (const auto& [key, pointer] : replicas_.get_closed_shards()) {
    const Address* leader_address = find_leader_address(key.first);
    if (leader_address != nullptr && *leader_address == address) queue_watch(key);
  }
}

bool IdleShardManager::is_idle(ShardReplica& replica) const {
  const uint64_t factor = std::clamp<uint64_t>(
      replica.get_store()->get_stored_bytes() / kSmallShardBytes, 1, kMaxTimeoutFactor);
  return replica.measure_idle_duration() >= idle_timeout_ * factor && replica.can_close();
}

Task<> IdleShardManager::run_sweeps() {
  Runtime& runtime = context_.worker.runtime;
  const auto& open_replicas = replicas_.get_open_replicas();
  while (true) {
    co_await sleep_for(runtime, idle_timeout_ / kSweepsPerTimeout);
    if (std::exchange(has_closed_replica_, false)) co_await context_.engine.evict_closed_stores();
    while (replicas_.pack_idle_routes(kRoutesPerYield)) co_await yield_to_io(runtime);
    auto entry = open_replicas.begin();
    for (size_t count = 1; entry != open_replicas.end(); ++count) {
      const ReplicaKey key = entry->first;
      // Any other reference is a request or a flush in progress.
      if (is_idle(*entry->second) && entry->second.use_count() == 1) queue_watch(key);
      if (count % kReplicasPerYield == 0) co_await yield_to_io(runtime);
      entry = open_replicas.upper_bound(key);
    }
  }
}

const Address* IdleShardManager::find_leader_address(DatabaseId database_id) const {
  const HostedDatabase* database = replicas_.find_database(database_id);
  const LogMember* leader = database != nullptr ? database->get_route().find_log_leader() : nullptr;
  return leader != nullptr ? &leader->location.address : nullptr;
}

// Without a leader, the route that appoints one causes another call.
void IdleShardManager::queue_watch(const ReplicaKey& key) {
  const Address* address = find_leader_address(key.first);
  if (address == nullptr) return;
  const auto [entry, is_new] = queued_keys_.try_emplace(*address);
  entry->second.insert(key);
  if (is_new) tasks_.spawn(send_watches(*address));
}

WatchLogsRequest IdleShardManager::take_request(const Address& address) {
  absl::btree_set<ReplicaKey>& keys = queued_keys_.at(address);
  WatchLogsRequest request;
  while (!keys.empty() && request.items.size() < kMaxItemsPerRequest) {
    const ReplicaKey key = keys.extract(keys.begin()).value();
    const ManifestPointer* pointer = replicas_.find_pointer(key);
    const Address* leader_address = find_leader_address(key.first);
    if (pointer == nullptr || leader_address == nullptr) continue;
    const WatchLogsRequest::Item item{key.first, key.second, pointer->position};
    const ShardInfo& shard = replicas_.find_database(key.first)->get_map().get_shard(key.second);
    if (pointer->position.lsn >= shard.end_lsn) {
      apply_tail_length(item, TailLength::kShort);  // A sealed shard needs no later entry.
    } else if (*leader_address != address) {
      queue_watch(key);
    } else {
      request.items.push_back(item);
    }
  }
  return request;
}

Task<> IdleShardManager::send_watches(Address address) {
  Runtime& runtime = context_.worker.runtime;
  Backoff backoff(runtime, 50ms, 2s);
  co_await yield_to_io(runtime);
  while (!queued_keys_.at(address).empty()) {
    const WatchLogsRequest request = take_request(address);
    if (request.items.empty()) break;
    const RpcChannelPtr channel = context_.channels.get_channel(address);
    auto lengths =
        (co_await channel->call(request, kWatchTimeout)).value_or(WatchLogsRequest::Response());
    if (channel->is_closed()) lengths.clear();
    if (!lengths.empty()) watching_addresses_.insert(address);
    lengths.resize(request.items.size(), TailLength::kUnknown);
    for (size_t index = 0; index < lengths.size(); ++index) {
      apply_tail_length(request.items[index], lengths[index]);
    }
    if (std::ranges::count(lengths, TailLength::kUnknown) == 0) {
      backoff.reset();
    } else {
      co_await backoff.sleep();
    }
  }
  queued_keys_.erase(address);
}

void IdleShardManager::apply_tail_length(const WatchLogsRequest::Item& item, TailLength length) {
  const ReplicaKey key{item.database_id, item.shard_id};
  const auto entry = replicas_.get_open_replicas().find(key);
  if (entry == replicas_.get_open_replicas().end()) {
    if (length == TailLength::kLong) queue_replay(key);
    if (length == TailLength::kUnknown) queue_watch(key);
    if (length == TailLength::kExpiring && expiring_keys_.insert(key).second) {
      tasks_.spawn(flush_expiring_tail(key));
    }
  } else if (is_idle(*entry->second) && entry->second.use_count() == 1) {
    if (length == TailLength::kLong || length == TailLength::kExpiring) {
      tasks_.spawn(flush_replica(entry->second));
    }
    if (length == TailLength::kShort) {
      replicas_.close_replica(key);
      has_closed_replica_ = true;
    }
  }
}

void IdleShardManager::queue_replay(const ReplicaKey& key) {
  const auto [entry, is_new] = queued_replays_.try_emplace(key.first);
  entry->second.insert(key.second);
  if (is_new) tasks_.spawn(replay_tails(key.first));
}

// The shards of a database open together, so that they can share one cursor of its log.
Task<> IdleShardManager::replay_tails(DatabaseId database_id) {
  Runtime& runtime = context_.worker.runtime;
  co_await yield_to_io(runtime);
  const Semaphore::Permit permit = co_await replay_permits_.acquire();
  const auto entry = queued_replays_.extract(database_id);
  for (const ShardId shard_id : entry.mapped()) {
    std::ignore = replicas_.get_replica(database_id, shard_id);
  }
  const TimePoint deadline = runtime.get_time() + kReplayTimeout;
  for (const ShardId shard_id : entry.mapped()) {
    co_await wait_for_catch_up({database_id, shard_id}, deadline);
  }
}

Task<> IdleShardManager::wait_for_catch_up(ReplicaKey key, TimePoint deadline) {
  Runtime& runtime = context_.worker.runtime;
  while (runtime.get_time() < deadline) {
    const ShardReplica* replica = replicas_.find_open_replica(key.first, key.second);
    if (replica == nullptr || replica->is_caught_up()) break;
    co_await sleep_for(runtime, kCatchUpPollInterval);
  }
}

Task<> IdleShardManager::close_unused_replica(ReplicaKey key,
                                              const ShardReplicaTable::ReplicaPtr& replica) {
  Runtime& runtime = context_.worker.runtime;
  const TimePoint deadline = runtime.get_time() + kCatchUpTimeout;
  do {
    co_await sleep_for(runtime, kCatchUpPollInterval);
  } while (replica.use_count() > 1 && replica->get_read_count() == 0 && !replica->can_close() &&
           runtime.get_time() < deadline);
  // The table has the other reference. In every other case a sweep closes the replica.
  if (replicas_.find_open_replica(key.first, key.second) == replica.get() &&
      replica.use_count() == 2 && replica->get_read_count() == 0 && replica->can_close()) {
    replicas_.close_replica(key);
    has_closed_replica_ = true;
    queue_watch(key);
  }
}

// The replica stays open until its tail is short, so a later sweep repeats a failed flush.
Task<> IdleShardManager::flush_expiring_tail(ReplicaKey key) {
  Runtime& runtime = context_.worker.runtime;
  const Semaphore::Permit permit = co_await flush_permits_.acquire();
  const bool was_closed = replicas_.get_closed_shards().contains(key);
  if (const auto replica = replicas_.get_replica(key.first, key.second)) {
    co_await wait_for_catch_up(key, runtime.get_time() + kCatchUpTimeout);
    std::shared_ptr<ShardStore> store = (*replica)->get_store();
    const bool is_flushed = (*replica)->is_primary() && (co_await store->flush()).has_value();
    store = nullptr;
    // Thousands of tails can expire together, and an open replica takes far more memory.
    if (is_flushed && was_closed) co_await close_unused_replica(key, *replica);
  }
  expiring_keys_.erase(key);
}

// A later sweep closes the replica, or repeats the flush.
Task<> IdleShardManager::flush_replica(ShardReplicaTable::ReplicaPtr replica) {
  const Semaphore::Permit permit = co_await flush_permits_.acquire();
  if (!is_idle(*replica)) co_return;
  const std::shared_ptr<ShardStore> store = replica->get_store();
  std::ignore = co_await store->flush();
}

}  // namespace pagestore
