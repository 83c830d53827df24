#include "shard/replica_table.h"

#include <algorithm>

namespace pagestore {
namespace {

// Enough to fill the batches of the etcd client when a worker starts.
constexpr size_t kMaxConcurrentAttachCount = 128;

}  // namespace

ShardReplicaTable::ShardReplicaTable(const ReplicaContext& context)
    : context_(context), attach_permits_(context.worker.runtime, kMaxConcurrentAttachCount) {}

ShardReplica* ShardReplicaTable::find_replica(DatabaseId database_id, ShardId shard_id) const {
  const auto entry = replicas_.find({database_id, shard_id});
  return entry != replicas_.end() ? entry->second.get() : nullptr;
}

Result<ShardReplicaTable::ReplicaPtr> ShardReplicaTable::get_replica(DatabaseId database_id,
                                                                     ShardId shard_id) const {
  const auto entry = replicas_.find({database_id, shard_id});
  if (entry != replicas_.end()) return entry->second;
  return make_error(ErrorCode::kUnavailable, "shard_id={} of database_id={} is not attached at {}",
                    shard_id, database_id, context_.worker.node.name);
}

HostedDatabase* ShardReplicaTable::find_database(DatabaseId database_id) const {
  const auto entry = databases_.find(database_id);
  return entry != databases_.end() ? entry->second.get() : nullptr;
}

const HostedDatabase* ShardReplicaTable::find_database(const std::string& name) const {
  const auto entry = database_ids_by_name_.find(name);
  return entry != database_ids_by_name_.end() ? find_database(entry->second) : nullptr;
}

std::vector<DatabaseId> ShardReplicaTable::list_database_ids() const {
  std::vector<DatabaseId> ids;
  ids.reserve(databases_.size());
  for (const auto& [id, database] : databases_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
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
  if (database != nullptr) {
    database->update_route(std::move(route));
    update_replicas(database_id, &database->get_route());
  } else {
    DatabaseId& named_id = database_ids_by_name_[route.name];
    named_id = std::max(named_id, database_id);
    databases_[database_id] = std::make_shared<HostedDatabase>(context_.worker, std::move(route));
  }
  if (attaching_database_ids_.insert(database_id).second)
    tasks_.spawn(attach_replicas(database_id));
}

void ShardReplicaTable::remove_database(DatabaseId database_id) {
  final_revisions_[database_id] = std::numeric_limits<uint64_t>::max();
  const HostedDatabase* database = find_database(database_id);
  if (database == nullptr) return;
  update_replicas(database_id, nullptr);
  if (find_database(database->get_route().name) == database) {
    database_ids_by_name_.erase(database->get_route().name);
  }
  databases_.erase(database_id);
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
}

std::vector<ShardId> ShardReplicaTable::get_unattached_shard_ids(DatabaseId database_id) const {
  std::vector<ShardId> shard_ids;
  const HostedDatabase* database = find_database(database_id);
  if (database == nullptr) return shard_ids;
  for (const ShardPlacement& placement : database->get_route().shards) {
    if (is_placed_here(database->get_route(), placement.shard_id) &&
        find_replica(database_id, placement.shard_id) == nullptr) {
      shard_ids.push_back(placement.shard_id);
    }
  }
  return shard_ids;
}

Task<> ShardReplicaTable::attach_replicas(DatabaseId database_id) {
  Backoff backoff(context_.worker.runtime, 10ms, 500ms);
  while (!get_unattached_shard_ids(database_id).empty()) {
    const std::vector<ShardId> shard_ids = get_unattached_shard_ids(database_id);
    Result<std::vector<ShardPointer>> pointers;
    // The shards of a new database start empty. If the route is outdated, they have merely read
    // their pointers early.
    if (const DatabaseRoute& route = databases_.at(database_id)->get_route();
        route.log.is_created || route.map.version > 1) {
      const Semaphore::Permit permit = co_await attach_permits_.acquire();
      pointers =
          co_await load_manifest_pointers(context_.worker.metadata_store, database_id, shard_ids);
    }
    bool has_failed = !pointers;
    for (const ShardId shard_id : get_unattached_shard_ids(database_id)) {
      if (!pointers || std::ranges::count(shard_ids, shard_id) == 0) continue;
      const std::shared_ptr<HostedDatabase>& database = databases_.at(database_id);
      auto pointer = find_start_pointer(*pointers, *database->get_map().find_shard(shard_id));
      has_failed |= !pointer;
      if (!pointer) continue;
      replicas_[{database_id, shard_id}] =
          std::make_shared<ShardReplica>(context_, database, shard_id, std::move(*pointer));
    }
    if (has_failed) co_await backoff.sleep();
  }
  attaching_database_ids_.erase(database_id);
}

}  // namespace pagestore
