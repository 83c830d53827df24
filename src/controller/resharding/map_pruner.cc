#include "controller/resharding/map_pruner.h"

#include "base/log.h"

namespace pagestore {

std::vector<ShardId> MapPruner::list_retired_ids(DatabaseId database_id) const {
  std::vector<ShardId> shard_ids;
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr || database->shards.size() == database->map.shards.size()) return {};
  for (const ShardInfo& shard : database->map.shards) {
    if (database->map.can_retire(shard) && database->find_shard(shard.id) == nullptr) {
      shard_ids.push_back(shard.id);
    }
  }
  return shard_ids;
}

void MapPruner::on_database_change(const DatabaseRecord& current) {
  if (!list_retired_ids(current.id).empty() && running_ids_.insert(current.id).second) {
    tasks_.spawn(prune_map(current.id));
  }
}

Task<> MapPruner::prune_map(DatabaseId database_id) {
  while (!list_retired_ids(database_id).empty()) {
    // The collector has usually stored the backup by then.
    co_await sleep_for(context_.runtime, context_.options.collection_interval);
    const Semaphore::Permit permit = co_await permits_.acquire();
    if (const Status status = co_await remove_retired_shards(database_id); !status) {
      log_warning("map_pruning_failed", {{"database_id", database_id}, {"error", status.error()}});
    }
  }
  running_ids_.erase(database_id);
}

Task<Status> MapPruner::remove_retired_shards(DatabaseId database_id) {
  const RetireShards retirement{list_retired_ids(database_id)};
  // A recovery from an earlier backup would need these shards again.
  CO_RETURN_IF_ERROR(co_await backups_.save_database(database_id));
  CO_RETURN_IF_ERROR(co_await context_.change_map(database_id, retirement));
  co_return co_await context_.writer.update_database(
      database_id, [retirement](auto& edit) -> Status {
        ASSIGN_OR_RETURN(edit.record.map, apply_map_change(edit.record.map, retirement, Lsn{}));
        return {};
      });
}

}  // namespace pagestore
