#include "shard/replica_table.h"

#include <algorithm>

#include "base/metrics.h"

namespace pagestore {
namespace {

Gauge& open_gauge = get_gauge("shard_open_replicas", "Replicas that follow their logs");
Gauge& closed_gauge =
    get_gauge("shard_closed_replicas", "Idle replicas that hold only their manifest pointers");

// Enough to fill the batches of the etcd client when a worker starts.
constexpr size_t kMaxConcurrentAttachCount = 128;

}  // namespace

ShardReplicaTable::ShardReplicaTable(const ReplicaContext& context) : context_(context) {}

ShardReplicaTable::~ShardReplicaTable() {
  tasks_.cancel_all();
  replicas_.clear();
  closed_shards_.clear();
  update_gauges();
}

void ShardReplicaTable::update_gauges() {
  const auto report = [](Gauge& gauge, size_t count, size_t& reported_count) {
    gauge.Increment(static_cast<double>(count) -
                    static_cast<double>(std::exchange(reported_count, count)));
  };
  report(open_gauge, replicas_.size(), reported_open_count_);
  report(closed_gauge, closed_shards_.size(), reported_closed_count_);
}

ShardReplica* ShardReplicaTable::find_open_replica(DatabaseId database_id, ShardId shard_id) const {
  const auto entry = replicas_.find({database_id, shard_id});
  return entry != replicas_.end() ? entry->second.get() : nullptr;
}

const ManifestPointer* ShardReplicaTable::find_pointer(const ReplicaKey& key) const {
  if (const ShardReplica* replica = find_open_replica(key.first, key.second)) {
    return &replica->get_store()->get_pointer();
  }
  const auto entry = closed_shards_.find(key);
  return entry != closed_shards_.end() ? &entry->second : nullptr;
}

std::optional<ShardReplicaTable::ReplicaKey> ShardReplicaTable::find_next_key(
    const ReplicaKey& key) const {
  std::optional<ReplicaKey> next_key;
  if (const auto open = replicas_.upper_bound(key); open != replicas_.end()) next_key = open->first;
  if (const auto closed = closed_shards_.upper_bound(key); closed != closed_shards_.end()) {
    next_key = std::min(closed->first, next_key.value_or(closed->first));
  }
  return next_key;
}

Result<ShardReplicaTable::ReplicaPtr> ShardReplicaTable::get_replica(DatabaseId database_id,
                                                                     ShardId shard_id) {
  const ReplicaKey key{database_id, shard_id};
  if (const auto entry = replicas_.find(key); entry != replicas_.end()) [[likely]] {
    entry->second->mark_used();
    return entry->second;
  }
  if (auto closed = closed_shards_.extract(key))
    return open_replica(key, std::move(closed.mapped()));
  if (queued_ids_.erase(database_id)) urgent_ids_.push_back(database_id);
  return make_error(ErrorCode::kUnavailable, "shard_id={} of database_id={} is not attached at {}",
                    shard_id, database_id, context_.worker.node.name);
}

const ShardReplicaTable::ReplicaPtr& ShardReplicaTable::open_replica(const ReplicaKey& key,
                                                                     ManifestPointer pointer) {
  CHECK(find_database(key.first) != nullptr);
  auto replica = std::make_shared<ShardReplica>(context_, databases_.at(key.first), key.second,
                                                std::move(pointer));
  const auto entry = replicas_.emplace(key, std::move(replica)).first;
  update_gauges();
  return entry->second;
}

void ShardReplicaTable::close_replica(const ReplicaKey& key) {
  const ReplicaPtr replica = std::move(replicas_.extract(key).mapped());
  closed_shards_.emplace(key, replica->get_store()->get_pointer());
  replica->stop();
  update_gauges();
}

HostedDatabase* ShardReplicaTable::find_database(DatabaseId database_id) {
  if (const auto entry = databases_.find(database_id); entry != databases_.end()) {
    return entry->second.get();
  }
  const auto packed = packed_routes_.extract(database_id);
  if (!packed) return nullptr;
  auto database = std::make_shared<HostedDatabase>(
      context_.worker, decode<DatabaseRoute>(packed.mapped().bytes).value());
  return (databases_[database_id] = std::move(database)).get();
}

bool ShardReplicaTable::pack_idle_routes(size_t max_count) {
  for (auto entry = databases_.begin(); entry != databases_.end();) {
    if (entry->second.use_count() > 1) {
      ++entry;
      continue;
    }
    if (max_count-- == 0) return true;
    const DatabaseRoute& route = entry->second->get_route();
    packed_routes_[entry->first] = {route.revision, Buffer::copy_from(encode(route))};
    databases_.erase(entry++);
  }
  return false;
}

const HostedDatabase* ShardReplicaTable::find_database(const std::string& name) {
  const auto entry = database_ids_by_name_.find(name);
  return entry != database_ids_by_name_.end() ? find_database(entry->second) : nullptr;
}

bool ShardReplicaTable::is_placed_here(const DatabaseRoute& route, ShardId shard_id) const {
  const ShardPlacement* placement = route.find_placement(shard_id);
  return placement != nullptr && route.map.find_shard(shard_id) != nullptr &&
         std::ranges::any_of(placement->replicas, [&](const WorkerLocation& location) {
           return context_.worker.is_at(location);
         });
}

void ShardReplicaTable::apply_route(DatabaseRoute route) {
  const DatabaseId database_id = route.database_id;
  HostedDatabase* database = find_database(database_id);
  const auto final_revision = final_revisions_.find(database_id);
  if ((database != nullptr && route.revision <= database->get_route().revision) ||
      (final_revision != final_revisions_.end() && route.revision <= final_revision->second)) {
    return;
  }
  if (std::ranges::none_of(route.shards, [&](const ShardPlacement& placement) {
        return is_placed_here(route, placement.shard_id);
      })) {
    if (database == nullptr) return;
    // Reads in progress still follow the route.
    database->update_route(route);
    remove_database(database_id);
    final_revisions_[database_id] = route.revision;
    return;
  }
  if (database != nullptr) remove_name(database->get_route());  // It can have been renamed.
  DatabaseId& named_id = database_ids_by_name_[route.name];
  named_id = std::max(named_id, database_id);
  if (database != nullptr) {
    const DatabaseRoute& previous = database->get_route();
    const bool has_new_leader = route.log.epoch != previous.log.epoch;
    const bool has_new_retention = route.retention_lsn != previous.retention_lsn;
    database->update_route(std::move(route));
    update_replicas(database_id, &database->get_route());
    update_closed_shards(database_id, has_new_leader, has_new_retention);
  } else {
    databases_[database_id] = std::make_shared<HostedDatabase>(context_.worker, std::move(route));
  }
  start_attach(database_id);
}

void ShardReplicaTable::remove_database(DatabaseId database_id) {
  final_revisions_[database_id] = std::numeric_limits<uint64_t>::max();
  const HostedDatabase* database = find_database(database_id);
  if (database == nullptr) return;
  update_replicas(database_id, nullptr);
  remove_name(database->get_route());
  databases_.erase(database_id);
}

void ShardReplicaTable::remove_name(const DatabaseRoute& route) {
  const auto named = database_ids_by_name_.find(route.name);
  if (named != database_ids_by_name_.end() && named->second == route.database_id) {
    database_ids_by_name_.erase(named);
  }
}

void ShardReplicaTable::apply_inventory(const RouteInventory& inventory) {
  absl::btree_set<DatabaseId> removed_ids;
  const auto check_database = [&](DatabaseId id, uint64_t revision) {
    if (revision <= inventory.revision && !std::ranges::binary_search(inventory.database_ids, id)) {
      removed_ids.insert(id);
    }
  };
  for (const auto& [id, database] : databases_) check_database(id, database->get_route().revision);
  for (const auto& [id, packed] : packed_routes_) check_database(id, packed.revision);
  for (const DatabaseId id : removed_ids) {
    remove_database(id);
    final_revisions_[id] = inventory.revision;
  }
}

void ShardReplicaTable::update_replicas(DatabaseId database_id, const DatabaseRoute* route) {
  auto entry = replicas_.lower_bound({database_id, ShardId::kNone});
  while (entry != replicas_.end() && entry->first.first == database_id) {
    if (route != nullptr && is_placed_here(*route, entry->first.second)) {
      entry->second->apply_route();
      ++entry;
    } else {
      entry->second->stop();
      entry = replicas_.erase(entry);
    }
  }
  auto closed = closed_shards_.lower_bound({database_id, ShardId::kNone});
  while (closed != closed_shards_.end() && closed->first.first == database_id) {
    const bool stays = route != nullptr && is_placed_here(*route, closed->first.second);
    closed = stays ? std::next(closed) : closed_shards_.erase(closed);
  }
  update_gauges();
}

void ShardReplicaTable::update_closed_shards(DatabaseId database_id, bool has_new_leader,
                                             bool has_new_retention) {
  const DatabaseRoute& route = find_database(database_id)->get_route();
  for (const ShardPlacement& placement : route.shards) {
    const ReplicaKey key{database_id, placement.shard_id};
    const auto closed = closed_shards_.find(key);
    if (closed == closed_shards_.end()) continue;
    // A higher retention LSN lets compaction drop history.
    if (has_new_retention || must_stay_open(route, placement.shard_id, closed->second)) {
      open_replica(key, std::move(closed_shards_.extract(closed).mapped()));
    } else if (has_new_leader) {
      request_watch_(key);
    }
  }
}

std::vector<ShardId> ShardReplicaTable::get_unattached_shard_ids(DatabaseId database_id) {
  std::vector<ShardId> shard_ids;
  const HostedDatabase* database = find_database(database_id);
  if (database == nullptr) return shard_ids;
  for (const ShardPlacement& placement : database->get_route().shards) {
    if (is_placed_here(database->get_route(), placement.shard_id) &&
        find_pointer({database_id, placement.shard_id}) == nullptr) {
      shard_ids.push_back(placement.shard_id);
    }
  }
  return shard_ids;
}

void ShardReplicaTable::start_attach(DatabaseId database_id) {
  if (get_unattached_shard_ids(database_id).empty()) return;
  queued_ids_.push_back(database_id);
  if (tasks_.get_task_count() < kMaxConcurrentAttachCount) tasks_.spawn(run_attaches());
}

Task<> ShardReplicaTable::run_attaches() {
  Backoff backoff(context_.worker.runtime, 10ms, 500ms);
  while (!urgent_ids_.empty() || !queued_ids_.empty()) {
    const DatabaseId database_id = (urgent_ids_.empty() ? queued_ids_ : urgent_ids_).pop_front();
    if (co_await try_attach(database_id)) continue;
    co_await backoff.sleep();
    queued_ids_.push_back(database_id);
  }
}

Task<bool> ShardReplicaTable::try_attach(DatabaseId database_id) {
  const std::vector<ShardId> shard_ids = get_unattached_shard_ids(database_id);
  if (shard_ids.empty()) co_return true;
  // The shards of a new database start empty, and open, because they are about to be written. If
  // the route is outdated, they have merely read their pointers early.
  const DatabaseRoute& first_route = find_database(database_id)->get_route();
  const bool is_new = !first_route.log.is_created && first_route.map.version <= 1;
  Result<std::vector<ShardPointer>> pointers;
  if (!is_new) {
    pointers =
        co_await load_manifest_pointers(context_.worker.metadata_store, database_id, shard_ids);
  }
  for (const ShardId shard_id : get_unattached_shard_ids(database_id)) {
    if (!pointers || std::ranges::count(shard_ids, shard_id) == 0) continue;
    const DatabaseRoute& route = find_database(database_id)->get_route();
    auto pointer = find_start_pointer(*pointers, *route.map.find_shard(shard_id));
    if (!pointer) continue;
    const ReplicaKey key{database_id, shard_id};
    if (is_new || must_stay_open(route, shard_id, *pointer)) {
      open_replica(key, std::move(*pointer));
    } else {
      closed_shards_.emplace(key, std::move(*pointer));
      request_watch_(key);
    }
  }
  update_gauges();
  const bool is_complete = get_unattached_shard_ids(database_id).empty();
  co_return is_complete;
}

}  // namespace pagestore
