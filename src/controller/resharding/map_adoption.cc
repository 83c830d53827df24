#include "controller/resharding/map_adoption.h"

namespace pagestore {

Status adopt_map(CatalogWriter::DatabaseEdit& edit, const ShardMap& map) {
  DatabaseRecord& database = edit.record;
  // A recovery of the metadata would take a shard that has no placement for a retired one.
  for (const ShardInfo& shard : map.shards) {
    if (shard.state != ShardState::kAborted && shard.id >= database.map.get_next_shard_id() &&
        database.find_shard(shard.id) == nullptr) {
      return make_error(ErrorCode::kConflict,
                        "the log has shard_id={}, which etcd lacks; etcd has been rolled back",
                        shard.id);
    }
  }
  for (const ShardRecord& shard : database.shards) {
    if (map.find_shard(shard.shard_id) != nullptr) continue;
    return make_error(ErrorCode::kConflict,
                      "the log has retired shard_id={}; etcd has been rolled back", shard.shard_id);
  }
  database.map = map;
  std::erase_if(database.shards, [&](const ShardRecord& shard) {
    if (map.find_shard(shard.shard_id)->state != ShardState::kAborted) return false;
    edit.extra_writes.push_back({make_pointer_key(database.id, shard.shard_id)});
    return true;
  });
  return {};
}

}  // namespace pagestore
