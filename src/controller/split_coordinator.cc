#include "controller/split_coordinator.h"

#include <algorithm>

#include "base/log.h"
#include "base/metrics.h"
#include "base/test_hook.h"

namespace pagestore {
namespace {

const CounterFamily kSplits("controller_splits_total", "Finished splits",
                            {{"outcome", {"committed", "aborted"}}});

constexpr size_t kFinishedSplitCount = 8;
constexpr Duration kFlushTimeout = 15s;
// Above this load of ingest, a worker cannot also let a child catch up. See journal/large-split.md.
constexpr double kMaxSharedIngestLoad = 0.25;

double get_ingest_load(const TermContext& context, const WorkerId& worker) {
  uint64_t bytes_per_second = 0;
  for (const ShardActivity& activity : context.monitor.get_activity(worker)) {
    bytes_per_second += activity.ingested_bytes_per_second;
  }
  return context.options.compute_load(0, bytes_per_second);
}

const FinishedSplit* find_finished_split(const DatabaseRecord& database, uint64_t request_token) {
  const auto split =
      std::ranges::find(database.finished_splits, request_token, &FinishedSplit::request_token);
  return split != database.finished_splits.end() ? &*split : nullptr;
}

Result<const ShardRecord*> find_active_shard(const DatabaseRecord& database, ShardId shard_id) {
  const ShardInfo* shard = database.map.find_shard(shard_id);
  if (shard == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "database {:?} has no shard_id={}",
                      database.name, shard_id);
  }
  if (shard->state != ShardState::kActive) {
    return make_error(ErrorCode::kConflict, "shard_id={} is {}; only an active shard can split",
                      shard_id, shard->state);
  }
  return database.find_shard(shard_id);
}

// Copies the log's decision to the record. Aborted children lose their placements and pointers.
Status finish_split(CatalogWriter::DatabaseEdit& edit, const SplitRecord& split,
                    const ShardMap& map) {
  DatabaseRecord& database = edit.record;
  // A recovery of the metadata would take a shard that has no placement for a retired one.
  for (const ShardInfo& shard : map.shards) {
    if (shard.state != ShardState::kAborted && database.map.find_shard(shard.id) == nullptr) {
      return make_error(ErrorCode::kConflict,
                        "the log has shard_id={}, which etcd lacks; etcd has been rolled back",
                        shard.id);
    }
  }
  database.map = map;
  database.split.reset();
  std::vector<FinishedSplit>& finished = database.finished_splits;
  if (finished.size() == kFinishedSplitCount) finished.erase(finished.begin());
  finished.push_back({split.request_token, split.stage.split_id});
  std::erase_if(database.shards, [&](const ShardRecord& shard) {
    if (map.find_shard(shard.shard_id)->state != ShardState::kAborted) return false;
    edit.extra_writes.push_back({make_pointer_key(database.id, shard.shard_id)});
    return true;
  });
  return {};
}

}  // namespace

Task<Result<SplitShardRequest::Response>> SplitCoordinator::split_shard(SplitShardRequest request) {
  const TimePoint deadline = context_.runtime.get_time() + kMaxHandlerWait;
  while (true) {
    const DatabaseRecord* database = context_.catalog.find_database(request.name);
    if (database == nullptr || !accepts_database_id(request, database->id)) {
      co_return make_missing_database_error(request.name);
    }
    if (const FinishedSplit* finished = find_finished_split(*database, request.request_token)) {
      co_return report_split(*database, finished->split_id);
    }
    if (database->split) {
      const ShardId parent_id = database->split->stage.parent_id;
      const DatabaseId database_id = database->id;
      if (co_await context_.writer.wait_for_change(deadline)) continue;
      co_return report_unfinished_split(database_id, parent_id);
    }
    const DatabaseId database_id = database->id;
    Result<StripeHash> cut_hash = request.cut_hash.value_or(0);
    if (!request.cut_hash) cut_hash = co_await choose_cut_hash(*database, request.shard_id);
    CO_RETURN_IF_ERROR(cut_hash);
    CO_RETURN_IF_ERROR(co_await start_split(
        database_id, {request.request_token, request.name, request.shard_id, *cut_hash}));
  }
}

Future<Status> SplitCoordinator::start_split(DatabaseId database_id, SplitShardRequest request,
                                             std::optional<WorkerId> right_worker) const {
  return context_.writer.update_database(
      database_id, [this, request = std::move(request), right = std::move(right_worker)](
                       auto& edit) { return record_split(edit.record, request, right); });
}

// database is used only before the first suspension.
Task<Result<StripeHash>> SplitCoordinator::choose_cut_hash(const DatabaseRecord& database,
                                                           ShardId shard_id) const {
  CO_ASSIGN_OR_RETURN(const ShardRecord* shard, find_active_shard(database, shard_id));
  const HashRange range = database.map.find_shard(shard_id)->range;
  const Result<ShardStatus> status = co_await context_.call_worker(
      shard->replicas.front(), GetShardStatusRequest{database.id, shard_id}, 1s);
  const StripeHash median = status ? status->median_hash.value_or(0) : 0;
  if (median > range.first && median <= range.last) co_return median;
  co_return get_middle_cut(range);
}

Status SplitCoordinator::record_split(DatabaseRecord& database, const SplitShardRequest& request,
                                      std::optional<WorkerId> right) const {
  if (database.split || find_finished_split(database, request.request_token) != nullptr) return {};
  ASSIGN_OR_RETURN(const ShardRecord* parent, find_active_shard(database, request.shard_id));
  const Placer& placer = context_.placer;
  std::optional<WorkerId> left = parent->replicas.front();
  if (!placer.accepts_replicas(left->node_name)) left = placer.choose_shard_worker(database, {});
  if (!left) return make_error(ErrorCode::kUnavailable, "no shard server is up and not draining");
  if (!right) right = placer.choose_shard_worker(database, {*left});
  if (!right) right = placer.choose_shard_worker(database, {});
  // The left child shares the parent's caches unless that worker is too busy.
  if (get_ingest_load(context_, *left) > kMaxSharedIngestLoad) {
    left = placer.choose_shard_worker(database, {*right}).value_or(*left);
  }
  const StageSplit stage{database.map.get_next_shard_id(), request.shard_id, *request.cut_hash,
                         context_.catalog.get_address(*left), context_.catalog.get_address(*right)};
  RETURN_IF_ERROR(apply_map_change(database.map, stage, Lsn{}));
  database.split = {request.request_token, stage, *left, *right};
  return {};
}

Result<SplitShardRequest::Response> SplitCoordinator::report_split(const DatabaseRecord& database,
                                                                   ShardId split_id) const {
  const ShardInfo& left = *database.map.find_shard(split_id);
  if (left.state == ShardState::kAborted) {
    return make_error(
        ErrorCode::kConflict,
        "the split of shard_id={} was aborted, because its children did not catch up; "
        "the shard is unchanged",
        left.parent_id);
  }
  ASSIGN_OR_RETURN(DatabaseRoute route, context_.catalog.get_route(database.id));
  return SplitShardRequest::Response{left.start_lsn, split_id, get_right_child_id(split_id),
                                     std::move(route)};
}

void SplitCoordinator::on_database_change(const DatabaseRecord* previous,
                                          const DatabaseRecord& current) {
  if (current.split && !current.is_deleted && (previous == nullptr || !previous->split)) {
    tasks_.spawn(drive_split(current.id, *current.split));
  }
}

Failure SplitCoordinator::report_unfinished_split(DatabaseId database_id, ShardId parent_id) const {
  const auto entry = last_errors_.find(database_id);
  if (entry == last_errors_.end()) {
    return make_error(ErrorCode::kTimeout, "the split of shard_id={} is still running", parent_id);
  }
  const Error& error = entry->second;
  return make_error(is_transient(error.code) ? ErrorCode::kTimeout : error.code,
                    "the split of shard_id={} is being retried; its last attempt failed: {}",
                    parent_id, error.message);
}

Task<> SplitCoordinator::drive_split(DatabaseId database_id, SplitRecord split) {
  const TimePoint start_time = context_.runtime.get_time();
  Backoff backoff(context_.runtime, 10ms, 1s);
  for (; context_.catalog.find_database(database_id) != nullptr; co_await backoff.sleep()) {
    const Result<ShardInfo> left = co_await run_split_steps(database_id, split);
    if (!left) {
      log_warning("split_step_failed", {{"database_id", database_id},
                                        {"split_id", split.stage.split_id},
                                        {"error", left.error()}});
      last_errors_.insert_or_assign(database_id, left.error());
      continue;
    }
    const char* outcome = left->state == ShardState::kAborted ? "aborted" : "committed";
    kSplits.get_counter({{"outcome", outcome}}).Increment();
    log_info("split_finished", {{"database_id", database_id},
                                {"shard_id", left->parent_id},
                                {"outcome", outcome},
                                {"cutover_lsn", left->start_lsn},
                                {"duration_ms", (context_.runtime.get_time() - start_time) / 1ms}});
    break;
  }
  last_errors_.erase(database_id);
}

// The permit covers one attempt, so a split that keeps failing does not block other databases.
Task<Result<ShardInfo>> SplitCoordinator::run_split_steps(DatabaseId database_id,
                                                          const SplitRecord& split) {
  const Semaphore::Permit permit = co_await permits_.acquire();
  CO_ASSIGN_OR_RETURN(const ShardMap map, co_await decide_split(database_id, split));
  co_await context_.hold_at_hook("hold.split.decided");
  CO_RETURN_IF_ERROR(co_await context_.writer.update_database(
      database_id, [split, map](auto& edit) { return finish_split(edit, split, map); }));
  co_return *map.find_shard(split.stage.split_id);
}

// Returns a committed map in which the split is decided.
Task<Result<ShardMap>> SplitCoordinator::decide_split(DatabaseId database_id,
                                                      const SplitRecord& split) {
  const ShardId split_id = split.stage.split_id;
  co_await context_.hold_at_hook("hold.split.recorded");
  // Even a split that will be aborted is staged first, so that a delayed StageSplit of an earlier
  // controller has no effect. For a resumed split, this returns the log's present state.
  CO_ASSIGN_OR_RETURN(ShardMap map, co_await change_map(database_id, split.stage));
  if (is_test_hook_active("defect.controller.decide_split_outside_log")) {
    map = context_.catalog.get_databases().at(database_id).record.map;
    CO_ASSIGN_OR_RETURN(map, apply_map_change(map, split.stage, Lsn{}));
    co_return apply_map_change(map, AbortSplit{split_id}, Lsn{});
  }
  if (map.find_shard(split_id)->state != ShardState::kStaged) co_return map;
  co_await context_.hold_at_hook("hold.split.staged");
  CO_RETURN_IF_ERROR(co_await prepare_children(database_id, split, map));
  co_await context_.hold_at_hook("hold.split.placed");
  const Status readiness =
      co_await context_.wait_until_replicas_ready(database_id, [split_id](const auto& database) {
        std::vector<TermContext::ShardReplica> children;
        for (const ShardId id : {split_id, get_right_child_id(split_id)}) {
          children.push_back({id, database.find_shard(id)->replicas.front()});
        }
        return children;
      });
  co_await context_.hold_at_hook("hold.split.ready");
  const MapChange decision =
      readiness ? MapChange(CommitSplit{split_id}) : MapChange(AbortSplit{split_id});

  // kConflict means that another controller has decided otherwise; the repetition finds that out.
  co_return co_await change_map(database_id, decision);
}

Task<Status> SplitCoordinator::prepare_children(DatabaseId database_id, const SplitRecord& split,
                                                ShardMap map) {
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr) co_return make_missing_database_error(database_id);
  if (database->find_shard(split.stage.split_id) != nullptr) co_return {};
  const ShardId parent_id = split.stage.parent_id;
  // Without the flush the children only have more log to replay.
  const auto flushed =
      co_await context_.call_worker(database->find_shard(parent_id)->replicas.front(),
                                    FlushShardRequest{database_id, parent_id}, kFlushTimeout);
  if (!flushed) {
    log_warning(
        "split_flush_skipped",
        {{"database_id", database_id}, {"shard_id", parent_id}, {"error", flushed.error()}});
  }
  co_await context_.hold_at_hook("hold.split.flushed");
  co_return co_await place_children(database_id, split, std::move(map));
}

Task<Status> SplitCoordinator::place_children(DatabaseId database_id, const SplitRecord& split,
                                              ShardMap map) {
  const std::string parent_key = make_pointer_key(database_id, split.stage.parent_id);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto parent,
                        co_await load_record<PointerRecord>(context_.metadata_store, parent_key));
    auto add_children = [split, map, pointer = parent.record.pointer](auto& edit) -> Status {
      const ShardId left_id = split.stage.split_id;
      edit.record.map = map;
      for (const ShardRecord& child : {ShardRecord{left_id, {split.left_worker}},
                                       {get_right_child_id(left_id), {split.right_worker}}}) {
        edit.record.shards.push_back(child);
        edit.extra_writes.push_back({make_pointer_key(edit.record.id, child.shard_id),
                                     encode_record(PointerRecord{child.shard_id, pointer})});
      }
      return {};
    };
    // The objects of a superseded pointer may have been collected, so it must not be copied.
    const Status status = co_await context_.writer.update_database(
        database_id, std::move(add_children), {{parent_key, parent.revision}});
    if (status || status.error().code != ErrorCode::kConflict) co_return status;
  }
}

Task<Result<ShardMap>> SplitCoordinator::change_map(DatabaseId database_id,
                                                    MapChange change) const {
  return context_.call_log_leader(ChangeMapRequest{database_id, std::move(change)},
                                  context_.runtime.get_time() + 10s);
}

}  // namespace pagestore
