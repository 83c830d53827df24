#include "controller/placement/repair_queue.h"

#include "base/test_hook.h"
#include "controller/placement/placement_repair.h"
#include "controller/placement/primary_return.h"

namespace pagestore {
namespace {

// About two transactions, so that an urgent repair never waits behind a long queue.
constexpr size_t kMaxQueuedRepairCount = 180;
constexpr Duration kActivityLifetime = 30s;
// Gives each appointed leader time for its election before the next one is tried.
constexpr Duration kMinReportInterval = 500ms;
constexpr Duration kLogSampleInterval = 1s;
// An idle log is not reported, so its last sample expires.
constexpr Duration kLogSampleLifetime = 5s;
constexpr Duration kDrainingLeaderDuration = 5s;  // See LeaderRotation.

}  // namespace

RepairQueue::RepairQueue(const TermContext& context) : context_(context) {
  tasks_.spawn(run_repairs());
  tasks_.spawn(expire_activity());
}

void RepairQueue::schedule_database(DatabaseId database_id) {
  (activity_times_.contains(database_id) ? urgent_ids_ : idle_ids_).insert(database_id);
  signal_.notify_all();
}

void RepairQueue::schedule_server(const std::string& node_name) {
  for (const DatabaseId id : context_.catalog.find_server(node_name)->database_ids) {
    schedule_database(id);
  }
  for (const DatabaseId id : std::exchange(blocked_ids_, {})) schedule_database(id);
}

void RepairQueue::record_activity(DatabaseId database_id) {
  activity_times_[database_id] = context_.runtime.get_time();
  if (idle_ids_.erase(database_id) != 0) urgent_ids_.insert(database_id);
}

void RepairQueue::sample_log_rate(const LogActivity& activity) {
  const TimePoint now = context_.runtime.get_time();
  LogSample& sample =
      log_samples_.try_emplace(activity.database_id, LogSample{now, activity.commit_lsn})
          .first->second;
  if (now - sample.time < kLogSampleInterval) return;
  const uint64_t min_bytes =
      context_.options.busy_log_bytes_per_second * ((now - sample.time) / 1ms) / 1000;
  sample = {now, activity.commit_lsn, activity.commit_lsn >= sample.commit_lsn + min_bytes};
}

bool RepairQueue::is_log_busy(DatabaseId database_id) const {
  if (is_test_hook_active("force.controller.busy_log")) return true;
  const auto sample = log_samples_.find(database_id);
  return sample != log_samples_.end() && sample->second.is_busy &&
         context_.runtime.get_time() - sample->second.time < kLogSampleLifetime;
}

void RepairQueue::handle_log_report(const DatabaseRecord& database, const LogActivity& activity) {
  if (activity.commit_lsn != Lsn{}) sample_log_rate(activity);
  const bool has_left = activity.has_desired_members && !database.log.leaving_members.empty();
  if (activity.epoch != database.log.epoch) return;
  if (!activity.needs_new_leader && !has_left) {
    reports_.erase(database.id);  // The leader has recovered while its repair was queued.
    return;
  }
  const TimePoint now = context_.runtime.get_time();
  const auto [entry, is_first] = report_times_.try_emplace(database.id, now);
  if (!is_first && now - entry->second < kMinReportInterval) return;
  entry->second = now;
  reports_[database.id] = activity;
  schedule_database(database.id);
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
  if (!repair_shards(context_, database, is_log_busy(database.id)) || !is_log_complete) {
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

Task<> RepairQueue::run_repairs() {
  while (true) {
    while (urgent_ids_.empty() && idle_ids_.empty()) co_await signal_.wait();
    absl::btree_set<DatabaseId>& ids = urgent_ids_.empty() ? idle_ids_ : urgent_ids_;
    std::vector<std::pair<DatabaseId, Future<Status>>> repairs;
    while (repairs.size() < kMaxQueuedRepairCount && !ids.empty()) {
      const DatabaseId id = ids.extract(ids.begin()).value();
      repairs.emplace_back(id, context_.writer.update_database(
                                   id, [this](auto& edit) { return repair_database(edit); }));
    }
    for (auto& [id, repair] : repairs) {
      const Status status = co_await repair;
      if (status) continue;
      reports_.erase(id);
      if (is_transient(status.error().code)) idle_ids_.insert(id);
    }
    co_await yield_to_io(context_.runtime);
  }
}

Task<> RepairQueue::expire_activity() {
  while (true) {
    co_await sleep_for(context_.runtime, kActivityLifetime);
    const TimePoint oldest_time = context_.runtime.get_time() - kActivityLifetime;
    absl::erase_if(log_samples_,
                   [&](const auto& entry) { return entry.second.time < oldest_time; });
    for (auto* times : {&activity_times_, &report_times_}) {
      absl::erase_if(*times, [&](const auto& entry) { return entry.second < oldest_time; });
    }
  }
}

}  // namespace pagestore
