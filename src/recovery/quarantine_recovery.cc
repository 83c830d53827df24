#include "recovery/quarantine_recovery.h"

#include "recovery/replaced_files.h"
#include "recovery/shard_objects.h"

namespace pagestore::recovery {
namespace {

using storage::Manifest;

Task<Result<std::optional<Manifest>>> read_manifest(ObjectStore& object_store, std::string name) {
  return read_intact_object(object_store, std::move(name), storage::decode_manifest);
}

Task<Status> extend_quarantine(ObjectStore& object_store, DatabaseId database_id,
                               std::vector<std::string> newer_names, PointerRecord& record) {
  if (newer_names.empty()) co_return {};
  ManifestPointer& pointer = record.pointer;
  std::optional<Manifest> manifest = Manifest{};
  if (!pointer.object_name.empty()) {
    CO_ASSIGN_OR_RETURN(
        manifest, co_await read_saved_manifest(object_store, database_id, pointer.object_name));
  }
  storage::Quarantine newer;
  FilesByName replaced_files;
  for (const std::string& name : newer_names) {
    CO_ASSIGN_OR_RETURN(const auto newer_manifest, co_await read_manifest(object_store, name));
    if (!newer_manifest) continue;
    if (manifest) replaced_files.merge(list_replaced_files(*manifest, *newer_manifest));
    for (storage::FailedKey failure : newer_manifest->quarantine.failed_keys) {
      // The shard may not have ingested the failed version again when a rebuild would start.
      failure.is_rebuild_attempted = true;
      newer.add_failure(failure);
    }
    newer.add_failures({.failed_ranges = newer_manifest->quarantine.failed_ranges});
  }
  CO_ASSIGN_OR_RETURN(const std::vector<storage::DamagedFile> damaged_files,
                      co_await find_damaged_files(object_store, std::move(replaced_files)));
  if (newer.is_empty() && damaged_files.empty()) co_return {};
  if (!manifest) {
    co_return make_error(ErrorCode::kCorruption,
                         "object={} is missing or damaged, and must take over quarantined keys; "
                         "restore it, or give up database_id={} with --abandon",
                         pointer.object_name, database_id);
  }
  manifest->quarantine.add_failures(newer);
  manifest->damaged_files.insert(manifest->damaged_files.end(), damaged_files.begin(),
                                 damaged_files.end());
  const Buffer content = encode_versioned(storage::kManifestFormat, *manifest);
  // No server writes in this term, because each claim takes the next one. The CRC keeps a
  // paused run of the command from replacing the manifest of another run by other content.
  pointer.object_name =
      storage::make_object_name(database_id, {record.shard_id, pointer.writer_term, 0},
                                fmt::format("{:08x}.manifest", compute_crc32c(content)));
  co_return co_await storage::store_manifest(object_store, content, /*has_quarantine=*/true,
                                             pointer);
}

}  // namespace

Task<Result<std::optional<Manifest>>> read_saved_manifest(ObjectStore& object_store,
                                                          DatabaseId database_id,
                                                          std::string name) {
  CO_ASSIGN_OR_RETURN(std::optional<Manifest> manifest, co_await read_manifest(object_store, name));
  if (manifest) co_return manifest;
  CO_ASSIGN_OR_RETURN(const DatabaseBackup backup,
                      co_await load_database_backup(object_store, database_id));
  for (const DatabaseBackup::Shard& shard : backup.shards) {
    if (shard.pointer.object_name != name) continue;
    CO_ASSIGN_OR_RETURN(manifest, storage::decode_manifest(shard.manifest));
    break;
  }
  co_return manifest;
}

Task<Status> recover_quarantine(ObjectStore& object_store, const DatabaseBackup& backup,
                                DatabasePlan& plan) {
  if (plan.pointers.empty()) co_return {};
  const ShardMap& map = plan.record.map;
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects,
                      co_await object_store.list(storage::make_object_prefix(plan.record.id)));
  for (PointerRecord& record : plan.pointers) {
    const DatabaseBackup::Shard* origin = backup.find_origin(map, record.shard_id);
    std::vector<std::string> newer_names;
    for (const ObjectInfo& object : objects) {
      if (object.name.find(".manifest") == std::string::npos) continue;  // Or its duplicate.
      if (is_written_after(object.name, origin, map, record.shard_id) &&
          get_write_order(object.name) > get_write_order(record.pointer.object_name)) {
        newer_names.push_back(object.name);
      }
    }
    CO_RETURN_IF_ERROR(
        co_await extend_quarantine(object_store, plan.record.id, std::move(newer_names), record));
  }
  co_return {};
}

}  // namespace pagestore::recovery
