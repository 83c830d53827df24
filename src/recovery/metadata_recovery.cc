#include "recovery/metadata_recovery.h"

#include <algorithm>

#include "base/log.h"
#include "metadata/kept_objects.h"
#include "metadata/lost_disks.h"
#include "metadata/record_copy.h"
#include "metadata/recovery_lease.h"
#include "metadata/store_identity.h"
#include "recovery/archive_recovery.h"
#include "recovery/backup_sources.h"
#include "recovery/backup_validation.h"
#include "recovery/cluster_plan.h"
#include "recovery/inherited_objects.h"
#include "recovery/pointer_recovery.h"
#include "recovery/quarantine_recovery.h"
#include "recovery/saved_warnings.h"
#include "recovery/stored_databases.h"
#include "runtime/concurrency.h"
#include "runtime/retry.h"

namespace pagestore::recovery {
namespace {

constexpr size_t kMaxTransactionWriteCount = 120;
constexpr size_t kMaxTransactionBytes = 512 * kKiB;
constexpr size_t kMaxStoredWarningBytes = 64 * kKiB;
constexpr size_t kConcurrentLoadCount = 32;
constexpr Duration kMinSecondReportTimeout = 30s;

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

struct ClusterPlan {
  ClusterInventory inventory;
  std::vector<DatabasePlan> databases;
};

// Also makes object_store require the identity object of this recovery.
Task<Result<TermRecord>> load_recovery_term(MetadataStore& store, ObjectStore& object_store) {
  CO_ASSIGN_OR_RETURN(const auto term, co_await load_record<TermRecord>(store, kTermKey));
  CO_ASSIGN_OR_RETURN(const auto identity,
                      co_await load_record<StoreIdentityRecord>(store, kStoreIdentityKey));
  CO_ASSIGN_OR_RETURN(const auto marker, co_await store.get(kRecoveryKey));
  if (!marker) co_return make_error(ErrorCode::kConflict, "another run has finished the recovery");
  object_store.require_identity(identity.record.object_name);
  co_return term.record;
}

Task<Result<ClusterInventory>> collect_sources(Runtime& runtime, MetadataStore& store,
                                               ObjectStore& object_store, RecoveryOptions options,
                                               uint64_t min_report_revision) {
  CO_ASSIGN_OR_RETURN(const ClusterBackupSource source,
                      co_await load_or_rebuild_cluster_backup(runtime, object_store));
  const ClusterBackup& backup = source.backup;
  Retrier retrier(runtime, {200ms, 5s, runtime.get_time() + options.timeout});
  while (true) {
    CO_ASSIGN_OR_RETURN(
        ClusterInventory inventory,
        co_await collect_inventory(runtime, store, backup.servers, options, min_report_revision));
    CO_RETURN_IF_ERROR(co_await check_cluster_backup(store, object_store));
    CO_RETURN_IF_ERROR(
        co_await commit_writes(store, mark_replaced_disks(backup, inventory.servers)));
    CO_RETURN_IF_ERROR(co_await add_stored_databases(runtime, object_store, options, inventory));
    const Status status = check_logs_are_found(inventory, is_rebuilt(backup), options);
    if (status) co_return inventory;
    log_warning("recovery_progress", {{"state", status.error().message}});
    if (!co_await retrier.wait_for_next_attempt()) co_return Failure(status.error());
  }
}

// Changes nothing in object_store.
Task<Result<ClusterPlan>> plan_cluster(Runtime& runtime, MetadataStore& store,
                                       ObjectStore& object_store, RecoveryOptions options,
                                       uint64_t generation_base, uint64_t min_report_revision) {
  ClusterPlan plan;
  CO_ASSIGN_OR_RETURN(plan.inventory, co_await collect_sources(runtime, store, object_store,
                                                               options, min_report_revision));
  CO_ASSIGN_OR_RETURN(plan.databases, plan_databases(plan.inventory, generation_base, options));
  const std::set<DatabaseId> replaced_ids = list_replaced_ids(plan.inventory);
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      runtime, plan.databases.size(), kConcurrentLoadCount, [&](size_t index) {
        DatabasePlan& database = plan.databases[index];
        return check_backup_is_current(
            runtime, object_store, plan.inventory.databases.at(database.record.id),
            options.uses_archives || replaced_ids.contains(database.record.id), database);
      }));
  co_return plan;
}

// Stores the backup of the new generation, and adds to plan what shards have stored since.
Task<Status> recover_objects(Runtime& runtime, ObjectStore& object_store,
                             const DatabaseSources& sources, DatabasePlan& plan) {
  if (plan.record.is_deleted) co_return {};
  if (!sources.backup) {
    CO_RETURN_IF_ERROR(co_await save_warning(object_store, plan.record.id, kNoBackupWarning));
  }
  CO_RETURN_IF_ERROR(
      co_await store_recovered_backup(object_store, plan.record, sources.backup.has_value()));
  CO_RETURN_IF_ERROR(
      co_await adopt_pointer_copies(runtime, object_store, sources, plan, /*is_dry_run=*/false));
  const DatabaseBackup backup = sources.backup.value_or(DatabaseBackup{});
  co_return co_await recover_quarantine(object_store, backup, plan);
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

// An activation has to know the version of a controller that has not started since the recovery.
Task<Status> restore_controllers(Runtime& runtime, MetadataStore& store, ObjectStore& object_store,
                                 std::vector<Transaction::Condition> conditions) {
  CO_ASSIGN_OR_RETURN(const ClusterBackupSource source,
                      co_await load_or_rebuild_cluster_backup(runtime, object_store));
  for (const NodeRecord& controller : *source.backup.controllers) {
    const std::string key = make_node_key(controller.name);
    Transaction transaction{conditions, {{key, encode_record(controller)}}};
    transaction.conditions.push_back({key, 0});
    // After a conflict, the node has registered, or the caller's next transaction fails too.
    const Result<uint64_t> revision = co_await store.commit(std::move(transaction));
    if (!revision && revision.error().code != ErrorCode::kConflict)
      co_return Failure(revision.error());
  }
  co_return {};
}

Writes make_writes(const ServerTable& servers, const std::vector<DatabasePlan>& plans) {
  Writes writes;
  for (const auto& [name, server] : servers) {
    writes.push_back({make_server_key(name), encode_record(server)});
  }
  for (const DatabasePlan& plan : plans) {
    const DatabaseRecord& record = plan.record;
    writes.push_back({make_database_key(record.id), encode_record(record)});
    for (const PointerRecord& pointer : plan.pointers) {
      writes.push_back({make_pointer_key(record.id, pointer.shard_id), encode_record(pointer)});
    }
  }
  return writes;
}

RecoveryReport make_report(uint64_t generation_base, const ClusterInventory& inventory,
                           const std::vector<DatabasePlan>& plans, const RecoveryOptions& options) {
  RecoveryReport report{.generation = generation_base / kGenerationSpan,
                        .omitted_databases = list_omitted_databases(inventory, plans, options)};
  const auto is_complete = [](const LogCopy& copy) { return !*copy.log.is_incomplete; };
  for (const DatabasePlan& plan : plans) {
    const DatabaseRecord& record = plan.record;
    if (record.is_deleted) continue;
    const size_t copy_count =
        plan.archive_outcome.lsn
            ? kLogMemberCount
            : std::ranges::count_if(inventory.databases.at(record.id).copies, is_complete);
    report.databases.push_back({record.id, record.name, record.shards.size(), copy_count,
                                plan.warning, plan.archive_outcome});
  }
  return report;
}

// Returns one line for each database with a warning, as far as kMaxStoredWarningBytes allows.
std::string format_warnings(const RecoveryReport& report) {
  std::string text;
  size_t skipped_count = 0;
  const auto append_lines = [&](const auto& databases) {
    for (const auto& database : databases) {
      if (database.warning.empty()) continue;
      if (text.size() >= kMaxStoredWarningBytes) {
        ++skipped_count;
      } else {
        text += fmt::format("\ndatabase_id={}: {}", database.database_id, database.warning);
      }
    }
  };
  append_lines(report.omitted_databases);
  append_lines(report.databases);
  if (skipped_count > 0) text += fmt::format("\nand database_count={} more", skipped_count);
  return text;
}

}  // namespace

Task<Status> validate_recovery(Runtime& runtime, MetadataStore& store, ObjectStore& object_store,
                               RecoveryOptions options) {
  CO_ASSIGN_OR_RETURN(const TermRecord term, co_await load_recovery_term(store, object_store));
  CO_RETURN_IF_ERROR(co_await plan_cluster(runtime, store, object_store, std::move(options),
                                           term.term, /*min_report_revision=*/0));
  co_return {};
}

Task<Result<RecoveryReport>> finish_recovery(Runtime& runtime, MetadataStore& store,
                                             ObjectStore& object_store, RecoveryOptions options) {
  CO_ASSIGN_OR_RETURN(const TermRecord term, co_await load_recovery_term(store, object_store));
  const uint64_t base = term.term;
  CO_RETURN_IF_ERROR(co_await advance_backup_generation(runtime, object_store, term));
  // This fences an earlier run of the command. It also requests new reports, because until now the
  // log servers could return to the former etcd, and its controller could replace the backups.
  CO_ASSIGN_OR_RETURN(const auto marker, co_await store.get(kRecoveryKey));
  if (!marker) co_return make_error(ErrorCode::kConflict, "another run has finished the recovery");
  CO_ASSIGN_OR_RETURN(const uint64_t revision,
                      co_await store.commit({{{kRecoveryKey, marker->revision},
                                              {.key = kTermKey, .value = encode_record(term)}},
                                             {{kRecoveryKey, "writing"}}}));
  options.timeout = std::max(options.timeout, kMinSecondReportTimeout);
  CO_ASSIGN_OR_RETURN(ClusterPlan cluster_plan,
                      co_await plan_cluster(runtime, store, object_store, options, base, revision));
  const ClusterInventory& inventory = cluster_plan.inventory;
  std::vector<DatabasePlan>& plans = cluster_plan.databases;
  CO_RETURN_IF_ERROR(co_await add_saved_warnings(object_store, plans));
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(runtime, plans.size(), kConcurrentLoadCount, [&](size_t index) {
        return recover_objects(runtime, object_store,
                               inventory.databases.at(plans[index].record.id), plans[index]);
      }));
  const std::vector<Transaction::Condition> is_current_run{{kRecoveryKey, revision}};
  CO_RETURN_IF_ERROR(
      co_await remove_unused_copies(runtime, object_store, inventory, term.last_database_id));
  if (options.uses_archives) {
    // Each run takes its own IDs, so that a paused one cannot write to another's databases.
    TermRecord reservation = term;
    reservation.last_database_id += plans.size();
    CO_RETURN_IF_ERROR(
        co_await store.commit({is_current_run, {{kTermKey, encode_record(reservation)}}}));
    CO_ASSIGN_OR_RETURN(const auto cluster,
                        co_await load_record<ClusterRecord>(store, kClusterKey));
    CO_RETURN_IF_ERROR(co_await add_successors(
        runtime, object_store, inventory, cluster.record.uuid, term.last_database_id + 1, plans));
    CO_RETURN_IF_ERROR(
        co_await store.commit({is_current_run, {{kTermKey, encode_record(reservation)}}}));
    CO_RETURN_IF_ERROR(co_await save_successors(runtime, object_store, plans));
  }
  const RecoveryReport report = make_report(base, inventory, plans, options);
  for (DatabasePlan& plan : plans) renew_short_leases(plan.record, runtime.get_unix_time_ms());
  CO_ASSIGN_OR_RETURN(Writes writes, co_await make_kept_object_writes(runtime, object_store,
                                                                      report.omitted_databases));

  // Only an interrupted run of this recovery has written such keys.
  CO_RETURN_IF_ERROR(co_await erase_keys(store, kRoutingPrefix, is_current_run));
  CO_RETURN_IF_ERROR(co_await erase_keys(store, kPointerPrefix, is_current_run));
  CO_RETURN_IF_ERROR(co_await erase_keys(store, kKeptObjectPrefix, is_current_run));
  CO_RETURN_IF_ERROR(co_await restore_controllers(runtime, store, object_store, is_current_run));
  std::ranges::move(make_writes(inventory.servers, plans), std::back_inserter(writes));
  const std::string warnings = format_warnings(report);
  writes.push_back({kWarningsKey, warnings.empty() ? std::nullopt : std::optional(warnings)});
  writes.push_back({kRecoveryKey});
  CO_RETURN_IF_ERROR(co_await commit_writes(store, std::move(writes), is_current_run));
  if (const Status status = co_await erase_keys(store, kInventoryPrefix); !status) {
    log_warning("inventory_removal_failed", {{"error", status.error()}});
  }
  if (const Status status = co_await remove_saved_warnings(object_store); !status) {
    log_warning("warning_removal_failed", {{"error", status.error()}});
  }
  co_return report;
}

}  // namespace pagestore::recovery
