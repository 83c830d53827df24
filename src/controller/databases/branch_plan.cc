#include "controller/databases/branch_plan.h"

#include "base/quote.h"
#include "controller/manifest_repair.h"
#include "controller/retention/retention_rules.h"
#include "integrity/finding_log.h"
#include "metadata/replaced_name.h"
#include "protocol/shard_messages.h"
#include "runtime/concurrency.h"
#include "runtime/retry.h"
#include "sharding/branch_map.h"
#include "storage/format/branch_manifest.h"

namespace pagestore {
namespace {

constexpr Duration kSearchTimeout = 20s;  // The leader can search its archive.
constexpr Duration kFlushTimeout = 2s;
constexpr Duration kReplacedLeaderWait = 1s;
constexpr Duration kMaxPublicationWait = 20s;
constexpr size_t kConcurrentLoadCount = 32;

Result<DatabaseRecord> copy_database(const TermContext& context, DatabaseId database_id) {
  const DatabaseRecord* const database = context.catalog.find_database(database_id);
  if (database == nullptr) return make_missing_database_error(database_id);
  return *database;
}

Status check_branch_lsn(const DatabaseRecord& parent, Lsn lsn) {
  RETURN_IF_ERROR(check_readable_at(*parent.validation, parent.name, lsn));
  if (lsn >= parent.retention.lsn) return {};
  return make_error(ErrorCode::kLsnTooOld, "lsn={} is below retention_lsn={} of database {}", lsn,
                    parent.retention.lsn, quote_text(parent.name));
}

Task<Result<PrepareBranchRequest::Response>> prepare_log(const TermContext& context,
                                                         PrepareBranchRequest request) {
  // This waits for a leader, so that a failover does not take kSearchTimeout.
  CO_RETURN_IF_ERROR(co_await context.call_log_leader(GetLogStatusRequest{request.database_id},
                                                      context.runtime.get_time() + 5s));
  CO_ASSIGN_OR_RETURN(const WorkerId leader, context.find_log_leader(request.database_id));
  co_return co_await context.call_worker(leader, request, kSearchTimeout);
}

// lsn is below the branch point of parent, so only an ancestor's log has the record boundary.
Task<Result<BranchPoint>> find_inherited_point(const TermContext& context, DatabaseRecord parent,
                                               Lsn lsn) {
  for (auto ancestors = parent.branch->value_or(BranchRecord{}).ancestors;
       !ancestors.empty() && lsn < ancestors.back().lsn; ancestors.pop_back()) {
    const DatabaseId ancestor_id = ancestors.back().database_id;
    const DatabaseRecord* const ancestor = context.catalog.find_database(ancestor_id);
    if (ancestor == nullptr) continue;
    // The log of a replaced database has a leader only if its former disks have returned.
    if (is_replaced_name(ancestor->name, ancestor_id) &&
        !co_await context.call_log_leader(GetLogStatusRequest{ancestor_id},
                                          context.runtime.get_time() + kReplacedLeaderWait)) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto log, co_await prepare_log(context, {ancestor_id, lsn}));
    if (log.point) co_return *log.point;
  }
  co_return make_error(ErrorCode::kLsnTooOld,
                       "neither the log of database {} nor that of an ancestor still has lsn={}; "
                       "a later LSN can be branched, and a retained one restored",
                       quote_text(parent.name), lsn);
}

// Returns the pointers of shards once each has reached min_position's LSN and index.
Task<Result<std::vector<ShardPointer>>> publish_shards(const TermContext& context,
                                                       DatabaseId database_id,
                                                       std::span<const ShardInfo> shards,
                                                       LogPosition min_position) {
  Retrier retrier(context.runtime, {1ms, 200ms, context.runtime.get_time() + kMaxPublicationWait});
  std::string cause = "they are still replaying the log";
  do {
    // Only the pointers in etcd are safe from a collection that has already chosen its roots.
    CO_ASSIGN_OR_RETURN(auto pointers,
                        co_await load_manifest_pointers(context.metadata_store, database_id));
    CO_ASSIGN_OR_RETURN(const DatabaseRecord database, copy_database(context, database_id));
    std::vector<Future<Result<ManifestPointer>>> flushes;
    for (const ShardInfo& shard : shards) {
      const ShardRecord* const placement = database.find_shard(shard.id);
      if (placement == nullptr) {
        co_return make_error(ErrorCode::kUnavailable, "shard_id={} has no placement", shard.id);
      }
      const LogPosition position = find_pointer(pointers, shard.id).position;
      if (position.lsn >= min_position.lsn && position.index >= min_position.index) continue;
      flushes.push_back(context.call_worker(
          placement->replicas.front(), FlushShardRequest{database_id, shard.id}, kFlushTimeout));
    }
    if (flushes.empty()) co_return pointers;
    for (auto& flush : flushes) {
      if (const auto pointer = co_await flush; !pointer) cause = to_string(pointer.error());
    }
  } while (co_await retrier.wait_for_next_attempt());
  co_return make_error(ErrorCode::kUnavailable, "the parent's shards have not published lsn={}: {}",
                       min_position.lsn, cause);
}

Task<Status> load_branch_manifest(const TermContext& context, const DatabaseRecord& parent,
                                  ManifestPointer pointer, Lsn lsn, storage::Manifest& output) {
  CO_ASSIGN_OR_RETURN(
      storage::Manifest manifest,
      co_await storage::load_manifest(context.runtime, context.object_store, pointer));
  if (manifest.oldest_lsn > parent.retention.lsn || pointer.prepared_lsn < parent.retention.lsn) {
    co_return make_error(ErrorCode::kUnavailable,
                         "manifest={} has oldest_lsn={} and prepared_lsn={}, and cannot serve "
                         "retention_lsn={}",
                         pointer.object_name, manifest.oldest_lsn, pointer.prepared_lsn,
                         parent.retention.lsn);
  }
  output = storage::make_branch_manifest(std::move(manifest), parent.id, lsn);
  co_return {};
}

}  // namespace

Task<Result<BranchPlan>> plan_branch(const TermContext& context, BranchFamilies::Creation& creation,
                                     CreateBranchRequest request, std::optional<Lsn>& default_lsn) {
  const DatabaseId parent_id = request.parent_id;
  CO_ASSIGN_OR_RETURN(DatabaseRecord parent, copy_database(context, parent_id));
  CO_RETURN_IF_ERROR(request.lsn ? check_branch_lsn(parent, *request.lsn)
                                 : check_readable(*parent.validation, parent.name));
  const bool uses_default_lsn = !request.lsn;
  if (uses_default_lsn) request.lsn = default_lsn;
  creation.set_retention_limit(request.lsn.value_or(parent.retention.target_lsn));
  CO_ASSIGN_OR_RETURN(auto log, co_await prepare_log(context, {parent_id, request.lsn}));
  if (!log.point) {
    CO_ASSIGN_OR_RETURN(log.point,
                        co_await find_inherited_point(context, parent, request.lsn.value()));
  }
  const Lsn lsn = log.point->cursor.end_lsn;
  if (uses_default_lsn) default_lsn = lsn;
  co_await context.hold_at_hook("hold.branch.prepared");

  // An active shard has all retained versions of its range, also those from before its split or
  // merge. Unlike a sealed one, it also ingests every finding.
  const std::vector<ShardInfo> shards = list_active_shards(log.map);
  CO_ASSIGN_OR_RETURN(const auto pointers,
                      co_await publish_shards(context, parent_id, shards,
                                              {.index = log.last_finding_index, .lsn = lsn}));
  CO_ASSIGN_OR_RETURN(parent, copy_database(context, parent_id));
  CO_RETURN_IF_ERROR(check_branch_lsn(parent, lsn));

  BranchPlan plan{.manifests = std::vector<storage::Manifest>(shards.size())};
  const Status status = co_await run_concurrently(
      context.runtime, shards.size(), kConcurrentLoadCount, [&](size_t index) {
        return load_branch_manifest(context, parent, find_pointer(pointers, shards[index].id), lsn,
                                    plan.manifests[index]);
      });
  if (!status && is_damage(status.error())) {
    CO_RETURN_IF_ERROR(co_await repair_manifests(context, parent_id));
    co_return make_error(ErrorCode::kUnavailable, "cannot read a manifest of the parent: {}",
                         status.error());
  }
  CO_RETURN_IF_ERROR(status);

  BranchRecord branch{parent.branch->value_or(BranchRecord{}).ancestors, *log.point};
  branch.ancestors.push_back({parent_id, lsn});
  plan.record = {.name = request.name,
                 .creation_token = request.request_token,
                 .map = make_branch_map(log.map),
                 .retention = {request.retention_seconds.value_or(parent.retention.window_seconds),
                               parent.retention.lsn, parent.retention.lsn},
                 .validation = parent.validation,
                 .branch = std::optional(std::move(branch)),
                 .limits = parent.limits};
  plan.record.validation->minimal_wal_lsn = {};  // It is above the branch point.
  if (get_active_version() >= 9)
    *plan.record.import_state = {SourceState::kNone, parent.import_state->files};
  co_return plan;
}

}  // namespace pagestore
