#include "controller/split_coordinator.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "base/metrics.h"
#include "base/test_hook.h"
#include "controller/map_adoption.h"
#include "controller/shard_migrator.h"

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

// Starts the migration that takes one child off the server of its parent's primary.
void move_right_child(DatabaseRecord& database, const SplitRecord& split, const Placer& placer) {
  ShardRecord* child = database.find_shard(get_right_child_id(split.stage.split_id));
  const ShardRecord* left = database.find_shard(split.stage.split_id);
  if (child == nullptr || left == nullptr) return;
  const std::string source_name = child->replicas.front().node_name;
  if (source_name != left->replicas.front().node_name ||
      split.left_worker.node_name == split.right_worker.node_name) {
    return;
  }
  // A failover since the split was recorded can have promoted or removed the planned target.
  std::optional<WorkerId> target = split.right_worker;
  if (target->node_name == source_name || !placer.accepts_replicas(target->node_name)) {
    target = placer.choose_shard_worker(database, {child->replicas.front()});
  }
  const std::string leaving_name = child->leaving_node_name;
  const bool has_other_migration = !leaving_name.empty() && leaving_name != source_name;
  if (!target || (has_other_migration && placer.accepts_replicas(leaving_name))) return;
  if (has_other_migration) {
    std::erase_if(child->replicas,
                  [&](const WorkerId& replica) { return replica.node_name == leaving_name; });
  }
  const WorkerId* replica = child->find_replica(target->node_name);
  begin_migration(*child, source_name, replica != nullptr ? *replica : *target);
}

// Copies the log's decision to the record. Aborted children lose their placements and pointers.
Status finish_split(CatalogWriter::DatabaseEdit& edit, const SplitRecord& split,
                    const ShardMap& map, const Placer& placer) {
  DatabaseRecord& database = edit.record;
  RETURN_IF_ERROR(adopt_map(edit, map));
  database.split.reset();
  std::vector<FinishedSplit>& finished = database.finished_splits;
  if (finished.size() == kFinishedSplitCount) finished.erase(finished.begin());
  finished.push_back({split.request_token, split.stage.split_id});
  move_right_child(database, split, placer);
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
    if (database->split || (database->merge && database->merge->is_cancelled)) {
      const ShardId parent_id =
          database->split ? database->split->stage.parent_id : request.shard_id;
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
  CO_ASSIGN_OR_RETURN(const ShardRecord* shard, find_active_shard(database, shard_id));
  const HashRange range = database.map.find_shard(shard_id)->range;
  const Result<ShardStatus> status = co_await context_.call_worker(
      shard->replicas.front(), GetShardStatusRequest{database.id, shard_id}, 1s);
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
  ASSIGN_OR_RETURN(const ShardRecord* parent, find_active_shard(database, request.shard_id));
  RETURN_IF_ERROR(check_cut_hash(*database.map.find_shard(request.shard_id), *request.cut_hash));
  // A merge can take minutes, and is never urgent.
  if (database.merge) {
    database.merge->is_cancelled = true;
    return {};
  }
  const WorkerId& primary = parent->replicas.front();
  if (!right) right = choose_right_worker(database, *parent);
  const Address address = context_.catalog.get_address(primary);
  const StageSplit stage{database.map.get_next_shard_id(), request.shard_id, *request.cut_hash,
                         address, address};
  RETURN_IF_ERROR(apply_map_change(database.map, stage, Lsn{}));
  database.split = {request.request_token, stage, primary, *right};
  if (is_for_load) database.load_cut_hashes.push_back(stage.cut_hash);
  return {};
}

Result<SplitShardRequest::Response> SplitCoordinator::report_split(const DatabaseRecord& database,
                                                                   ShardId split_id) const {
  for (const ShardId child_id : {split_id, get_right_child_id(split_id)}) {
    if (database.map.find_shard(child_id) != nullptr) continue;
    return make_error(ErrorCode::kConflict, "the split's shard_id={} has been retired", child_id);
  }
  const ShardInfo& left = *database.map.find_shard(split_id);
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
      database_id,
      [this, split, map](auto& edit) { return finish_split(edit, split, map, context_.placer); }));
  co_return *map.find_shard(split.stage.split_id);
}

// Returns a committed map in which the split is decided.
Task<Result<ShardMap>> SplitCoordinator::decide_split(DatabaseId database_id,
                                                      const SplitRecord& split) {
  const ShardId split_id = split.stage.split_id;
  co_await context_.hold_at_hook("hold.split.recorded");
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
