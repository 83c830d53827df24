#include "controller/resharding/split_coordinator.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "base/metrics.h"
#include "base/quote.h"
#include "base/test_hook.h"
#include "controller/placement/shard_migrator.h"
#include "controller/resharding/map_adoption.h"
#include "controller/resharding/partitions.h"

namespace pagestore {
namespace {

const CounterFamily kSplits("controller_splits_total", "Finished splits",
                            {{"outcome", {"committed", "aborted"}}});

constexpr size_t kFinishedSplitCount = 8;
// A child that attaches later still inherits its parent's versions, but reads that reach it before
// then are retried, and it reads the entries since the cutover with a cursor of its own.
constexpr Duration kAttachTimeout = 200ms;

const FinishedSplit* find_finished_split(const DatabaseRecord& database, uint64_t request_token) {
  const auto split =
      std::ranges::find(database.finished_splits, request_token, &FinishedSplit::request_token);
  return split != database.finished_splits.end() ? &*split : nullptr;
}

Result<ShardInfo> find_active_shard(const DatabaseRecord& database, ShardId shard_id) {
  const ShardMap map = database.map.get_logical_map();
  const ShardInfo* shard = map.find_shard(shard_id);
  if (shard == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "database {} has no shard_id={}",
                      quote_text(database.name), shard_id);
  }
  if (shard->state != ShardState::kActive) {
    return make_error(ErrorCode::kConflict, "shard_id={} is {}; only an active shard can split",
                      shard_id, shard->state);
  }
  return *shard;
}

// Returns the logical ID of the left child. map has the split.
ShardId get_logical_split_id(const ShardMap& map, const SplitRecord& split) {
  return *split.boundary_split ? (*split.boundary_split)->split_id
                               : map.get_shard(split.stage.split_id).get_logical_id();
}

// Starts the migration that takes a partition of the right child off the server of the left child.
void move_right_partition(DatabaseRecord& database, const SplitRecord& split,
                          const ShardRecord* left, ShardRecord* child, const Placer& placer) {
  const std::string source_name = child->replicas.front().node_name;
  if (source_name != left->replicas.front().node_name ||
      split.left_worker.node_name == split.right_worker.node_name) {
    return;
  }
  // A failover since the split was recorded can have promoted or removed the planned target.
  std::optional<WorkerId> target = split.right_worker;
  if (target->node_name == source_name || !placer.accepts_replicas(target->node_name)) {
    target = placer.choose_partition_worker(database, *child, {child->replicas.front()});
  }
  const std::string leaving_name = child->leaving_node_name;
  const bool has_other_migration = !leaving_name.empty() && leaving_name != source_name;
  if (!target || (has_other_migration && placer.accepts_replicas(leaving_name))) return;
  if (has_other_migration) {
    std::erase_if(child->replicas,
                  [&](const WorkerId& replica) { return replica.node_name == leaving_name; });
  }
  begin_migration(*child, source_name,
                  list_sibling_ids(database.map, child->shard_id).size() == 1 &&
                          child->find_replica(target->node_name) == nullptr
                      ? *target
                      : placer.choose_partition_worker_on(database, *child, target->node_name));
}

// Copies the log's decision to the record. Aborted children lose their placements and pointers.
Status finish_split(CatalogWriter::DatabaseEdit& edit, const SplitRecord& split,
                    const ShardMap& map, const Placer& placer) {
  DatabaseRecord& database = edit.record;
  RETURN_IF_ERROR(adopt_map(edit, map));
  database.split.reset();
  if (*split.stage.is_division) return {};
  std::vector<FinishedSplit>& finished = database.finished_splits;
  if (finished.size() == kFinishedSplitCount) finished.erase(finished.begin());
  const ShardId split_id = get_logical_split_id(map, split);
  finished.push_back({split.request_token, split_id});
  for (const ShardInfo* partition : map.list_partitions(get_right_child_id(split_id))) {
    move_right_partition(database, split,
                         database.find_shard(map.list_partitions(split_id).front()->id),
                         database.find_shard(partition->id), placer);
  }
  return {};
}

}  // namespace

ShardId get_logical_parent_id(const DatabaseRecord& database) {
  const SplitRecord& split = *database.split;
  return *split.boundary_split ? (*split.boundary_split)->parent_id
                               : database.map.get_shard(split.stage.parent_id).get_logical_id();
}

Task<Result<SplitShardRequest::Response>> SplitCoordinator::split_shard(SplitShardRequest request) {
  const TimePoint deadline = context_.runtime.get_time() + kMaxHandlerWait;
  while (true) {
    const DatabaseRecord* database =
        context_.catalog.find_database(request.name, request.database_id);
    if (database == nullptr) {
      co_return make_missing_database_error(request.name);
    }
    if (const FinishedSplit* finished = find_finished_split(*database, request.request_token)) {
      co_return report_split(*database, finished->split_id);
    }
    if (database->split || (database->merge && database->merge->is_cancelled)) {
      const ShardId parent_id =
          database->split ? get_logical_parent_id(*database) : request.shard_id;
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
                                             std::optional<WorkerId> right_worker,
                                             bool is_for_load) const {
  return context_.writer.update_database(
      database_id,
      [this, is_for_load, request = std::move(request), right = std::move(right_worker)](
          auto& edit) { return record_split(edit.record, request, right, is_for_load); });
}

// database is used only before the first suspension.
Task<Result<StripeHash>> SplitCoordinator::choose_cut_hash(const DatabaseRecord& database,
                                                           ShardId shard_id) const {
  CO_ASSIGN_OR_RETURN(const ShardInfo shard, find_active_shard(database, shard_id));
  const auto [partition, boundary] = find_shard_cut(context_, database, shard_id);
  if (boundary) co_return *boundary;
  const HashRange range = shard.range;
  const Result<ShardStatus> status =
      co_await context_.call_worker(database.find_shard(partition->id)->replicas.front(),
                                    GetShardStatusRequest{database.id, partition->id}, 1s);
  const StripeHash median = status ? status->median_hash.value_or(0) : 0;
  if (median > range.first && median <= range.last) co_return median;
  co_return get_middle_cut(range);
}

// A secondary has the child's versions already, so its promotion is the cheapest move.
WorkerId SplitCoordinator::choose_right_worker(const DatabaseRecord& database,
                                               const ShardRecord& parent) const {
  // The left child completes a running migration to the first secondary.
  const size_t first_index = parent.leaving_node_name == parent.replicas.front().node_name ? 2 : 1;
  for (const WorkerId& replica : parent.replicas | std::views::drop(first_index)) {
    if (replica.node_name != parent.leaving_node_name &&
        context_.placer.accepts_replicas(replica.node_name)) {
      return replica;
    }
  }
  return context_.placer.choose_shard_worker(database, parent.replicas)
      .value_or(parent.replicas.front());
}

Status SplitCoordinator::record_split(DatabaseRecord& database, const SplitShardRequest& request,
                                      std::optional<WorkerId> right, bool is_for_load) const {
  if (database.split || find_finished_split(database, request.request_token) != nullptr) return {};
  ASSIGN_OR_RETURN(const ShardInfo parent, find_active_shard(database, request.shard_id));
  const StripeHash cut_hash = *request.cut_hash;
  RETURN_IF_ERROR(check_cut_hash(parent, cut_hash));
  // A merge can take minutes, and is never urgent.
  if (database.merge) {
    database.merge->is_cancelled = true;
    return {};
  }
  const ShardInfo& partition = *database.map.find_shard_by_hash(cut_hash, ShardState::kActive);
  if (partition.range.first == cut_hash) {
    const ShardId split_id = database.map.get_logical_map().get_next_shard_id();
    *database.split.emplace().boundary_split = {split_id, parent.id, cut_hash};
  } else {
    RETURN_IF_ERROR(record_stage(database, partition.id, cut_hash, /*is_division=*/false));
  }
  const ShardRecord& placement = *database.find_shard(partition.id);
  database.split->request_token = request.request_token;
  database.split->left_worker = placement.replicas.front();
  database.split->right_worker = right ? *right : choose_right_worker(database, placement);
  if (is_for_load) database.load_cut_hashes.push_back(cut_hash);
  return {};
}

Status SplitCoordinator::record_stage(DatabaseRecord& database, ShardId partition_id,
                                      StripeHash cut_hash, bool is_division) const {
  StageSplit stage{database.map.get_next_shard_id(), partition_id, cut_hash};
  stage.is_division = is_division;
  RETURN_IF_ERROR(apply_map_change(database.map, stage, Lsn{}));
  stage.left_address = stage.right_address =
      context_.catalog.get_address(database.find_shard(partition_id)->replicas.front());
  database.split = {.stage = std::move(stage)};
  return {};
}

Task<Result<ShardId>> SplitCoordinator::divide_partition(ShardKey key, StripeHash cut_hash) const {
  CO_RETURN_IF_ERROR(
      co_await context_.writer.update_database(key.first, [=, this](auto& edit) -> Status {
        if (edit.record.split || edit.record.merge) {
          return make_error(ErrorCode::kConflict, "database_id={} has a split or merge", key.first);
        }
        return record_stage(edit.record, key.second, cut_hash, /*is_division=*/true);
      }));
  while (const DatabaseRecord* database = context_.catalog.find_database(key.first)) {
    if (!database->split || database->split->stage.parent_id != key.second) {
      if (const ShardInfo* left = database->map.find_left_child(key.second)) co_return left->id;
      co_return make_error(ErrorCode::kConflict, "the division of partition_id={} was aborted",
                           key.second);
    }
    co_await context_.writer.wait_for_change(context_.runtime.get_time() + 1s);
  }
  co_return make_missing_database_error(key.first);
}

Result<SplitShardRequest::Response> SplitCoordinator::report_split(const DatabaseRecord& database,
                                                                   ShardId split_id) const {
  const ShardMap map = database.map.get_logical_map();
  for (const ShardId child_id : {split_id, get_right_child_id(split_id)}) {
    if (map.find_shard(child_id) != nullptr) continue;
    return make_error(ErrorCode::kConflict, "the split's shard_id={} has been retired", child_id);
  }
  const ShardInfo& left = *map.find_shard(split_id);
  if (left.state == ShardState::kAborted) {
    return make_error(ErrorCode::kConflict,
                      "the split of shard_id={} was aborted by a controller of release 0.1; the "
                      "shard is unchanged",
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
    const bool is_division = *split.stage.is_division;
    if (!is_division) kSplits.get_counter({{"outcome", outcome}}).Increment();
    log_info(is_division ? "division_finished" : "split_finished",
             {{"database_id", database_id},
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
      database_id,
      [this, split, map](auto& edit) { return finish_split(edit, split, map, context_.placer); }));
  if (*split.stage.is_division) co_return map.get_shard(split.stage.split_id);
  co_return map.get_logical_map().get_shard(get_logical_split_id(map, split));
}

// Returns a committed map in which the split is decided.
Task<Result<ShardMap>> SplitCoordinator::decide_split(DatabaseId database_id,
                                                      const SplitRecord& split) {
  const ShardId split_id = split.stage.split_id;
  co_await context_.hold_at_hook("hold.split.recorded");
  if (*split.boundary_split) {
    co_return co_await context_.change_map(database_id, **split.boundary_split);
  }
  // For a resumed split, this returns the log's present state.
  CO_ASSIGN_OR_RETURN(ShardMap map, co_await context_.change_map(database_id, split.stage));
  if (is_test_hook_active("defect.controller.decide_split_outside_log")) {
    map = context_.catalog.get_databases().at(database_id).record.map;
    CO_ASSIGN_OR_RETURN(map, apply_map_change(map, split.stage, Lsn{}));
    co_return apply_map_change(map, AbortSplit{split_id}, Lsn{});
  }
  if (map.find_shard(split_id)->state != ShardState::kStaged) co_return map;
  co_await context_.hold_at_hook("hold.split.staged");
  CO_RETURN_IF_ERROR(co_await place_children(database_id, split, map));
  co_await context_.hold_at_hook("hold.split.placed");
  co_await wait_until_children_attached(database_id, split_id);
  co_await context_.hold_at_hook("hold.split.ready");
  if (is_test_hook_active("fault.controller.abort_split")) {
    co_return co_await context_.change_map(database_id, AbortSplit{split_id});
  }
  co_return co_await context_.change_map(database_id, CommitSplit{split_id});
}

Task<> SplitCoordinator::wait_until_children_attached(DatabaseId database_id, ShardId split_id) {
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr) co_return;
  std::vector<Task<Status>> waits;
  for (const ShardId child_id : {split_id, get_right_child_id(split_id)}) {
    for (const WorkerId& worker : database->find_shard(child_id)->replicas) {
      waits.push_back(wait_until_attached(worker, {database_id, child_id}));
    }
  }
  co_await wait_for_all(context_.runtime, std::move(waits));
}

Task<Status> SplitCoordinator::wait_until_attached(WorkerId worker, ShardKey key) const {
  Runtime& runtime = context_.runtime;
  const TimePoint deadline = runtime.get_time() + kAttachTimeout;
  for (Backoff backoff(runtime, 1ms, 4ms);; co_await backoff.sleep()) {
    const Duration timeout = deadline - runtime.get_time();
    if (timeout <= 0s || !context_.monitor.is_up(worker.node_name)) {
      co_return make_error(ErrorCode::kTimeout, "shard_id={} is not attached", key.second);
    }
    const GetShardStatusRequest request{key.first, key.second};
    if (co_await context_.call_worker(worker, request, timeout)) co_return {};
  }
}

Task<Status> SplitCoordinator::place_children(DatabaseId database_id, const SplitRecord& split,
                                              ShardMap map) {
  const ShardId parent_id = split.stage.parent_id;
  const ShardId left_id = split.stage.split_id;
  const std::string parent_key = make_pointer_key(database_id, parent_id);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto parent,
                        co_await load_record<PointerRecord>(context_.metadata_store, parent_key));
    auto add_children = [parent_id, left_id, map,
                         pointer = parent.record.pointer](auto& edit) -> Status {
      DatabaseRecord& database = edit.record;
      if (database.find_shard(left_id) != nullptr) return {};
      const ShardRecord placement = *database.find_shard(parent_id);
      for (const ShardId child_id : {left_id, get_right_child_id(left_id)}) {
        database.shards.push_back({child_id, placement.replicas, placement.needs_warm_replica,
                                   placement.leaving_node_name});
        database.shards.back().former_primary_name = placement.former_primary_name;
        edit.extra_writes.push_back({make_pointer_key(database.id, child_id),
                                     encode_record(PointerRecord{child_id, pointer})});
      }
      return adopt_map(edit, map);
    };
    // The objects of a superseded pointer may have been collected, so it must not be copied.
    const Status status = co_await context_.writer.update_database(
        database_id, std::move(add_children), {{parent_key, parent.revision}});
    if (status || status.error().code != ErrorCode::kConflict) co_return status;
  }
}

}  // namespace pagestore
