#include "recovery/backup_validation.h"

#include <algorithm>

#include "log/archive/archive.h"
#include "recovery/pointer_recovery.h"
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

// A staged shard is aborted, unless the longest copy has the commit that the plan has taken back.
bool may_serve(ShardId shard_id, const std::vector<LogCopy>& copies, const DatabasePlan& plan) {
  if (plan.record.map.get_shard(shard_id).state != ShardState::kStaged) return true;
  const ShardMap& map = std::ranges::max_element(copies, {}, &LogCopy::get_end)->log.map;
  return map.get_shard(shard_id).state == ShardState::kActive;
}

// Returns true if objects has a layer of a shard that has no publication in backup.
bool has_layers_of_unsaved_shard(const std::vector<ObjectInfo>& objects,
                                 const DatabaseBackup& backup) {
  ShardId last_shard_id = ShardId::kNone;
  for (const auto& shard : backup.shards) last_shard_id = std::max(last_shard_id, shard.shard_id);
  return std::ranges::any_of(objects, [&](const ObjectInfo& object) {
    const std::optional<storage::ObjectId> id = storage::parse_object_name(object.name);
    if (!id || !object.name.ends_with(".layer")) return false;
    const auto shard =
        std::ranges::find(backup.shards, id->shard_id, &DatabaseBackup::Shard::shard_id);
    return shard != backup.shards.end() ? shard->pointer.position.index == 0
                                        : id->shard_id > last_shard_id;
  });
}

Task<Status> check_log_follows_pointers(Scheduler& scheduler, ObjectStore& object_store,
                                        const DatabaseSources& sources,
                                        const std::vector<ObjectInfo>& objects, bool uses_archives,
                                        DatabasePlan& plan) {
  if (sources.copies.empty()) co_return {};
  const uint64_t first_index = get_first_log_index(sources.copies);
  std::optional<DatabasePlan> advanced_plan;
  for (size_t index = 0; index < plan.pointers.size(); ++index) {
    const ShardId shard_id = plan.pointers[index].shard_id;
    const uint64_t last_index = plan.pointers[index].pointer.position.index;
    if (!may_serve(shard_id, sources.copies, plan) || last_index + 1 >= first_index) continue;
    // A shard from a merge after the backup has only its own publications.
    if (sources.backup->find_origin(plan.record.map, shard_id) == nullptr) {
      if (!advanced_plan) {
        CO_RETURN_IF_ERROR(co_await adopt_pointer_copies(
            scheduler, object_store, sources, advanced_plan.emplace(plan), /*is_dry_run=*/true));
      }
      if (advanced_plan->pointers[index].pointer.position.index + 1 >= first_index) continue;
    }
    const std::string cause =
        fmt::format("shard_id={} ends at index={}, and the log is released up to first_index={}",
                    shard_id, last_index, first_index);
    if (last_index != 0 || has_layers_of_unsaved_shard(objects, *sources.backup)) {
      co_return make_outdated_backup_error(plan.record.id, cause);
    }
    if (!uses_archives) {
      co_return make_error(ErrorCode::kCorruption,
                           "cannot recover database_id={}: its backup is outdated, as {}, and the "
                           "object store has no layers of that shard; use a newer copy of the "
                           "store, or give the unarchived commits up with --from-archive",
                           plan.record.id, cause);
    }
    plan.add_warning(fmt::format("shard_id={} has no layers", shard_id));
    plan.has_shard_without_layers = true;
  }
  co_return {};
}

bool has_object(const std::vector<ObjectInfo>& objects, const std::string& name) {
  return std::ranges::binary_search(objects, name, {}, &ObjectInfo::name);
}

// The collector removes a manifest with its layers. Either one alone has merely been lost. So may
// both have, and nothing depends on the difference if the log can reproduce the layer.
Status check_layers_are_kept(DatabaseId database_id, const DatabaseBackup::Shard& shard,
                             const std::vector<LogCopy>& copies,
                             const std::vector<ObjectInfo>& objects) {
  if (shard.pointer.object_name.empty() || has_object(objects, shard.pointer.object_name))
    return {};
  ASSIGN_OR_RETURN(const storage::Manifest manifest, storage::decode_manifest(shard.manifest));
  for (const storage::LayerInfo& layer : manifest.layers) {
    const bool is_reproducible = !copies.empty() &&
                                 get_first_log_index(copies) <= layer.start_index + 1 &&
                                 shard.pointer.prepared_lsn < layer.min_lsn;
    if (is_reproducible || has_object(objects, layer.get_name())) continue;
    return make_outdated_backup_error(database_id,
                                      fmt::format("manifest={} and its layer={} have been replaced",
                                                  shard.pointer.object_name, layer.get_name()));
  }
  return {};
}

// New entries would take the indexes of those objects, which would then pass as their copies.
Status check_log_covers_objects(const std::vector<Archive::ObjectRange>& ranges,
                                const DatabaseSources& sources, bool uses_archives,
                                DatabasePlan& plan) {
  const uint64_t last_index =
      std::ranges::max_element(sources.copies, {}, &LogCopy::get_end)->log.last_position.index;
  uint64_t stored_index = 0;
  for (const auto& range : ranges) stored_index = std::max(stored_index, range.last_index);
  if (stored_index > last_index && count_lost_voters(sources) != 0) {
    plan.is_log_behind_archive = true;
    const std::string cause = fmt::format(
        "one of its log disks is lost, and the other log disks are rolled back to last_index={}, "
        "but its archive has index={}",
        last_index, stored_index);
    plan.add_warning(cause);
    if (uses_archives) return {};
    return make_error(
        ErrorCode::kCorruption,
        "cannot recover database_id={}: {}; restore the newer disks, or add --from-archive",
        plan.record.id, cause);
  }
  for (const PointerRecord& record : plan.pointers) {
    stored_index = std::max(stored_index, record.pointer.position.index);
  }
  if (stored_index <= last_index) return {};
  return make_error(
      ErrorCode::kCorruption,
      "cannot recover database_id={}: its log disks are rolled back to last_index={}, but the "
      "object store has index={}; restore the newer disks, erase the log disks and use "
      "--from-archive, or revert the store too, which deletes its later objects",
      plan.record.id, last_index, stored_index);
}

// Returns the first index from `index` on that none of ranges has.
uint64_t find_missing_index(std::vector<Archive::ObjectRange> ranges, uint64_t index) {
  std::ranges::sort(ranges, {}, &Archive::ObjectRange::first_index);
  for (const Archive::ObjectRange& range : ranges) {
    if (range.first_index <= index) index = std::max(index, range.last_index + 1);
  }
  return index;
}

// Returns the first entry that a shard has to ingest, and that neither the archive nor a journal
// has; or 0.
uint64_t find_log_gap(std::vector<Archive::ObjectRange> ranges, const std::vector<LogCopy>& copies,
                      const DatabasePlan& plan) {
  for (const LogCopy& copy : copies) {
    ranges.push_back(
        {.first_index = *copy.log.base_index + 1, .last_index = copy.log.last_position.index});
  }
  uint64_t first_index = UINT64_MAX;
  for (const auto& [shard_id, pointer] : plan.pointers) {
    const ShardInfo& shard = plan.record.map.get_shard(shard_id);
    if (!may_serve(shard_id, copies, plan) || pointer.position.lsn >= shard.end_lsn) continue;
    first_index = std::min(first_index, pointer.position.index + 1);
  }
  const uint64_t index =
      find_missing_index(std::move(ranges), std::max(first_index, get_first_log_index(copies)));
  const uint64_t last_index =
      std::ranges::max_element(copies, {}, &LogCopy::get_end)->log.last_position.index;
  return index <= last_index ? index : 0;
}

Task<Status> check_log_is_contiguous(Scheduler& scheduler, ObjectStore& object_store,
                                     const DatabaseSources& sources, bool uses_archives,
                                     DatabasePlan& plan) {
  const std::vector<LogCopy>& copies = sources.copies;
  const LogOptions options;
  Archive archive(scheduler, object_store, options);
  CO_ASSIGN_OR_RETURN(const auto ranges,
                      co_await archive.list_objects(plan.record.id, std::nullopt));
  CO_RETURN_IF_ERROR(check_log_covers_objects(ranges, sources, uses_archives, plan));
  if (plan.is_log_behind_archive) co_return {};
  const uint64_t unarchived_index = find_missing_index(ranges, get_first_log_index(copies));
  const auto is_trimmed = [&](const LogCopy& copy) {
    return unarchived_index <= *copy.log.base_index;
  };
  if (std::ranges::none_of(copies, is_trimmed)) co_return {};
  // A publication after the backup can have passed the gap.
  DatabasePlan advanced_plan = plan;
  CO_RETURN_IF_ERROR(co_await adopt_pointer_copies(scheduler, object_store, sources, advanced_plan,
                                                   /*is_dry_run=*/true));
  plan.missing_index = find_log_gap(ranges, copies, advanced_plan);
  if (plan.missing_index == 0) {
    plan.add_warning(
        fmt::format("its archive lacks index={}; run `pagestore scrub`, which "
                    "restores the entries that a journal has",
                    unarchived_index));
    co_return {};
  }
  const std::string cause =
      fmt::format("neither its archive nor a journal has index={}", plan.missing_index);
  plan.add_warning(cause);
  if (uses_archives) co_return {};
  co_return make_error(ErrorCode::kCorruption,
                       "cannot recover database_id={0}: {1}, which its shards need; restore the "
                       "objects under databases/{0}/log/, or give the later commits up with "
                       "--from-archive",
                       plan.record.id, cause);
}

}  // namespace

Task<Status> check_backup_is_current(Scheduler& scheduler, ObjectStore& object_store,
                                     const DatabaseSources& sources, bool uses_archives,
                                     DatabasePlan& plan) {
  if (plan.pointers.empty()) co_return {};
  const bool has_log = can_elect_leader(sources);
  if (has_log) {
    CO_RETURN_IF_ERROR(
        co_await check_log_is_contiguous(scheduler, object_store, sources, uses_archives, plan));
  }
  // Without a leader nothing is collected, and the successor checks the objects that it needs.
  if (!sources.backup || (uses_archives && !has_log) || plan.is_log_behind_archive) co_return {};
  const DatabaseId database_id = plan.record.id;
  CO_ASSIGN_OR_RETURN(auto objects,
                      co_await object_store.list(storage::make_object_prefix(database_id)));
  CO_RETURN_IF_ERROR(co_await check_log_follows_pointers(scheduler, object_store, sources, objects,
                                                         uses_archives, plan));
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
  const auto lacks_manifest = [&](const DatabaseBackup::Shard& shard) {
    return !shard.pointer.object_name.empty() && !has_object(objects, shard.pointer.object_name);
  };
  if (std::ranges::none_of(backup.shards, lacks_manifest)) co_return {};
  // An inherited layer is under the prefix of an ancestor.
  const BranchRecord branch = plan.record.branch->value_or(BranchRecord{});
  for (const BranchRecord::Ancestor& ancestor : branch.ancestors) {
    CO_ASSIGN_OR_RETURN(
        const auto inherited,
        co_await object_store.list(storage::make_object_prefix(ancestor.database_id)));
    objects.insert(objects.end(), inherited.begin(), inherited.end());
    std::ranges::sort(objects, {}, &ObjectInfo::name);
  }
  for (const DatabaseBackup::Shard& shard : backup.shards) {
    CO_RETURN_IF_ERROR(check_layers_are_kept(database_id, shard, sources.copies, objects));
  }
  co_return {};
}

}  // namespace pagestore::recovery
