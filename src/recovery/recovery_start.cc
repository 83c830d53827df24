// Implements begin_recovery.
#include <algorithm>

#include "base/test_hook.h"
#include "metadata/cluster_version.h"
#include "metadata/generation_objects.h"
#include "metadata/lost_disks.h"
#include "metadata/store_identity.h"
#include "recovery/backup_sources.h"

namespace pagestore::recovery {
namespace {

Failure make_refusal(ErrorCode code, std::string_view cause) {
  return make_error(code,
                    "etcd is left unchanged, because a recovery needs an empty one: {}; check "
                    "--etcd and --object-store, or keep its data and start an empty etcd, which "
                    "--force does in a local cluster",
                    cause);
}

// Succeeds if etcd, which has cluster_uuid, holds a recovery that can be continued.
Task<Status> check_unfinished_recovery(MetadataStore& store, ObjectStore& object_store,
                                       std::string cluster_uuid, const ClusterBackup& backup,
                                       uint64_t min_generation) {
  if (cluster_uuid != backup.cluster_uuid) {
    CO_ASSIGN_OR_RETURN(const Snapshot databases, co_await store.list(kDatabasePrefix));
    co_return make_refusal(
        databases.entries.empty() ? ErrorCode::kFenced : ErrorCode::kConflict,
        fmt::format("etcd has database_count={} of cluster_uuid={}, but the object store belongs "
                    "to cluster_uuid={}",
                    databases.entries.size(), cluster_uuid, backup.cluster_uuid));
  }
  CO_ASSIGN_OR_RETURN(const auto term, co_await load_record<TermRecord>(store, kTermKey));
  const std::string position = fmt::format("it is at term={} transaction_count={}",
                                           term.record.term, term.record.transaction_count);
  if (const auto backups = co_await check_cluster_backup(store, object_store); !backups) {
    if (backups.error().code != ErrorCode::kFenced) co_return Failure(backups.error());
    co_return make_refusal(ErrorCode::kFenced, position + ", which does not follow the backup");
  }
  CO_ASSIGN_OR_RETURN(const auto marker, co_await store.get(kRecoveryKey));
  if (!marker) {
    Failure refusal = make_refusal(ErrorCode::kConflict,
                                   position + ", and needs no recovery unless nodes refuse it");
    CO_ASSIGN_OR_RETURN(const auto warnings, co_await store.get(kWarningsKey));
    if (warnings)
      refusal.value().message += ". Its last recovery had these warnings:" + warnings->value;
    co_return refusal;
  }
  CO_ASSIGN_OR_RETURN(const auto identity,
                      co_await load_record<StoreIdentityRecord>(store, kStoreIdentityKey));
  const Status status = co_await check_store_identity(object_store, identity.record.object_name);
  if (!status && status.error().code == ErrorCode::kInvalidArgument) {
    co_return make_refusal(ErrorCode::kFenced, "it has a recovery from another object store");
  }
  CO_RETURN_IF_ERROR(status);
  const uint64_t generation = term.record.term / kGenerationSpan;
  CO_ASSIGN_OR_RETURN(const uint64_t last_generation, co_await load_last_generation(object_store));
  min_generation = std::max(min_generation, last_generation);
  if (generation >= min_generation) co_return {};
  co_return make_refusal(ErrorCode::kFenced,
                         fmt::format("its recovery has generation={}, below min_generation={}",
                                     generation, min_generation));
}

// Returns the number of database IDs that a generation skips. Recoveries from two copies of one
// store start the same generation, and overlays, clients, tokens and timelines know only the ID.
uint64_t choose_skip_count(uint64_t term_id) {
  // Successors are placed by remainders of their IDs, which multiples of 7! normally preserve.
  constexpr uint64_t kStepSize = 5040;
  constexpr int kRandomBitCount = 22;
  if (is_test_hook_active("force.recovery.consecutive_ids")) return 0;
  return kStepSize * (term_id >> (64 - kRandomBitCount));
}

Task<Status> start_generation(Runtime& runtime, MetadataStore& store, ObjectStore& object_store,
                              const ClusterBackup& backup, uint64_t min_generation) {
  CO_ASSIGN_OR_RETURN(const auto lost_disks, co_await load_lost_disks(object_store));
  CO_ASSIGN_OR_RETURN(const Snapshot content, co_await store.list("pagestore/"));
  for (const KeyValue& entry : content.entries) {
    // An interrupted run can have written these.
    if (std::ranges::count(lost_disks, entry.key, &Transaction::Write::key) != 0) continue;
    co_return make_refusal(ErrorCode::kFenced,
                           fmt::format("it has key={}, but lacks key={}", entry.key, kClusterKey));
  }
  CO_ASSIGN_OR_RETURN(const uint64_t last_generation, co_await load_last_generation(object_store));
  const uint64_t base = kGenerationSpan * std::max({backup.position.term / kGenerationSpan + 1,
                                                    last_generation + 1, min_generation});
  const uint64_t term_id = runtime.get_random() | 1;
  const TermRecord term{
      .term = base, .last_database_id = base + choose_skip_count(term_id), .term_id = term_id};
  CO_ASSIGN_OR_RETURN(const StoreIdentityRecord store_identity,
                      co_await write_store_identity(runtime, object_store, backup.cluster_uuid));
  // The store of an earlier release lacks the object of kMinActiveVersion.
  CO_RETURN_IF_ERROR(co_await store_version_object(object_store, get_active_version()));
  const std::vector<Transaction::Condition> is_empty{{kClusterKey, 0}};
  for (const Transaction::Write& write : lost_disks) {
    CO_RETURN_IF_ERROR(co_await store.commit({is_empty, {write}}));
  }
  CO_RETURN_IF_ERROR(co_await store.commit(
      {.conditions = is_empty,
       .writes = {{kClusterKey, encode_record(ClusterRecord{backup.cluster_uuid})},
                  {kStoreIdentityKey, encode_record(store_identity)},
                  {kVersionKey, encode_record(VersionRecord{get_active_version()})},
                  {kTermKey, encode_record(term)},
                  {kRecoveryKey, "running"}}}));
  co_return {};
}

}  // namespace

Task<Status> begin_recovery(Runtime& runtime, MetadataStore& store, ObjectStore& object_store,
                            RecoveryOptions options) {
  // Any identity object confirms the listings of this store.
  CO_ASSIGN_OR_RETURN(const auto identities, co_await object_store.list(kIdentityPrefix));
  if (!identities.empty()) object_store.require_identity(identities.front().name);
  CO_RETURN_IF_ERROR(co_await adopt_stored_version(object_store));
  CO_ASSIGN_OR_RETURN(const ClusterBackupSource source,
                      co_await load_or_rebuild_cluster_backup(runtime, object_store));
  CO_ASSIGN_OR_RETURN(const auto cluster, co_await load_record<ClusterRecord>(store, kClusterKey));
  if (cluster.revision != 0) {
    co_return co_await check_unfinished_recovery(store, object_store, cluster.record.uuid,
                                                 source.backup, options.min_generation);
  }
  co_return co_await start_generation(runtime, store, object_store, source.backup,
                                      options.min_generation);
}

}  // namespace pagestore::recovery
