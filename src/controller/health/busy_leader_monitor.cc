#include "controller/health/busy_leader_monitor.h"

#include "base/log.h"
#include "controller/placement/placement_repair.h"
#include "protocol/stream_messages.h"

namespace pagestore {
namespace {

constexpr Duration kProbeInterval = 10ms;
constexpr Duration kProbeTimeout = 2s;
// A probe is overdue after this time plus twice the recent peak of its round trip.
constexpr Duration kMinOverdueDelay = 30ms;
// The peak falls by this fraction with each probe, which halves it in about 2 s.
constexpr int kPeakDecayDivisor = 256;
// The followers must then see no commit for this long.
constexpr Duration kCommitObservationDuration = 30ms;
// Each leader costs 100 probes a second, so further ones need this multiple of the busy rate.
constexpr size_t kMaxLeaderCount = 4;
constexpr uint64_t kExcessRateFactor = 8;
constexpr Duration kReportLifetime = 2s;
// An append that stalls each leader in turn, such as a record of 100 MB, must be able to commit.
constexpr Duration kMinReplacementInterval = 1min;

}  // namespace

void BusyLeaderMonitor::record_report(const WorkerId& leader, DatabaseId database_id,
                                      uint64_t bytes_per_second) {
  const bool has_spare_probes =
      report_times_.size() < kMaxLeaderCount || report_times_.contains(leader);
  if (bytes_per_second <
      context_.options.busy_log_bytes_per_second * (has_spare_probes ? 1 : kExcessRateFactor)) {
    return;
  }
  const auto [entry, is_new] = report_times_.try_emplace(leader);
  entry->second[database_id] = context_.runtime.get_time();
  if (is_new) tasks_.spawn(run_probes(leader));
}

// Time is counted in intervals, so a pause of the controller adds one interval of silence.
Task<> BusyLeaderMonitor::run_probes(WorkerId leader) {
  Runtime& runtime = context_.runtime;
  std::map<DatabaseId, TimePoint>& report_times = report_times_.at(leader);
  // An operator who has raised suspicion_timeout expects longer stalls.
  const Duration min_delay = kMinOverdueDelay + std::max(context_.options.suspicion_timeout -
                                                             ControllerOptions().suspicion_timeout,
                                                         Duration());
  std::optional<Duration> peak_round_trip;
  while (!report_times.empty()) {
    const ProbeFuture probe = context_.call_worker(leader, ProbeRequest{}, kProbeTimeout);
    TaskGroup replacements;
    bool is_overdue = false;
    Duration silence{};
    do {
      co_await sleep_for(runtime, kProbeInterval);
      silence += kProbeInterval;
      if (probe.is_ready() || !peak_round_trip || silence < min_delay + 2 * *peak_round_trip ||
          std::exchange(is_overdue, true)) {
        continue;
      }
      for (const auto& [database_id, time] : report_times) {
        replacements.spawn(replace_stalled_leader(leader, database_id, probe));
      }
    } while (!probe.is_ready());
    const Duration peak = peak_round_trip.value_or(Duration());
    peak_round_trip = std::max(silence - kProbeInterval, peak - peak / kPeakDecayDivisor);
    std::erase_if(report_times, [&](const auto& entry) {
      return runtime.get_time() > entry.second + kReportLifetime;
    });
  }
  report_times_.erase(leader);
}

// A leader whose link is full, or that only the controller cannot reach, still commits.
Task<> BusyLeaderMonitor::replace_stalled_leader(WorkerId leader, DatabaseId database_id,
                                                 const ProbeFuture& probe) {
  Runtime& runtime = context_.runtime;
  std::erase_if(replacement_times_, [&](const auto& entry) {
    return runtime.get_time() > entry.second + kMinReplacementInterval;
  });
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr || !database->log.is_leader(leader) ||
      !database->log.leaving_members.empty() || replacement_times_.contains(database_id)) {
    co_return;
  }
  const LogRecord log = database->log;
  const Result<uint64_t> first_index = co_await fetch_commit_index(database_id, log);
  if (!first_index) co_return;
  co_await sleep_for(runtime, kCommitObservationDuration);
  const Result<uint64_t> last_index = co_await fetch_commit_index(database_id, log);
  if (!last_index || *last_index != *first_index || probe.is_ready()) co_return;
  replacement_times_[database_id] = runtime.get_time();
  log_info("busy_leader_stalled", {{"database_id", database_id}, {"server", leader.node_name}});
  // After a failure, ServerMonitor still replaces the leader.
  std::ignore = context_.writer.update_database(
      database_id, [&context = context_, epoch = log.epoch](auto& edit) -> Status {
        if (edit.record.log.epoch == epoch) rotate_log_leader(context, edit.record);
        return {};
      });
}

Task<Result<uint64_t>> BusyLeaderMonitor::fetch_commit_index(DatabaseId database_id,
                                                             const LogRecord& log) const {
  uint64_t max_index = 0;
  for (const LogMemberRecord& member : log.members) {
    if (log.is_leader(member.worker)) continue;
    CO_ASSIGN_OR_RETURN(const uint64_t index,
                        co_await context_.call_worker(
                            member.worker, ProbeStreamRequest{database_id}, kProbeTimeout));
    max_index = std::max(max_index, index);
  }
  co_return max_index;
}

}  // namespace pagestore
