#pragma once

#include <absl/container/btree_map.h>

#include "storage/cache/disk_cache.h"

namespace pagestore::storage {

// A local copy of the last manifest of each shard, so that a shard can open during an outage of the
// object store and serve its cached layers. The copies have a CRC, and are never synced.
class ManifestCache {
 public:
  using ShardKey = std::pair<DatabaseId, ShardId>;

  ManifestCache(Runtime& runtime, ObjectStore& object_store, DiskCache& disk_cache,
                std::string directory)
      : runtime_(runtime),
        object_store_(object_store),
        disk_cache_(disk_cache),
        directory_(std::move(directory)) {}

  // Returns the content of pointer.object_name. The copy is used only if the object store is slow
  // or unavailable, so that a missing or damaged object is still noticed.
  Task<Result<Buffer>> read_manifest(ShardKey shard, ManifestPointer pointer);
  // Returns the content of pointer.object_name if the disk has an intact copy.
  Task<std::optional<Buffer>> find_copy(ShardKey shard, ManifestPointer pointer);
  // Replaces the copy of shard in the background, if content matches pointer.crc.
  void store_copy(ShardKey shard, const ManifestPointer& pointer, Buffer content);
  void mark_used(ShardKey shard);
  // Starts to delete the copies that have been neither stored nor marked since start_time.
  void remove_unused_copies(TimePoint start_time);
  [[nodiscard]] const std::string& get_directory() const { return directory_; }
  // Returns DatabaseId::kNone unless local_name, an entry of that directory, is a copy.
  [[nodiscard]] static DatabaseId parse_local_name(const std::string& local_name);

 private:
  struct ManifestCopy {
    std::string object_name;
    Buffer content;
  };
  struct Entry {
    TimePoint use_time;
    size_t name_hash = 0;  // Of the object that this process has stored last.
  };

  [[nodiscard]] std::string make_path(ShardKey shard) const;
  Task<Result<ManifestCopy>> load_copy(ShardKey shard);
  Task<Status> write_copy(ShardKey shard, ManifestCopy copy);
  Task<> write_pending_copies();
  Task<> remove_files(TimePoint start_time);

  Runtime& runtime_;
  ObjectStore& object_store_;
  DiskCache& disk_cache_;
  const std::string directory_;
  absl::btree_map<ShardKey, Entry> entries_;
  absl::btree_map<ShardKey, ManifestCopy> pending_copies_;
  TimePoint immediate_fallback_end_time_ = TimePoint::min();
  TaskGroup write_task_;
  TaskGroup removal_task_;
};

}  // namespace pagestore::storage
