#include "controller/health/activity_tracker.h"

#include "base/test_hook.h"

namespace pagestore {
namespace {

constexpr Duration kActivityLifetime = 30s;
constexpr Duration kLogSampleInterval = 1s;
// An idle log is not reported, so its last sample expires.
constexpr Duration kLogSampleLifetime = 5s;

}  // namespace

ActivityTracker::ActivityTracker(Scheduler& scheduler, const ControllerOptions& options)
    : scheduler_(scheduler), options_(options) {
  tasks_.spawn(expire_activity());
}

bool ActivityTracker::record_use(DatabaseId database_id) {
  return use_times_.insert_or_assign(database_id, scheduler_.get_time()).second;
}

bool ActivityTracker::record_commit_lsn(DatabaseId database_id, Lsn commit_lsn) {
  const TimePoint now = scheduler_.get_time();
  LogSample& sample =
      log_samples_.try_emplace(database_id, LogSample{now, commit_lsn, commit_lsn}).first->second;
  const bool has_grown = commit_lsn > sample.commit_lsn;
  sample.commit_lsn = std::max(sample.commit_lsn, commit_lsn);
  if (now - sample.time >= kLogSampleInterval) {
    sample.bytes_per_second = (sample.commit_lsn - sample.lsn) * 1000 / ((now - sample.time) / 1ms);
    sample.time = now;
    sample.lsn = sample.commit_lsn;
  }
  return has_grown;
}

uint64_t ActivityTracker::get_log_bytes_per_second(DatabaseId database_id) const {
  const auto sample = log_samples_.find(database_id);
  const bool is_recent = sample != log_samples_.end() &&
                         scheduler_.get_time() - sample->second.time < kLogSampleLifetime;
  return is_recent ? sample->second.bytes_per_second : 0;
}

bool ActivityTracker::is_log_busy(DatabaseId database_id) const {
  return is_test_hook_active("force.controller.busy_log") ||
         get_log_bytes_per_second(database_id) >= options_.busy_log_bytes_per_second;
}

Task<> ActivityTracker::expire_activity() {
  while (true) {
    co_await sleep_for(scheduler_, kActivityLifetime);
    const TimePoint oldest_time = scheduler_.get_time() - kActivityLifetime;
    absl::erase_if(log_samples_,
                   [&](const auto& entry) { return entry.second.time < oldest_time; });
    absl::erase_if(use_times_, [&](const auto& entry) { return entry.second < oldest_time; });
  }
}

}  // namespace pagestore
