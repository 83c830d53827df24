#include "recovery/shard_objects.h"

namespace pagestore::recovery {

bool is_written_after(std::string_view name, const DatabaseBackup::Shard* origin,
                      const ShardMap& map, ShardId shard_id) {
  const std::optional<storage::ObjectId> id = storage::parse_object_name(name);
  if (!id) return false;
  for (const ShardInfo* info = map.find_shard(shard_id); info != nullptr;
       info = map.find_shard(info->parent_id)) {
    if (origin == nullptr || info->id != origin->shard_id) {
      if (info->id == id->shard_id) return true;
      continue;
    }
    return info->id == id->shard_id &&
           std::tie(id->writer_term, id->sequence) >=
               std::tie(origin->pointer.writer_term, origin->pointer.first_pending_sequence);
  }
  return false;
}

std::tuple<ShardId, uint64_t, uint64_t> get_write_order(std::string_view name) {
  const storage::ObjectId id = storage::parse_object_name(name).value_or(storage::ObjectId{});
  return {id.shard_id, id.writer_term, id.sequence};
}

}  // namespace pagestore::recovery
