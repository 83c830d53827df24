#include "recovery/metadata_recovery.h"

#include <algorithm>
#include <set>

#include "base/log.h"
#include "base/parse_number.h"
#include "metadata/store_identity.h"
#include "recovery/inventory.h"
#include "recovery/quarantine_recovery.h"
#include "runtime/concurrency.h"
#include "runtime/synchronization.h"

namespace pagestore::recovery {
namespace {

constexpr const char* kRootPrefix = "pagestore/";
constexpr size_t kMaxTransactionWriteCount = 120;
constexpr size_t kMaxTransactionBytes = 512 * kKiB;
constexpr size_t kConcurrentLoadCount = 32;

using Writes = std::vector<Transaction::Write>;

// Applies writes in order, in as many transactions as etcd's limits need. Each has conditions.
Task<Status> commit_writes(MetadataStore& store, Writes writes,
                           std::vector<Transaction::Condition> conditions = {}) {
  for (size_t index = 0; index < writes.size();) {
    Transaction transaction{conditions};
    for (size_t byte_count = 0; index < writes.size() && byte_count < kMaxTransactionBytes &&
                                transaction.writes.size() < kMaxTransactionWriteCount;
         ++index) {
      byte_count += writes[index].value.value_or("").size();
      transaction.writes.push_back(std::move(writes[index]));
    }
    CO_RETURN_IF_ERROR(co_await store.commit(std::move(transaction)));
  }
  co_return {};
}

Task<Status> erase_keys(MetadataStore& store, std::string prefix,
                        std::vector<Transaction::Condition> conditions = {}) {
  CO_ASSIGN_OR_RETURN(Snapshot snapshot, co_await store.list(std::move(prefix)));
  Writes deletions;
  for (KeyValue& entry : snapshot.entries) deletions.push_back({std::move(entry.key)});
  co_return co_await commit_writes(store, std::move(deletions), std::move(conditions));
}

Task<Result<ClusterBackup>> load_required_backup(ObjectStore& object_store) {
  Result<ClusterBackup> backup = co_await load_cluster_backup(object_store);
  if (backup || backup.error().code != ErrorCode::kNotFound) co_return backup;
  co_return make_error(ErrorCode::kNotFound, "{}; check --object-store", backup.error().message);
}

// Returns true if an unfinished recovery can be continued.
Task<Result<bool>> check_target(MetadataStore& store, const ClusterBackup& backup,
                                const RecoveryOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto cluster, co_await load_record<ClusterRecord>(store, kClusterKey));
  if (cluster.revision != 0 && cluster.record.uuid != backup.cluster_uuid) {
    CO_ASSIGN_OR_RETURN(const Snapshot databases, co_await store.list(kDatabasePrefix));
    if (databases.entries.empty()) co_return false;
    co_return make_error(ErrorCode::kConflict,
                         "etcd has database_count={} of cluster_uuid={}, but the object store "
                         "belongs to cluster_uuid={}; check --etcd and --object-store",
                         databases.entries.size(), cluster.record.uuid, backup.cluster_uuid);
  }
  const auto position = co_await check_history(store, backup.position, "the object store");
  if (!position && position.error().code == ErrorCode::kFenced) co_return false;
  CO_RETURN_IF_ERROR(position);
  CO_ASSIGN_OR_RETURN(const auto marker, co_await store.get(kRecoveryKey));
  if (marker || options.replaces_current_etcd) co_return marker.has_value();
  co_return make_error(ErrorCode::kConflict,
                       "etcd is at term={} transaction_count={}, and has every change that the "
                       "backup has; if nodes refuse it nevertheless, add --force",
                       position->term, position->transaction_count);
}

// Keeps no manifest in memory, and skips a damaged backup.
Task<Status> add_backup(ObjectStore& object_store, DatabaseId database_id,
                        ClusterInventory& inventory) {
  Result<DatabaseBackup> backup = co_await load_database_backup(object_store, database_id);
  if (!backup) {
    if (backup.error().code != ErrorCode::kCorruption) co_return Failure(backup.error());
    log_warning("backup_damaged", {{"database_id", database_id}, {"error", backup.error()}});
    co_return {};
  }
  for (DatabaseBackup::Shard& shard : backup->shards) shard.manifest = {};
  inventory.databases[database_id].backup = std::move(*backup);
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

Task<Status> add_backups(Runtime& runtime, ObjectStore& object_store, ClusterInventory& inventory) {
  CO_ASSIGN_OR_RETURN(const std::set<DatabaseId> ids, co_await list_backed_up_ids(object_store));
  const std::vector<DatabaseId> database_ids(ids.begin(), ids.end());
  co_return co_await run_concurrently(runtime, ids.size(), kConcurrentLoadCount, [&](size_t index) {
    return add_backup(object_store, database_ids[index], inventory);
  });
}

// A name is given again only after a deletion, which the older database's backup then lacks.
void delete_superseded_databases(std::vector<DatabasePlan>& plans) {
  std::set<std::string> names;
  for (auto plan = plans.rbegin(); plan != plans.rend(); ++plan) {
    plan->record.is_deleted |= !names.insert(plan->record.name).second;
  }
}

Result<std::vector<DatabasePlan>> plan_databases(ClusterInventory& inventory,
                                                 uint64_t generation_base,
                                                 const RecoveryOptions& options) {
  std::vector<DatabasePlan> plans;
  for (const auto& [id, sources] : inventory.databases) {
    if (std::ranges::count(options.abandoned_database_ids, static_cast<uint64_t>(id)) != 0)
      continue;
    auto plan = plan_database(id, sources, generation_base, inventory.servers);
    if (!plan) {
      return make_error(plan.error().code,
                        "cannot recover database_id={}: {}; restore the objects under {}, or give "
                        "the database up with --abandon",
                        id, plan.error().message, make_database_backup_prefix(id));
    }
    if (*plan) plans.push_back(std::move(**plan));
  }
  delete_superseded_databases(plans);
  return plans;
}

// Replaces the leases that the backup can lack. It has its own holder, so that the release of
// another lease of the retention LSN does not end it.
void renew_short_leases(DatabaseRecord& database, uint64_t now_ms) {
  constexpr const char* kHolder = "recovery";
  std::erase_if(database.leases, [](const LeaseRecord& lease) { return lease.holder == kHolder; });
  database.leases.push_back(
      {database.retention.lsn, kHolder, now_ms + 1000 * kMaxUnsavedLeaseSeconds});
}

Writes make_writes(const ServerTable& servers, const std::vector<DatabasePlan>& plans) {
  Writes writes;
  for (const auto& [name, server] : servers) {
    writes.push_back({make_server_key(name), encode_record(server)});
  }
  for (const auto& [record, pointers, warning] : plans) {
    writes.push_back({make_database_key(record.id), encode_record(record)});
    for (const PointerRecord& pointer : pointers) {
      writes.push_back({make_pointer_key(record.id, pointer.shard_id), encode_record(pointer)});
    }
  }
  return writes;
}

RecoveryReport make_report(uint64_t generation_base, const ClusterInventory& inventory,
                           const std::vector<DatabasePlan>& plans) {
  RecoveryReport report{generation_base / kGenerationSpan};
  for (const auto& [record, pointers, warning] : plans) {
    if (record.is_deleted) continue;
    report.databases.push_back({record.id, record.name, record.shards.size(),
                                inventory.databases.at(record.id).copies.size(), warning});
  }
  return report;
}

}  // namespace

Task<Status> begin_recovery(Runtime& runtime, MetadataStore& store, ObjectStore& object_store,
                            RecoveryOptions options) {
  CO_ASSIGN_OR_RETURN(ClusterBackup backup, co_await load_required_backup(object_store));
  CO_ASSIGN_OR_RETURN(const bool is_running, co_await check_target(store, backup, options));
  if (is_running) co_return {};
  const std::string previous_name = make_cluster_backup_name(backup.position);
  const uint64_t base = get_generation_base(backup.position.term) + kGenerationSpan;
  const TermRecord term{
      .term = base, .last_database_id = base, .term_id = runtime.get_random() | 1};
  // The generation is used up before any node can see it. No former controller deletes after this.
  backup.position = get_history_position(term);
  CO_RETURN_IF_ERROR(co_await replace_backup(
      object_store, ClusterBackup::kFormat, make_cluster_backup_name(backup.position),
      encode_versioned(ClusterBackup::kFormat, backup), {{previous_name}}));
  CO_ASSIGN_OR_RETURN(const StoreIdentityRecord store_identity,
                      co_await write_store_identity(runtime, object_store, backup.cluster_uuid));
  // Running nodes stop, and no former node registers, from here until the last transaction.
  CO_RETURN_IF_ERROR(co_await store.commit({.writes = {{kTermKey}, {kClusterKey}}}));
  CO_RETURN_IF_ERROR(co_await erase_keys(store, kRootPrefix));
  CO_RETURN_IF_ERROR(co_await store.commit(
      {.writes = {{kClusterKey, encode_record(ClusterRecord{backup.cluster_uuid})},
                  {kStoreIdentityKey, encode_record(store_identity)},
                  {kTermKey, encode_record(term)},
                  {kRecoveryKey, "running"}}}));
  co_return {};
}

Task<Result<RecoveryReport>> finish_recovery(Runtime& runtime, MetadataStore& store,
                                             ObjectStore& object_store, RecoveryOptions options) {
  CO_ASSIGN_OR_RETURN(const ClusterBackup backup, co_await load_required_backup(object_store));
  CO_ASSIGN_OR_RETURN(ClusterInventory inventory,
                      co_await collect_inventory(runtime, store, backup.servers, options));
  CO_RETURN_IF_ERROR(co_await add_backups(runtime, object_store, inventory));
  const uint64_t base = get_generation_base(backup.position.term);
  CO_ASSIGN_OR_RETURN(auto plans, plan_databases(inventory, base, options));
  for (DatabasePlan& plan : plans) renew_short_leases(plan.record, runtime.get_unix_time_ms());
  const DatabaseBackup empty_backup;
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(runtime, plans.size(), kConcurrentLoadCount, [&](size_t index) {
        const auto& saved = inventory.databases.at(plans[index].record.id).backup;
        return recover_quarantine(object_store, saved ? *saved : empty_backup, plans[index]);
      }));

  // Rewriting the marker fences an earlier run of the command.
  CO_ASSIGN_OR_RETURN(const auto marker, co_await store.get(kRecoveryKey));
  if (!marker) co_return make_error(ErrorCode::kConflict, "another run has finished the recovery");
  CO_ASSIGN_OR_RETURN(
      const uint64_t revision,
      co_await store.commit({{{kRecoveryKey, marker->revision}}, {{kRecoveryKey, "writing"}}}));
  const std::vector<Transaction::Condition> is_current_run{{kRecoveryKey, revision}};
  CO_RETURN_IF_ERROR(co_await erase_keys(store, kRoutingPrefix, is_current_run));
  CO_RETURN_IF_ERROR(co_await erase_keys(store, kPointerPrefix, is_current_run));
  Writes writes = make_writes(inventory.servers, plans);
  writes.push_back({kRecoveryKey});
  CO_RETURN_IF_ERROR(co_await commit_writes(store, std::move(writes), is_current_run));
  if (const Status status = co_await erase_keys(store, kInventoryPrefix); !status) {
    log_warning("inventory_removal_failed", {{"error", status.error()}});
  }
  co_return make_report(base, inventory, plans);
}

}  // namespace pagestore::recovery
