#include "recovery/backup_validation.h"

#include <algorithm>

#include "log/archive.h"
#include "storage/format/manifest.h"

namespace pagestore::recovery {
namespace {

Failure make_outdated_backup_error(DatabaseId database_id, std::string_view cause) {
  return make_error(ErrorCode::kCorruption,
                    "cannot recover database_id={}: its backup is outdated, as {}; restore the "
                    "last object that was under {}, or give the database up with --abandon",
                    database_id, cause, make_database_backup_prefix(database_id));
}

uint64_t get_first_log_index(const std::vector<LogCopy>& copies) {
  return std::ranges::max_element(copies, {}, &LogCopy::get_end)->log.first_index;
}

Status check_log_follows_pointers(const std::vector<LogCopy>& copies, const DatabasePlan& plan) {
  if (copies.empty()) return {};
  const uint64_t first_index = get_first_log_index(copies);
  for (const auto& [shard_id, pointer] : plan.pointers) {
    if (plan.record.map.find_shard(shard_id)->state == ShardState::kStaged ||
        pointer.position.index + 1 >= first_index)
      continue;
    return make_outdated_backup_error(
        plan.record.id,
        fmt::format("shard_id={} ends at index={}, and the log is released up to first_index={}",
                    shard_id, pointer.position.index, first_index));
  }
  return {};
}

// The collector removes a manifest with its layers. Either one alone has merely been lost. So may
// both have, and nothing depends on the difference if the log can reproduce the layer.
Status check_layers_are_kept(DatabaseId database_id, const DatabaseBackup::Shard& shard,
                             const std::vector<LogCopy>& copies,
                             const std::vector<ObjectInfo>& objects) {
  const auto exists = [&](const std::string& name) {
    return std::ranges::binary_search(objects, name, {}, &ObjectInfo::name);
  };
  if (shard.pointer.object_name.empty() || exists(shard.pointer.object_name)) return {};
  ASSIGN_OR_RETURN(const storage::Manifest manifest, storage::decode_manifest(shard.manifest));
  for (const storage::LayerInfo& layer : manifest.layers) {
    const bool is_reproducible = !copies.empty() &&
                                 get_first_log_index(copies) <= layer.start_index + 1 &&
                                 shard.pointer.prepared_lsn < layer.min_lsn;
    if (is_reproducible || exists(layer.get_name())) continue;
    return make_outdated_backup_error(database_id,
                                      fmt::format("manifest={} and its layer={} have been replaced",
                                                  shard.pointer.object_name, layer.get_name()));
  }
  return {};
}

// New entries would take the indexes of those objects, which would then pass as their copies.
Task<Status> check_log_covers_objects(Scheduler& scheduler, ObjectStore& object_store,
                                      const std::vector<LogCopy>& copies,
                                      const DatabasePlan& plan) {
  if (!has_enough_copies(copies)) co_return {};  // It elects no leader.
  const LogOptions options;
  Archive archive(scheduler, object_store, options);
  CO_ASSIGN_OR_RETURN(const auto ranges,
                      co_await archive.list_objects(plan.record.id, std::nullopt));
  uint64_t stored_index = 0;
  for (const auto& range : ranges) stored_index = std::max(stored_index, range.last_index);
  for (const PointerRecord& record : plan.pointers) {
    stored_index = std::max(stored_index, record.pointer.position.index);
  }
  const uint64_t last_index =
      std::ranges::max_element(copies, {}, &LogCopy::get_end)->log.last_position.index;
  if (stored_index <= last_index) co_return {};
  co_return make_error(
      ErrorCode::kCorruption,
      "cannot recover database_id={}: its log disks are rolled back to last_index={}, but the "
      "object store has index={}; restore the newer disks, erase the log disks and use "
      "--from-archive, or revert the store too, which deletes its later objects",
      plan.record.id, last_index, stored_index);
}

}  // namespace

Task<Status> check_backup_is_current(Scheduler& scheduler, ObjectStore& object_store,
                                     const DatabaseSources& sources, const DatabasePlan& plan) {
  if (plan.pointers.empty()) co_return {};
  CO_RETURN_IF_ERROR(
      co_await check_log_covers_objects(scheduler, object_store, sources.copies, plan));
  if (!sources.backup) co_return {};
  CO_RETURN_IF_ERROR(check_log_follows_pointers(sources.copies, plan));
  const DatabaseId database_id = plan.record.id;
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await object_store.list(storage::make_object_prefix(database_id)));
  const auto is_other_manifest = [&](const ObjectInfo& object) {
    return object.name.ends_with(".manifest") &&
           std::ranges::none_of(sources.backup->shards, [&](const auto& shard) {
             return shard.pointer.object_name == object.name;
           });
  };
  if (std::ranges::none_of(objects, is_other_manifest)) co_return {};
  // sources.backup lacks the manifests.
  CO_ASSIGN_OR_RETURN(const DatabaseBackup backup,
                      co_await load_database_backup(object_store, database_id));
  for (const DatabaseBackup::Shard& shard : backup.shards) {
    CO_RETURN_IF_ERROR(check_layers_are_kept(database_id, shard, sources.copies, objects));
  }
  co_return {};
}

}  // namespace pagestore::recovery
