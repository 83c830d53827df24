#include "controller/resharding/merge_coordinator.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/quote.h"
#include "controller/manifest_repair.h"
#include "controller/resharding/map_adoption.h"
#include "controller/retention/retention_rules.h"
#include "integrity/finding_log.h"
#include "protocol/status_messages.h"

namespace pagestore {
namespace {

const CounterFamily kMerges("controller_merges_total", "Finished merges of shards",
                            {{"outcome", {"committed", "aborted"}}});

constexpr size_t kFinishedMergeCount = 4;
constexpr int kPreparationAttemptCount = 3;
constexpr uint64_t kScrubBytesPerSecond = 200 * kMiB;  // The merge holds retention meanwhile.
constexpr Duration kFlushTimeout = 3s;

const FinishedMerge* find_finished_merge(const DatabaseRecord& database, uint64_t request_token) {
  const auto merge =
      std::ranges::find(database.finished_merges, request_token, &FinishedMerge::request_token);
  return merge != database.finished_merges.end() ? &*merge : nullptr;
}

bool has_running_rejoin(const DatabaseRecord& database) {
  return database.merge && *database.merge->stage.is_rejoin && !database.merge->is_cancelled;
}

Status record_stage(DatabaseRecord& database, uint64_t request_token, StageMerge stage,
                    const Catalog& catalog) {
  stage.merge_id = database.map.get_next_shard_id();
  RETURN_IF_ERROR(apply_map_change(database.map, stage, Lsn{}));
  stage.address = catalog.get_address(database.find_shard(stage.left_id)->replicas.front());
  database.merge = {request_token, std::move(stage)};
  return {};
}

// Only the two partitions at the shards' common boundary are rewritten.
Status record_merge(DatabaseRecord& database, const MergeShardsRequest& request,
                    const Catalog& catalog) {
  if (database.split || database.merge || find_finished_merge(database, request.request_token)) {
    return {};
  }
  const ShardMap map = database.map.get_logical_map();
  StageMerge stage{map.get_next_shard_id(), request.shard_id, request.adjacent_id};
  if (map.get_shard(stage.left_id).range.first > map.get_shard(stage.right_id).range.first) {
    std::swap(stage.left_id, stage.right_id);
  }
  RETURN_IF_ERROR(apply_map_change(map, stage, Lsn{}));
  stage.left_id = database.map.list_partitions(stage.left_id).back()->id;
  stage.right_id = database.map.list_partitions(stage.right_id).front()->id;
  return record_stage(database, request.request_token, std::move(stage), catalog);
}

// Returns the primary that the parent has after its running migration, if any. A merged partition
// on the source would undo that migration.
WorkerId choose_merged_worker(const ShardRecord& parent) {
  const auto destination = std::ranges::find_if(parent.replicas, [&](const WorkerId& replica) {
    return replica.node_name != parent.leaving_node_name;
  });
  return destination != parent.replicas.end() ? *destination : parent.replicas.front();
}

Result<MergeShardsRequest::Response> report_merge(const DatabaseRecord& database,
                                                  const FinishedMerge& merge,
                                                  const Catalog& catalog) {
  if (!merge.abort_cause.empty()) {
    return make_error(ErrorCode::kConflict, "the merge was aborted, and has changed no shard: {}",
                      merge.abort_cause);
  }
  const ShardMap map = database.map.get_logical_map();
  const ShardInfo* shard = map.find_shard(merge.merge_id);
  if (shard == nullptr) {
    return make_error(ErrorCode::kConflict, "the merged shard_id={} has been retired",
                      merge.merge_id);
  }
  ASSIGN_OR_RETURN(DatabaseRoute route, catalog.get_route(database.id));
  return MergeShardsRequest::Response{*shard, std::move(route)};
}

Status finish_merge(CatalogWriter::DatabaseEdit& edit, const ShardMap& map,
                    const std::string& abort_cause) {
  RETURN_IF_ERROR(adopt_map(edit, map));
  DatabaseRecord& database = edit.record;
  const MergeRecord merge = *std::exchange(database.merge, std::nullopt);
  if (*merge.stage.is_rejoin) return {};
  std::vector<FinishedMerge>& finished = database.finished_merges;
  if (finished.size() == kFinishedMergeCount) finished.erase(finished.begin());
  finished.push_back(
      {merge.request_token, map.get_shard(merge.stage.merge_id).get_logical_id(), abort_cause});
  if (abort_cause.empty()) {
    std::erase(database.load_cut_hashes, map.find_shard(merge.stage.right_id)->range.first);
  }
  return {};
}

}  // namespace

Task<Result<MergeShardsRequest::Response>> MergeCoordinator::merge_shards(
    MergeShardsRequest request) {
  const TimePoint deadline = context_.runtime.get_time() + kMaxHandlerWait;
  while (true) {
    const DatabaseRecord* database =
        context_.catalog.find_database(request.name, request.database_id);
    if (database == nullptr) {
      co_return make_missing_database_error(request.name);
    }
    if (const FinishedMerge* finished = find_finished_merge(*database, request.request_token)) {
      co_return report_merge(*database, *finished, context_.catalog);
    }
    if (!database->split && !database->merge) {
      CO_RETURN_IF_ERROR(
          co_await context_.writer.update_database(database->id, [this, request](auto& edit) {
            return record_merge(edit.record, request, context_.catalog);
          }));
    } else if (has_running_rejoin(*database)) {
      CO_RETURN_IF_ERROR(co_await context_.writer.update_database(database->id, [](auto& edit) {
        if (has_running_rejoin(edit.record)) edit.record.merge->is_cancelled = true;
        return Status();
      }));
    } else if (!co_await context_.writer.wait_for_change(deadline)) {
      co_return make_error(ErrorCode::kTimeout, "a split or merge of database {} is still running",
                           quote_text(request.name));
    }
  }
}

Future<Status> MergeCoordinator::start_rejoin(DatabaseId database_id, ShardId left_id,
                                              ShardId right_id) const {
  return context_.writer.update_database(database_id, [=, this](auto& edit) -> Status {
    if (edit.record.split || edit.record.merge) return {};
    return record_stage(edit.record, 0,
                        {.left_id = left_id, .right_id = right_id, .is_rejoin = true},
                        context_.catalog);
  });
}

void MergeCoordinator::on_database_change(const DatabaseRecord* previous,
                                          const DatabaseRecord& current) {
  if (current.merge && !current.is_deleted && (previous == nullptr || !previous->merge)) {
    tasks_.spawn(drive_merge(current.id, current.merge->stage));
  }
}

Result<const DatabaseRecord*> MergeCoordinator::find_merging_database(
    DatabaseId database_id) const {
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr) return make_missing_database_error(database_id);
  if (!database->merge->is_cancelled) return database;
  return make_error(ErrorCode::kConflict, "a split or a recovery of the metadata has cancelled it");
}

Task<> MergeCoordinator::drive_merge(DatabaseId database_id, StageMerge stage) {
  Backoff backoff(context_.runtime, 10ms, 1s);
  for (; context_.catalog.find_database(database_id) != nullptr; co_await backoff.sleep()) {
    const Status status = co_await run_merge_steps(database_id, stage);
    if (status) break;
    log_warning(
        "merge_step_failed",
        {{"database_id", database_id}, {"merge_id", stage.merge_id}, {"error", status.error()}});
  }
}

Task<Status> MergeCoordinator::run_merge_steps(DatabaseId database_id, const StageMerge& stage) {
  co_await context_.hold_at_hook("hold.merge.recorded");
  // For a resumed merge, this returns the log's present state.
  CO_ASSIGN_OR_RETURN(ShardMap map, co_await context_.change_map(database_id, stage));
  std::string abort_cause = "its preparation has failed in an earlier attempt";
  if (map.find_shard(stage.merge_id)->state == ShardState::kStaged) {
    co_await context_.hold_at_hook("hold.merge.staged");
    Status status = co_await prepare_merge(database_id, stage, map);
    for (int attempt = 1; !status && status.error().code != ErrorCode::kConflict &&
                          attempt < kPreparationAttemptCount;
         ++attempt) {
      co_await sleep_for(context_.runtime, context_.options.shard_failover_delay);
      status = co_await prepare_merge(database_id, stage, map);
    }
    if (!status) abort_cause = to_string(status.error());
    const DecideMerge decision{stage.merge_id, status.has_value()};
    CO_ASSIGN_OR_RETURN(map, co_await context_.change_map(database_id, decision));
  }
  co_await context_.hold_at_hook("hold.merge.decided");
  const ShardInfo& merged = *map.find_shard(stage.merge_id);
  if (merged.state != ShardState::kAborted) abort_cause.clear();
  CO_RETURN_IF_ERROR(co_await context_.writer.update_database(
      database_id,
      [map, abort_cause](auto& edit) { return finish_merge(edit, map, abort_cause); }));
  const char* outcome = abort_cause.empty() ? "committed" : "aborted";
  if (!*stage.is_rejoin) kMerges.get_counter({{"outcome", outcome}}).Increment();
  log_info(*stage.is_rejoin ? "rejoin_finished" : "merge_finished",
           {{"database_id", database_id},
            {"shard_id", merged.id},
            {"outcome", outcome},
            {"cutover_lsn", merged.start_lsn},
            {"cause", abort_cause}});
  co_return {};
}

Task<Status> MergeCoordinator::prepare_merge(DatabaseId database_id, const StageMerge& stage,
                                             const ShardMap& map) {
  CO_ASSIGN_OR_RETURN(const DatabaseRecord* database, find_merging_database(database_id));
  if (database->find_shard(stage.merge_id) == nullptr) {
    Status status = co_await place_merged_shard(database_id, stage, map);
    // The job reads the layers without their primaries, which alone can repair them.
    if (!status && is_damage(status.error())) {
      for (const ShardId parent_id : {stage.left_id, stage.right_id}) {
        CO_RETURN_IF_ERROR(co_await scrub_parent(database_id, parent_id));
      }
      status = co_await place_merged_shard(database_id, stage, map);
    }
    CO_RETURN_IF_ERROR(status);
  }
  co_await context_.hold_at_hook("hold.merge.placed");
  // A recovery of the metadata cannot derive the merged shard's pointer from those of its parents.
  CO_RETURN_IF_ERROR(co_await backups_.save_database(database_id));
  const Status status = co_await context_.wait_until_replicas_ready(
      database_id, [id = stage.merge_id](const DatabaseRecord& record) {
        std::vector<TermContext::ShardReplica> replicas;
        if (!record.merge->is_cancelled)
          replicas.push_back({id, record.find_shard(id)->replicas[0]});
        return replicas;
      });
  // Further attempts would hold back retention, and outlast the command.
  if (!status && status.error().code == ErrorCode::kTimeout) {
    co_return Failure(Error{ErrorCode::kConflict, status.error().message});
  }
  co_await context_.hold_at_hook("hold.merge.ready");
  for (const ShardId parent_id : {stage.left_id, stage.right_id}) {
    CO_RETURN_IF_ERROR(co_await check_quarantine(database_id, parent_id));
  }
  co_return status;
}

Task<Status> MergeCoordinator::place_merged_shard(DatabaseId database_id, const StageMerge& stage,
                                                  const ShardMap& map) {
  CO_RETURN_IF_ERROR(co_await repair_manifests(context_, database_id));
  CO_ASSIGN_OR_RETURN(MergePlan plan, co_await make_plan(database_id, stage, map));
  co_await context_.hold_at_hook("hold.merge.planned");
  CO_ASSIGN_OR_RETURN(const DatabaseRecord* database, find_merging_database(database_id));
  const WorkerId worker = database->find_shard(stage.left_id)->replicas.front();
  const bool needs_warm_replica =
      *stage.is_rejoin && database->find_shard(stage.left_id)->needs_warm_replica;
  CO_ASSIGN_OR_RETURN(ManifestPointer pointer, co_await run_build_job(worker, std::move(plan)));
  co_await context_.hold_at_hook("hold.merge.built");
  co_return co_await context_.writer.update_database(
      database_id,
      [id = stage.merge_id, left_id = stage.left_id, map, pointer, needs_warm_replica](auto& edit) {
        const ShardRecord left = *edit.record.find_shard(left_id);
        edit.record.shards.push_back({id, {choose_merged_worker(left)}, needs_warm_replica});
        edit.record.shards.back().former_primary_name = left.former_primary_name;
        edit.extra_writes.push_back(
            {make_pointer_key(edit.record.id, id), encode_record(PointerRecord{id, pointer})});
        return adopt_map(edit, map);
      });
}

// Returns when the shard's primary has finished a scrub of the database, with its repairs.
Task<Status> MergeCoordinator::scrub_parent(DatabaseId database_id, ShardId parent_id) const {
  CO_ASSIGN_OR_RETURN(const DatabaseRecord* database, find_merging_database(database_id));
  const WorkerId worker = database->find_shard(parent_id)->replicas.front();
  ScrubRequest request{
      .database_id = database_id, .starts_pass = true, .bytes_per_second = kScrubBytesPerSecond};
  CO_ASSIGN_OR_RETURN(const ScrubReport start, co_await context_.call_worker(worker, request, 2s));
  request.starts_pass = false;
  for (Backoff backoff(context_.runtime, 10ms, 1s);; co_await backoff.sleep()) {
    CO_RETURN_IF_ERROR(find_merging_database(database_id));
    CO_ASSIGN_OR_RETURN(const auto report, co_await context_.call_worker(worker, request, 2s));
    if (report.incarnation != start.incarnation ||
        report.finished_pass_count >= start.requested_pass_number) {
      co_return {};
    }
  }
}

Task<Result<MergePlan>> MergeCoordinator::make_plan(DatabaseId database_id, const StageMerge& stage,
                                                    const ShardMap& map) const {
  CO_ASSIGN_OR_RETURN(const DatabaseRecord* database, find_merging_database(database_id));
  const std::vector parent_ids{stage.left_id, stage.right_id};
  const auto start_flush = [&](ShardId id) {
    return context_.call_worker(database->find_shard(id)->replicas.front(),
                                FlushShardRequest{database_id, id}, kFlushTimeout);
  };
  // Any pointers will do. Recent ones leave less log for the merged shard to read.
  for (auto& flush : std::array{start_flush(stage.left_id), start_flush(stage.right_id)}) {
    std::ignore = co_await flush;
  }
  CO_ASSIGN_OR_RETURN(
      const std::vector<ShardPointer> pointers,
      co_await load_manifest_pointers(context_.metadata_store, database_id, parent_ids));
  const auto describe_parent = [&](ShardId id) {
    return MergePlan::Parent{map.find_shard(id)->range, find_pointer(pointers, id)};
  };
  co_return MergePlan{database_id, stage.merge_id, map.stripe_size_pages,
                      describe_parent(stage.left_id), describe_parent(stage.right_id)};
}

Task<Result<ManifestPointer>> MergeCoordinator::run_build_job(WorkerId worker,
                                                              MergePlan plan) const {
  const BuildMergedShardRequest request{context_.runtime.get_random(), std::move(plan)};
  while (true) {
    CO_RETURN_IF_ERROR(find_merging_database(request.plan.database_id));
    CO_ASSIGN_OR_RETURN(auto pointer, co_await context_.call_worker(worker, request, 2s));
    if (pointer) co_return std::move(*pointer);
  }
}

// The merged shard lacks what a parent has quarantined since its pointer was read.
Task<Status> MergeCoordinator::check_quarantine(DatabaseId database_id, ShardId parent_id) const {
  CO_ASSIGN_OR_RETURN(const DatabaseRecord* database, find_merging_database(database_id));
  CO_ASSIGN_OR_RETURN(const auto listing, co_await context_.call_worker(
                                              database->find_shard(parent_id)->replicas.front(),
                                              ListQuarantineRequest{database_id}, 1s));
  if (std::ranges::count(listing.entries, parent_id, &QuarantineEntry::shard_id) == 0) {
    co_return {};
  }
  co_return make_error(ErrorCode::kConflict, "shard_id={} has quarantined keys", parent_id);
}

}  // namespace pagestore
