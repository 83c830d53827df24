#include "controller/placement/repair_queue.h"

#include "base/metrics.h"
#include "controller/placement/placement_repair.h"

namespace pagestore {
namespace {

Counter& examination_counter =
    get_counter("controller_repair_examinations_total", "Databases examined for a repair");
Counter& needless_examination_counter =
    get_counter("controller_repair_needless_examinations_total",
                "Examinations after which the database's record was unchanged");
Counter& wait_time_counter =
    get_counter("controller_repair_wait_seconds_total",
                "Time that active databases have waited in the queue of repairs");

// An active database waits for at most one transaction of idle ones. A larger batch of active
// databases keeps their transactions full although some examinations change nothing.
constexpr size_t kIdleBatchCount = CatalogWriter::kBatchWriteCount;
constexpr size_t kActiveBatchCount = 4 * CatalogWriter::kBatchWriteCount;
// Gives each appointed leader time for its election before the next one is tried.
constexpr Duration kMinReportInterval = 500ms;
constexpr Duration kDrainingLeaderDuration = 5s;  // See LeaderRotation.

}  // namespace

RepairQueue::RepairQueue(const TermContext& context, const ActivityTracker& activity)
    : context_(context), activity_(activity) {
  tasks_.spawn(run_repairs());
}

void RepairQueue::count_wait_time() {
  const TimePoint now = context_.runtime.get_time();
  const Duration elapsed = now - std::exchange(wait_count_time_, now);
  wait_time_counter.Increment(elapsed / 1.0s * static_cast<double>(active_ids_.size()));
}

void RepairQueue::schedule_database(DatabaseId database_id) {
  if (activity_.is_active(database_id)) {
    count_wait_time();
    active_ids_.push_back(database_id);
  } else {
    idle_ids_.push_back(database_id);
  }
  signal_.notify_all();
}

void RepairQueue::schedule_blocked_databases() {
  for (const DatabaseId id : std::exchange(blocked_ids_, {})) schedule_database(id);
}

void RepairQueue::update_deferrals(const std::string& node_name) {
  for (const DatabaseId id : deferred_.update_server(node_name)) schedule_database(id);
}

void RepairQueue::schedule_server(const std::string& node_name) {
  update_deferrals(node_name);
  for (const DatabaseId id : context_.catalog.find_server(node_name)->database_ids) {
    schedule_database(id);
  }
  schedule_blocked_databases();
}

void RepairQueue::on_health_change(const std::string& node_name, ServerHealth health) {
  update_deferrals(node_name);
  if (health == ServerHealth::kUp) return schedule_blocked_databases();
  for (const DatabaseId id : context_.catalog.find_server(node_name)->database_ids) {
    if (is_affected_by_health(*context_.catalog.find_database(id), node_name, health,
                              activity_.is_log_busy(id))) {
      schedule_database(id);
    }
  }
}

void RepairQueue::on_first_use(DatabaseId database_id) {
  bool is_queued = deferred_.erase_database(database_id);
  for (FifoSet<DatabaseId>* ids : {&requested_ids_, &idle_ids_})
    is_queued |= ids->erase(database_id);
  if (is_queued) schedule_database(database_id);
}

void RepairQueue::request_repair(DatabaseId database_id) {
  if (!deferred_.erase_database(database_id)) return;
  requested_ids_.push_back(database_id);
  signal_.notify_all();
}

void RepairQueue::handle_log_report(const DatabaseRecord& database, const LogActivity& activity) {
  const bool has_left = activity.has_desired_members && !database.log.leaving_members.empty();
  if (activity.epoch != database.log.epoch) return;
  if (!activity.needs_new_leader && !has_left) {
    reports_.erase(database.id);  // The leader has recovered while its repair was queued.
    return;
  }
  if (!recently_reported_ids_.insert(database.id).second) return;
  tasks_.spawn(end_report_interval(database.id));
  reports_[database.id] = activity;
  schedule_database(database.id);
}

Task<> RepairQueue::end_report_interval(DatabaseId database_id) {
  co_await sleep_for(context_.runtime, kMinReportInterval);
  recently_reported_ids_.erase(database_id);
}

Status RepairQueue::repair_database(CatalogWriter::DatabaseEdit& edit) {
  DatabaseRecord& database = edit.record;
  const auto report = reports_.extract(database.id);
  const auto is_reported = [&](bool LogActivity::* flag) {
    return report && report.mapped().epoch == database.log.epoch && report.mapped().*flag;
  };
  if (is_reported(&LogActivity::has_desired_members) &&
      report.mapped().route_revision >= edit.revision) {
    database.log.leaving_members.clear();
  }
  const bool is_log_complete = repair_log(context_, database, update_rotation(database));
  if (is_reported(&LogActivity::needs_new_leader)) {
    rotate_log_leader(context_, database);
    const CatalogServer* leader = context_.catalog.find_server(database.log.leader_name);
    if (leader != nullptr && leader->record.is_draining) {
      rotations_[database.id] = {database.log.epoch, context_.runtime.get_time()};
      tasks_.spawn(resume_drain(database.id));
    }
  }
  if (!repair_shards(context_, database, activity_.is_log_busy(database.id)) || !is_log_complete) {
    blocked_ids_.insert(database.id);
  }
  update_former_primaries(context_, database);
  return {};
}

LeaderRotation RepairQueue::update_rotation(const DatabaseRecord& database) {
  const auto entry = rotations_.find(database.id);
  if (entry == rotations_.end() || entry->second.epoch != database.log.epoch) {
    rotations_.erase(database.id);
    return LeaderRotation::kNever;
  }
  return context_.runtime.get_time() - entry->second.time < kDrainingLeaderDuration
             ? LeaderRotation::kRecent
             : LeaderRotation::kEarlier;
}

Task<> RepairQueue::resume_drain(DatabaseId database_id) {
  co_await sleep_for(context_.runtime, kDrainingLeaderDuration);
  schedule_database(database_id);
}

std::vector<DatabaseId> RepairQueue::take_batch() {
  count_wait_time();
  running_active_count_ = std::min(active_ids_.size(), kActiveBatchCount);
  std::vector<DatabaseId> ids;
  for (FifoSet<DatabaseId>* queue : {&active_ids_, &requested_ids_}) {
    const size_t max_count = queue == &active_ids_ ? kActiveBatchCount : kIdleBatchCount;
    while (!queue->empty() && ids.size() < max_count) ids.push_back(queue->pop_front());
    if (!ids.empty()) return ids;
  }
  ids = deferred_.take_due_databases();
  for (size_t count = ids.size(); !idle_ids_.empty() && count < kIdleBatchCount; ++count) {
    const DatabaseId id = idle_ids_.pop_front();
    const DatabaseRecord* database = context_.catalog.find_database(id);
    if (database == nullptr || reports_.contains(id) || !deferred_.try_defer(*database)) {
      ids.push_back(id);
    }
  }
  return ids;
}

Task<> RepairQueue::run_repairs() {
  const auto get_revision = [this](DatabaseId id) {
    const auto entry = context_.catalog.get_databases().find(id);
    return entry != context_.catalog.get_databases().end() ? entry->second.revision : 0;
  };
  while (true) {
    if (active_ids_.empty() && requested_ids_.empty() && idle_ids_.empty()) {
      co_await signal_.wait_until(deferred_.get_due_time());
    }
    std::vector<std::tuple<DatabaseId, uint64_t, Future<Status>>> repairs;
    for (const DatabaseId id : take_batch()) {
      repairs.emplace_back(id, get_revision(id),
                           context_.writer.update_database(
                               id, [this](auto& edit) { return repair_database(edit); }));
    }
    for (auto& [id, revision, repair] : repairs) {
      const Status status = co_await repair;
      examination_counter.Increment();
      if (get_revision(id) == revision) needless_examination_counter.Increment();
      if (status) continue;
      reports_.erase(id);
      if (is_transient(status.error().code)) schedule_database(id);
    }
    running_active_count_ = 0;
    co_await yield_to_io(context_.runtime);
  }
}

}  // namespace pagestore
