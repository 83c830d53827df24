#include "recovery/backup_sources.h"

#include <algorithm>
#include <set>

#include "base/log.h"
#include "base/parse_number.h"
#include "integrity/finding_log.h"
#include "metadata/generation_objects.h"
#include "metadata/record_copy.h"
#include "metadata/replaced_name.h"
#include "metadata/store_identity.h"
#include "runtime/concurrency.h"

namespace pagestore::recovery {
namespace {

constexpr size_t kConcurrentLoadCount = 32;

Task<Status> add_backup(ObjectStore& object_store, DatabaseId database_id,
                        DatabaseSources& sources) {
  Result<DatabaseBackup> backup = co_await load_database_backup(object_store, database_id);
  if (!backup && !is_damage(backup.error())) co_return Failure(backup.error());
  sources.record_copy =
      co_await load_newer_record_copy(object_store, database_id, backup.has_value());
  if (!sources.record_copy && sources.record_copy.error().code != ErrorCode::kCorruption) {
    co_return Failure(sources.record_copy.error());
  }
  if (backup) {
    for (DatabaseBackup::Shard& shard : backup->shards) shard.manifest = {};
    sources.backup = std::move(*backup);
    co_return {};
  }
  log_warning("backup_damaged", {{"database_id", database_id}, {"error", backup.error()}});
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await object_store.list(fmt::format("databases/{}/shards/", database_id)));
  sources.has_objects |= backup.error().code == ErrorCode::kCorruption || !objects.empty() ||
                         !sources.record_copy || sources.record_copy->has_value();
  co_return {};
}

Task<Result<std::set<DatabaseId>>> list_backed_up_ids(ObjectStore& object_store) {
  CO_ASSIGN_OR_RETURN(const auto objects, co_await object_store.list(kDatabaseBackupPrefix));
  std::set<DatabaseId> ids;
  for (const ObjectInfo& object : objects) {
    const std::string_view path =
        std::string_view(object.name).substr(std::string_view(kDatabaseBackupPrefix).size());
    if (const auto number = parse_number<uint64_t>(path.substr(0, path.find('/')))) {
      ids.insert(DatabaseId{*number});
    }
  }
  co_return ids;
}

Result<std::string> find_cluster_uuid(const std::vector<ObjectInfo>& identities) {
  std::set<std::string> uuids;
  for (const ObjectInfo& object : identities) {
    const std::string name = object.name.substr(object.name.rfind('/') + 1);
    uuids.insert(name.substr(0, name.rfind('-')));
  }
  if (uuids.size() == 1) return *uuids.begin();
  return make_error(ErrorCode::kNotFound, "{} names cluster_count={}", kIdentityPrefix,
                    uuids.size());
}

// Adds the members of the logs to backup, with incarnation 0. Also raises its generation to that of
// the logs, because a recovery by release 0.1.0 has written no identity object.
Task<Status> derive_from_databases(Runtime& runtime, ObjectStore& object_store,
                                   ClusterBackup& backup) {
  ClusterInventory inventory;
  CO_RETURN_IF_ERROR(co_await add_backups(runtime, object_store, inventory));
  for (const auto& [database_id, sources] : inventory.databases) {
    if (!sources.backup) continue;
    CO_ASSIGN_OR_RETURN(const DatabaseRecord database, sources.backup->decode_database());
    if (const uint64_t base = get_generation_base(database.log.epoch);
        base > backup.position.term) {
      backup.position = {.term = base};
    }
    for (const LogMemberRecord& member : database.log.members) {
      if (!database.is_deleted)
        add_server_if_unknown(inventory.servers, member, NodeRole::kLogServer);
    }
  }
  for (const auto& [name, server] : inventory.servers) backup.servers.push_back({server.node});
  co_return {};
}

}  // namespace

Task<Result<ClusterBackupSource>> load_or_rebuild_cluster_backup(Runtime& runtime,
                                                                 ObjectStore& object_store) {
  const Result<ClusterBackup> stored = co_await load_cluster_backup(object_store);
  if (stored) co_return ClusterBackupSource{*stored};
  if (!is_damage(stored.error())) co_return Failure(stored.error());
  CO_ASSIGN_OR_RETURN(const auto identities, co_await object_store.list(kIdentityPrefix));
  const Result<std::string> uuid = find_cluster_uuid(identities);
  if (!uuid) {
    co_return wrap_error(stored.error(), "{}, and {}; check --object-store", stored.error().message,
                         uuid.error().message);
  }
  // Each recovery after release 0.1.0 has written one more identity object.
  CO_ASSIGN_OR_RETURN(const uint64_t generation, co_await load_last_generation(object_store));
  ClusterBackup backup{*uuid,
                       {.term = std::max(identities.size() - 1, generation) * kGenerationSpan}};
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await list_backups(object_store, kClusterBackupPrefix));
  if (!objects.empty()) {
    CO_ASSIGN_OR_RETURN(backup.position, parse_cluster_backup_name(objects.back().name));
  }
  CO_RETURN_IF_ERROR(co_await derive_from_databases(runtime, object_store, backup));
  co_return ClusterBackupSource{std::move(backup), stored.error()};
}

Task<Status> advance_backup_generation(Runtime& runtime, ObjectStore& object_store,
                                       TermRecord term) {
  CO_ASSIGN_OR_RETURN(auto previous, co_await list_backups(object_store, kClusterBackupPrefix));
  CO_ASSIGN_OR_RETURN(ClusterBackupSource source,
                      co_await load_or_rebuild_cluster_backup(runtime, object_store));
  if (source.damage) {
    log_warning("cluster_backup_rebuilt",
                {{"error", *source.damage}, {"lost", "the draining and lost flags of servers"}});
  } else if (source.backup.position.term >= term.term) {
    co_return {};
  }
  source.backup.position = get_history_position(term);
  co_return co_await store_cluster_backup(object_store, std::move(source.backup),
                                          std::move(previous));
}

bool is_rebuilt(const ClusterBackup& backup) {
  return std::ranges::all_of(
      backup.servers, [](const ServerRecord& server) { return server.node.incarnation == 0; });
}

Task<Status> add_backups(Runtime& runtime, ObjectStore& object_store, ClusterInventory& inventory) {
  CO_ASSIGN_OR_RETURN(std::set<DatabaseId> ids, co_await list_backed_up_ids(object_store));
  for (const auto& [database_id, sources] : inventory.databases) ids.insert(database_id);
  const std::vector<DatabaseId> database_ids(ids.begin(), ids.end());
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(runtime, ids.size(), kConcurrentLoadCount, [&](size_t index) {
        return add_backup(object_store, database_ids[index],
                          inventory.databases[database_ids[index]]);
      }));
  // The deletion of these has finished since the listing.
  std::erase_if(inventory.databases, [](const auto& entry) {
    return !entry.second.backup && !entry.second.has_objects && entry.second.copies.empty();
  });
  co_return {};
}

std::string make_fallback_name(DatabaseId database_id) {
  return fmt::format("recovered-{}", database_id);
}

Task<Status> store_recovered_backup(ObjectStore& object_store, const DatabaseRecord& recovered,
                                    bool has_backup) {
  CO_ASSIGN_OR_RETURN(auto previous, co_await list_backups(
                                         object_store, make_database_backup_prefix(recovered.id)));
  Result<DatabaseBackup> stored = co_await load_database_backup(object_store, recovered.id);
  if (!stored && (has_backup || !is_damage(stored.error()))) co_return Failure(stored.error());
  DatabaseRecord database = recovered;
  if (stored) {
    CO_ASSIGN_OR_RETURN(database, stored->decode_database());
    if (database.is_deleted || !has_backup) {
      co_return make_error(ErrorCode::kUnavailable,
                           "a former controller has stored {} of database_id={} during the "
                           "recovery; run the command again",
                           database.is_deleted ? "the deletion" : "a backup", recovered.id);
    }
    database.log.epoch = recovered.log.epoch;  // For derive_from_databases.
    // With the raised epoch, the former name would compete with its holder in the next run.
    if (is_replaced_name(recovered.name, recovered.id) ||
        recovered.name.starts_with(make_fallback_name(recovered.id))) {
      database.name = recovered.name;
    }
    database.leases = recovered.leases;
    database.retention.window_seconds = recovered.retention.window_seconds;
  }
  DatabaseBackup backup = std::move(stored).value_or(DatabaseBackup{});
  backup.encoded_record = encode_record(database);
  const Status status = co_await replace_backup(
      object_store, DatabaseBackup::kFormat,
      make_database_backup_name(recovered.id, {get_generation_base(recovered.log.epoch)}),
      encode_versioned(DatabaseBackup::kFormat, backup), std::move(previous));
  if (status || !is_store_full(status.error())) co_return status;
  co_return wrap_error(status.error(),
                       "cannot store the backup of database_id={}: {}; add space to the object "
                       "store, and run the command again",
                       recovered.id, status.error().message);
}

Task<Status> store_successor_backup(ObjectStore& object_store, const DatabasePlan& plan) {
  DatabaseRecord database = plan.record;
  database.log.is_created = true;  // As in every backup.
  DatabaseBackup backup{encode_record(database)};
  for (const auto& [shard_id, pointer] : plan.pointers) {
    CO_ASSIGN_OR_RETURN(Buffer manifest, co_await object_store.get(pointer.object_name));
    backup.shards.push_back({shard_id, pointer, std::move(manifest)});
  }
  co_return co_await object_store.put(make_database_backup_name(database.id, {database.log.epoch}),
                                      encode_versioned(DatabaseBackup::kFormat, backup));
}

}  // namespace pagestore::recovery
