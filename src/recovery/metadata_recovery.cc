#include "recovery/metadata_recovery.h"

#include <algorithm>
#include <set>

#include "base/log.h"
#include "integrity/finding_log.h"
#include "metadata/lost_disks.h"
#include "metadata/record_copy.h"
#include "metadata/recovery_lease.h"
#include "metadata/store_identity.h"
#include "metadata/store_marker.h"
#include "recovery/backup_sources.h"
#include "recovery/backup_validation.h"
#include "recovery/pointer_recovery.h"
#include "recovery/quarantine_recovery.h"
#include "runtime/concurrency.h"
#include "runtime/retry.h"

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

// The relation of an object store to the one that etcd records. The nodes accept only kCurrent.
// kOlder may be an older copy of the whole store, or the current store after a loss under metadata/
// or after damage to etcd's records of it.
enum class StoreRelation : uint8_t { kOlder, kCurrent };

// object_store has this cluster's UUID. A copy from before a recovery lacks etcd's identity object.
Task<Result<StoreRelation>> classify_store(MetadataStore& store, ObjectStore& object_store) {
  const auto identity = co_await load_record<StoreIdentityRecord>(store, kStoreIdentityKey);
  if (!identity && is_transient(identity.error().code)) co_return Failure(identity.error());
  const auto name = co_await load_record<BackupNameRecord>(store, kBackupNameKey);
  if (!name && is_transient(name.error().code)) co_return Failure(name.error());
  if (!identity || !name || identity->revision == 0) co_return StoreRelation::kOlder;
  const Result<RequiredMarkers> markers = co_await load_required_markers(store);
  if (!markers && is_transient(markers.error().code)) co_return Failure(markers.error());
  if (!markers) co_return StoreRelation::kOlder;
  const std::string& identity_name = identity->record.object_name;
  Status status = co_await check_store_identity(object_store, identity_name);
  if (status) status = co_await check_required_markers(object_store, identity_name, *markers);
  if (!status && (status.error().code == ErrorCode::kInvalidArgument ||
                  status.error().code == ErrorCode::kFenced)) {
    co_return StoreRelation::kOlder;
  }
  CO_RETURN_IF_ERROR(status);
  CO_ASSIGN_OR_RETURN(const auto backups,
                      co_await list_backups(object_store, kClusterBackupPrefix));
  const bool is_current = backups.empty() || name->record.object_name <= backups.back().name;
  co_return is_current ? StoreRelation::kCurrent : StoreRelation::kOlder;
}

// Returns false for a copy of the store that predates the database.
Task<Result<bool>> has_database_objects(ObjectStore& object_store, DatabaseId database_id) {
  CO_ASSIGN_OR_RETURN(
      const auto backups,
      co_await list_backups(object_store, make_database_backup_prefix(database_id)));
  if (!backups.empty()) co_return true;
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await object_store.list(fmt::format("databases/{}/", database_id)));
  co_return !objects.empty();
}

// An etcd that is current has the only usable metadata of a database whose backup is unusable.
Task<Status> check_etcd_is_redundant(MetadataStore& store, ObjectStore& object_store,
                                     const RecoveryOptions& options) {
  CO_ASSIGN_OR_RETURN(const StoreRelation relation, co_await classify_store(store, object_store));
  CO_ASSIGN_OR_RETURN(const Snapshot databases, co_await store.list(kDatabasePrefix));
  for (const KeyValue& entry : databases.entries) {
    const auto database = decode_record<DatabaseRecord>(entry);
    if (!database || database->record.is_deleted || !database->record.log.is_created) continue;
    const DatabaseId id = database->record.id;
    if (std::ranges::count(options.abandoned_database_ids, static_cast<uint64_t>(id)) != 0)
      continue;
    if (relation == StoreRelation::kOlder) {
      CO_ASSIGN_OR_RETURN(const bool is_stored, co_await has_database_objects(object_store, id));
      if (!is_stored) continue;
    }
    const Status status = co_await check_backup_is_usable(store, object_store, database->record);
    if (status) continue;
    if (!is_damage(status.error())) co_return status;
    log_warning("backup_damaged", {{"database_id", id}, {"error", status.error()}});
    co_return make_error(
        ErrorCode::kConflict,
        "etcd is left unchanged, because it has database_id={}, whose backup is "
        "missing, damaged or outdated; restart the controllers and run `pagestore "
        "scrub` to repair it, recover into an empty etcd if nodes refuse this one, or give the "
        "database up with --abandon",
        id);
  }
  co_return {};
}

// Returns true if an unfinished recovery can be continued.
Task<Result<bool>> check_target(MetadataStore& store, ObjectStore& object_store,
                                const ClusterBackup& backup, const RecoveryOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto cluster, co_await load_record<ClusterRecord>(store, kClusterKey));
  if (cluster.revision != 0 && cluster.record.uuid != backup.cluster_uuid) {
    CO_ASSIGN_OR_RETURN(const Snapshot databases, co_await store.list(kDatabasePrefix));
    if (databases.entries.empty()) co_return false;
    co_return make_error(ErrorCode::kConflict,
                         "etcd has database_count={} of cluster_uuid={}, but the object store "
                         "belongs to cluster_uuid={}; check --etcd and --object-store",
                         databases.entries.size(), cluster.record.uuid, backup.cluster_uuid);
  }
  CO_ASSIGN_OR_RETURN(const auto marker, co_await store.get(kRecoveryKey));
  CO_ASSIGN_OR_RETURN(const auto term, co_await load_record<TermRecord>(store, kTermKey));
  // No node has joined that recovery yet.
  if (marker && get_generation_base(term.record.term) > backup.position.term) co_return true;
  const auto position = co_await check_history(store, backup.position, "the object store");
  if (!position && position.error().code == ErrorCode::kFenced) co_return false;
  CO_RETURN_IF_ERROR(position);
  if (marker) co_return true;
  if (options.replaces_current_etcd) {
    CO_RETURN_IF_ERROR(co_await check_etcd_is_redundant(store, object_store, options));
    co_return false;
  }
  co_return make_error(ErrorCode::kConflict,
                       "etcd is at term={} transaction_count={}, and has every change that the "
                       "backup has; if nodes refuse it nevertheless, add --force",
                       position->term, position->transaction_count);
}

// Returns false if the unfinished recovery began with another object store, and must begin again.
Task<Result<bool>> check_recovery_store(MetadataStore& store, ObjectStore& object_store,
                                        const RecoveryOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto identity,
                      co_await load_record<StoreIdentityRecord>(store, kStoreIdentityKey));
  if (identity.revision == 0) co_return true;
  const Status status = co_await check_store_identity(object_store, identity.record.object_name);
  if (status) co_return true;
  if (status.error().code != ErrorCode::kInvalidArgument) co_return Failure(status.error());
  CO_ASSIGN_OR_RETURN(const Snapshot nodes, co_await store.list(kNodePrefix));
  if (nodes.entries.empty() || options.replaces_current_etcd) co_return false;
  co_return make_error(ErrorCode::kConflict,
                       "node_count={} have joined a recovery from another object store; check "
                       "--object-store, or add --force to begin again with this one",
                       nodes.entries.size());
}

// A disk that registers during a recovery finds no server record that names its lost predecessor.
Writes mark_replaced_disks(const ClusterBackup& backup, const ServerTable& servers) {
  Writes writes;
  for (const ServerRecord& saved : backup.servers) {
    if (saved.is_lost && servers.at(saved.node.name).node.disk_uuid != saved.node.disk_uuid &&
        !saved.node.disk_uuid.empty()) {
      writes.push_back({kLostDiskPrefix + saved.node.disk_uuid, saved.node.name});
    }
  }
  return writes;
}

// Of databases with one name, the newest keeps it. The others were probably deleted or abandoned,
// but only a backup proves a deletion.
void assign_unique_names(std::vector<DatabasePlan>& plans) {
  std::set<std::string> names;
  for (auto plan = plans.rbegin(); plan != plans.rend(); ++plan) {
    std::string& name = plan->record.name;
    if (plan->record.is_deleted || name.empty() || names.insert(name).second) continue;
    plan->warning += fmt::format("{}a newer database has its name {:?}",
                                 plan->warning.empty() ? "" : "; ", std::exchange(name, ""));
  }
  for (auto& [record, pointers, warning] : plans) {
    for (int number = 1; record.name.empty(); ++number) {
      std::string name = fmt::format("recovered-{}", record.id);
      if (number > 1) name += fmt::format("-{}", number);
      if (names.insert(name).second) record.name = name;
    }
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
    if (!plan && plan.error().code == ErrorCode::kUnsupportedFormat) {
      return wrap_error(plan.error(),
                        "a later release has stored the backup of database_id={}: {}; run the "
                        "command of that release",
                        id, plan.error().message);
    }
    if (!plan) {
      return wrap_error(plan.error(),
                        "cannot recover database_id={}: {}; restore the objects under {}, or give "
                        "the database up with --abandon",
                        id, plan.error().message, make_database_backup_prefix(id));
    }
    if (*plan) plans.push_back(std::move(**plan));
  }
  assign_unique_names(plans);
  return plans;
}

// The servers to which a log has moved would drop their copies if the recovery finished without
// them. A rebuilt backup may not even name them.
Status check_logs_are_found(const ClusterInventory& inventory, bool is_backup_rebuilt,
                            const RecoveryOptions& options) {
  for (const auto& [id, sources] : inventory.databases) {
    if (has_enough_copies(sources.copies) ||
        std::ranges::count(options.abandoned_database_ids, static_cast<uint64_t>(id)) != 0 ||
        (sources.backup &&
         sources.backup->decode_database().value_or(DatabaseRecord{}).is_deleted)) {
      continue;
    }
    if (!is_backup_rebuilt) {
      const bool is_needed = sources.backup || sources.has_objects;
      if (!is_needed || has_known_members(sources.copies, inventory.absent_disks)) continue;
      return make_error(ErrorCode::kUnavailable,
                        "database_id={} has log_copy_count={}, so the members of its log are "
                        "unknown; start the log servers with their former data directories, or "
                        "give the database up with --abandon",
                        id, sources.copies.size());
    }
    return make_error(ErrorCode::kUnavailable,
                      "the list of log servers is lost, and database_id={} has log_copy_count={}; "
                      "start every log server, or give the database up with --abandon",
                      id, sources.copies.size());
  }
  return {};
}

Task<Result<ClusterInventory>> collect_sources(Runtime& runtime, MetadataStore& store,
                                               ObjectStore& object_store, RecoveryOptions options) {
  CO_ASSIGN_OR_RETURN(const ClusterBackup backup, co_await load_cluster_backup(object_store));
  CO_ASSIGN_OR_RETURN(const auto term, co_await load_record<TermRecord>(store, kTermKey));
  Retrier retrier(runtime, {200ms, 5s, runtime.get_time() + options.timeout});
  while (true) {
    CO_ASSIGN_OR_RETURN(ClusterInventory inventory,
                        co_await collect_inventory(runtime, store, backup.servers, options));
    // No former controller deletes after this. Normally a node has done it.
    CO_RETURN_IF_ERROR(co_await advance_backup_generation(object_store, term.record));
    CO_RETURN_IF_ERROR(co_await check_cluster_backup(store, object_store));
    CO_RETURN_IF_ERROR(
        co_await commit_writes(store, mark_replaced_disks(backup, inventory.servers)));
    CO_RETURN_IF_ERROR(co_await add_backups(runtime, object_store, inventory));
    const Status status = check_logs_are_found(inventory, is_rebuilt(backup), options);
    if (status) co_return inventory;
    log_warning("recovery_progress", {{"state", status.error().message}});
    if (!co_await retrier.wait_for_next_attempt()) co_return Failure(status.error());
  }
}

// Restores the leases and the retention window that only a lost backup had.
Task<Status> adopt_record_copy(ObjectStore& object_store, bool has_backup, DatabaseRecord& record) {
  auto loaded = co_await load_newer_record_copy(object_store, record.id, has_backup);
  if (!loaded && loaded.error().code == ErrorCode::kCorruption) {
    co_return make_error(ErrorCode::kCorruption,
                         "database_id={} has leases or a retention that are newer than its backup, "
                         "in the damaged {}; restore that object, or remove it to give them up",
                         record.id, loaded.error().message);
  }
  CO_ASSIGN_OR_RETURN(std::optional<DatabaseRecord> copy, std::move(loaded));
  if (!copy) co_return {};
  record.leases = std::move(copy->leases);
  // Without a backup to compare with, the copy can predate a change by an earlier release.
  record.retention.window_seconds =
      std::max(copy->retention.window_seconds, has_backup ? 0 : record.retention.window_seconds);
  co_return {};
}

// Adds to plan what has been stored since the backup.
Task<Status> update_from_objects(Runtime& runtime, ObjectStore& object_store,
                                 const DatabaseSources& sources, DatabasePlan& plan) {
  CO_RETURN_IF_ERROR(co_await check_backup_is_current(object_store, sources, plan));
  CO_RETURN_IF_ERROR(
      co_await adopt_record_copy(object_store, sources.backup.has_value(), plan.record));
  CO_RETURN_IF_ERROR(co_await adopt_pointer_copies(runtime, object_store, sources, plan));
  const DatabaseBackup backup = sources.backup.value_or(DatabaseBackup{});
  co_return co_await recover_quarantine(object_store, backup, plan);
}

Task<Status> move_backups(Runtime& runtime, ObjectStore& object_store,
                          const ClusterInventory& inventory, const std::vector<DatabasePlan>& plans,
                          uint64_t generation_base) {
  std::vector<const DatabaseRecord*> records;
  for (const auto& [record, pointers, warning] : plans) {
    if (!record.is_deleted && inventory.databases.at(record.id).backup) records.push_back(&record);
  }
  co_return co_await run_concurrently(
      runtime, records.size(), kConcurrentLoadCount, [&](size_t index) {
        return move_backup_to_generation(object_store, *records[index], generation_base);
      });
}

// Replaces the leases that the backup can lack. It has its own holder, so that the release of
// another lease of the retention LSN does not end it.
void renew_short_leases(DatabaseRecord& database, uint64_t now_ms) {
  std::erase_if(database.leases,
                [](const LeaseRecord& lease) { return lease.holder == kRecoveryLeaseHolder; });
  for (LeaseRecord& lease : database.leases) {
    if (lease.max_duration_seconds > kMaxUnsavedLeaseSeconds) {
      lease.expiry_unix_time_ms += kMaxUnsavedLeaseExtensionMs;
    }
  }
  database.leases.push_back({database.retention.lsn, kRecoveryLeaseHolder,
                             now_ms + 1000 * kMaxUnsavedLeaseSeconds, kEstimatedExpiryMarker});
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
  // Each recovery changes this value, so a run that was paused cannot erase the result of another.
  CO_ASSIGN_OR_RETURN(const auto identity, co_await store.get(kStoreIdentityKey));
  Transaction::Condition is_unchanged{kStoreIdentityKey};
  if (identity) is_unchanged.value = identity->value;
  CO_ASSIGN_OR_RETURN(const auto source,
                      co_await load_or_rebuild_cluster_backup(runtime, object_store));
  const auto& [backup, damage] = source;
  if (damage && damage->code == ErrorCode::kNotFound && !options.replaces_current_etcd) {
    co_return make_error(
        ErrorCode::kNotFound,
        "{}, so etcd cannot be compared with it; check --object-store, or add --force",
        damage->message);
  }
  CO_ASSIGN_OR_RETURN(bool is_running, co_await check_target(store, object_store, backup, options));
  if (is_running) {
    CO_ASSIGN_OR_RETURN(is_running, co_await check_recovery_store(store, object_store, options));
  }
  if (damage) {
    log_warning("cluster_backup_rebuilt",
                {{"error", *damage}, {"lost", "the draining and lost flags of servers"}});
    CO_RETURN_IF_ERROR(co_await store_cluster_backup(object_store, backup, {}));
  }
  if (is_running) co_return {};
  // An older copy of the store lacks the generations that the nodes have seen since.
  const auto replaced = co_await load_record<TermRecord>(store, kTermKey);
  if (!replaced && is_transient(replaced.error().code)) co_return Failure(replaced.error());
  const uint64_t last_term = std::max(backup.position.term, replaced ? replaced->record.term : 0);
  const uint64_t base = get_generation_base(last_term) + kGenerationSpan;
  const TermRecord term{
      .term = base, .last_database_id = base, .term_id = runtime.get_random() | 1};
  CO_ASSIGN_OR_RETURN(const StoreIdentityRecord store_identity,
                      co_await write_store_identity(runtime, object_store, backup.cluster_uuid));
  CO_ASSIGN_OR_RETURN(Writes lost_disks, co_await load_lost_disks(object_store));
  // Running nodes stop, and no former node registers, from here until the last transaction.
  CO_RETURN_IF_ERROR(co_await store.commit({{is_unchanged}, {{kTermKey}, {kClusterKey}}}));
  CO_RETURN_IF_ERROR(co_await erase_keys(store, kRootPrefix, {{kClusterKey, 0}}));
  CO_RETURN_IF_ERROR(co_await commit_writes(store, std::move(lost_disks), {{kClusterKey, 0}}));
  CO_RETURN_IF_ERROR(co_await store.commit(
      {.conditions = {{kClusterKey, 0}},
       .writes = {{kClusterKey, encode_record(ClusterRecord{backup.cluster_uuid})},
                  {kStoreIdentityKey, encode_record(store_identity)},
                  {kTermKey, encode_record(term)},
                  {kRecoveryKey, "running"}}}));
  co_return {};
}

Task<Result<RecoveryReport>> finish_recovery(Runtime& runtime, MetadataStore& store,
                                             ObjectStore& object_store, RecoveryOptions options) {
  CO_ASSIGN_OR_RETURN(const auto identity,
                      co_await load_record<StoreIdentityRecord>(store, kStoreIdentityKey));
  if (identity.revision != 0) object_store.require_identity(identity.record.object_name);
  CO_ASSIGN_OR_RETURN(ClusterInventory inventory,
                      co_await collect_sources(runtime, store, object_store, options));
  CO_ASSIGN_OR_RETURN(const auto term, co_await load_record<TermRecord>(store, kTermKey));
  const uint64_t base = get_generation_base(term.record.term);
  CO_ASSIGN_OR_RETURN(auto plans, plan_databases(inventory, base, options));
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(runtime, plans.size(), kConcurrentLoadCount, [&](size_t index) {
        return update_from_objects(runtime, object_store,
                                   inventory.databases.at(plans[index].record.id), plans[index]);
      }));
  CO_RETURN_IF_ERROR(co_await move_backups(runtime, object_store, inventory, plans, base));
  for (DatabasePlan& plan : plans) renew_short_leases(plan.record, runtime.get_unix_time_ms());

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
