// Selects and reads the objects that shards have written after a backup.
#pragma once

#include "metadata/backup.h"
#include "storage/format/manifest.h"

namespace pagestore::recovery {

// Returns true if the shard, or an ancestor of it, has written the object after origin, or if the
// object was pending then. origin is the result of DatabaseBackup::find_origin.
[[nodiscard]] bool is_written_after(std::string_view name, const DatabaseBackup::Shard* origin,
                                    const ShardMap& map, ShardId shard_id);

// Orders the objects of a shard and its ancestors, oldest first. An empty name is the lowest.
[[nodiscard]] std::tuple<ShardId, uint64_t, uint64_t> get_write_order(std::string_view name);

// Returns nothing if the object is missing or damaged.
template <typename T>
Task<Result<std::optional<T>>> read_intact_object(ObjectStore& object_store, std::string name,
                                                  Result<T> (*decode)(const Buffer&)) {
  const Result<Buffer> bytes = co_await object_store.get(name);
  Result<T> value = bytes ? decode(*bytes) : Failure(bytes.error());
  if (value) co_return std::move(*value);
  const Error& error = value.error();
  if (error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorruption) {
    co_return std::nullopt;
  }
  co_return wrap_error(error, "object={}: {}", name, error.message);
}

}  // namespace pagestore::recovery
