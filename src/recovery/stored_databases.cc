#include "recovery/stored_databases.h"

#include "integrity/finding_log.h"
#include "recovery/archive_copy.h"
#include "recovery/backup_sources.h"
#include "runtime/concurrency.h"

namespace pagestore::recovery {
namespace {

constexpr const char* kDatabaseObjectPrefix = "databases/";
constexpr size_t kConcurrentLoadCount = 32;

std::string make_finished_marker_name(DatabaseId database_id) {
  return fmt::format("{}{}/finished", kDatabaseObjectPrefix, database_id);
}

Task<Status> load_initial_map(Runtime& runtime, ObjectStore& object_store, DatabaseId database_id,
                              DatabaseSources& sources) {
  ArchiveCopier copier(runtime, object_store, database_id);
  Result<ShardMap> map = co_await copier.read_initial_map();
  if (!map && !is_damage(map.error())) co_return Failure(map.error());
  if (map) sources.archived_map = std::move(*map);
  co_return {};
}

// Keeps a database without a backup and without a log only if --adopt names it, and its archive can
// be replayed. It then gets a backup in the new generation, which hides any that is restored later.
Task<Status> select_replayable_databases(Runtime& runtime, ObjectStore& object_store,
                                         const RecoveryOptions& options,
                                         ClusterInventory& inventory) {
  std::vector<DatabaseId> ids;
  for (const auto& [id, sources] : inventory.databases) {
    if (!sources.backup && sources.copies.empty() && options.adopted_names.contains(id))
      ids.push_back(id);
  }
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(runtime, ids.size(), kConcurrentLoadCount, [&](size_t index) {
        return load_initial_map(runtime, object_store, ids[index],
                                inventory.databases.at(ids[index]));
      }));
  std::erase_if(inventory.databases, [](const auto& entry) {
    return !entry.second.backup && entry.second.copies.empty() && !entry.second.archived_map;
  });
  co_return {};
}

}  // namespace

Task<Status> add_stored_databases(Runtime& runtime, ObjectStore& object_store,
                                  const RecoveryOptions& options, ClusterInventory& inventory) {
  CO_ASSIGN_OR_RETURN(const auto objects, co_await object_store.list(kDatabaseObjectPrefix));
  for (const ObjectInfo& object : objects) {
    const DatabaseId id = storage::parse_database_id(object.name);
    if (id == DatabaseId::kNone) continue;
    inventory.stored_ids.insert(id);
    if (object.name == make_copy_marker_name(id) &&
        !std::ranges::binary_search(objects, make_finished_marker_name(id), {},
                                    &ObjectInfo::name)) {
      inventory.marked_copy_ids.insert(id);
    }
  }
  for (const DatabaseId id : inventory.marked_copy_ids) inventory.stored_ids.erase(id);
  if (options.uses_archives) {
    for (const DatabaseId id : inventory.stored_ids) inventory.databases[id].has_objects = true;
  }
  CO_RETURN_IF_ERROR(co_await add_backups(runtime, object_store, inventory));
  for (const auto& [id, sources] : inventory.databases) {
    if (sources.backup || sources.has_objects) inventory.stored_ids.insert(id);
  }
  if (!options.uses_archives) co_return {};
  co_return co_await select_replayable_databases(runtime, object_store, options, inventory);
}

std::string make_copy_marker_name(DatabaseId database_id) {
  return fmt::format("{}{}/unfinished", kDatabaseObjectPrefix, database_id);
}

Task<Status> finish_copy(ObjectStore& object_store, DatabaseId database_id) {
  CO_RETURN_IF_ERROR(co_await object_store.put(make_finished_marker_name(database_id), Buffer()));
  co_return co_await object_store.remove(make_copy_marker_name(database_id));
}

Task<Status> remove_unfinished_copy(ObjectStore& object_store, DatabaseId database_id) {
  const std::string prefix = fmt::format("{}{}/", kDatabaseObjectPrefix, database_id);
  const std::string marker_name = make_copy_marker_name(database_id);
  CO_RETURN_IF_ERROR(co_await object_store.remove_partial_uploads(prefix));
  CO_ASSIGN_OR_RETURN(const auto objects, co_await object_store.list(prefix));
  for (const ObjectInfo& object : objects) {
    if (object.name != marker_name) CO_RETURN_IF_ERROR(co_await object_store.remove(object.name));
  }
  co_return co_await object_store.remove(marker_name);
}

}  // namespace pagestore::recovery
