#include "shard/ingest/progress_reporter.h"

#include <cmath>

#include "base/metrics.h"

namespace pagestore {
namespace {

constexpr uint64_t kByteInterval = 8 * kMiB;
constexpr Duration kTimeInterval = 100ms;
constexpr uint64_t kMinReportedBytes = 256 * kKiB;
constexpr Duration kBusyDuration = 300ms;
// The event loop is saturated after a backlog of the first duration, and while that slows the
// writer, after one of the second.
constexpr Duration kFirstSaturationDuration = 100ms;
constexpr Duration kSaturationDuration = 20ms;

Counter& saturated_seconds = get_counter("shard_saturated_seconds_total",
                                         "Time for which replicas slowed writers for lack of CPU");
Counter& pressured_seconds = get_counter("shard_write_pressure_seconds_total",
                                         "Time for which replicas reported write pressure");

// An import does not advance the LSN.
uint64_t count_progress_bytes(const ProgressReporter::ReplicaState& state) {
  return state.lsn == Lsn{} ? state.ingested_bytes : state.lsn.value;
}

}  // namespace

ProgressReporter::ReplicaState ProgressReporter::get_reported_state() {
  ReplicaState state = get_state_();
  if (state.has_been_live) return state;
  if (const Duration age = scheduler_.get_time() - creation_time_; age < kCatchUpGracePeriod) {
    state.is_serving &= state.has_waiting_reads && age >= kAwaitedCatchUpGracePeriod;
    state.write_pressure = 0;
  }
  return state;
}

// The intervals are aligned, so that the replicas of one channel report in one write.
bool ProgressReporter::take_due_report(const ReplicaState& state, TimePoint now) {
  const uint64_t byte_count = count_progress_bytes(state);
  // A slow catch-up must not let its report expire, or its lag would be accepted anew each time.
  const uint64_t min_bytes =
      state.has_waiting_reads && !state.has_been_live ? 1 : kMinReportedBytes;
  if (byte_count / kByteInterval == reported_byte_count_ / kByteInterval &&
      (byte_count < reported_byte_count_ + min_bytes ||
       now.time_since_epoch() / kTimeInterval == report_time_.time_since_epoch() / kTimeInterval)) {
    return false;
  }
  reported_byte_count_ = byte_count;
  report_time_ = now;
  return true;
}

// Replicas with little traffic neither report nor slow their writers until they have to pause.
void ProgressReporter::report_if_due() {
  if (frequent_task_.get_task_count() > 0) return;
  const ReplicaState state = get_reported_state();
  const TimePoint now = scheduler_.get_time();
  if (!state.is_serving) return;
  const bool is_due = take_due_report(state, now);
  const bool is_importing = state.lsn == Lsn{} && state.ingested_bytes > 0;
  if (now - report_time_ >= kBusyDuration && !is_importing && !state.is_paused) return;
  if (state.write_pressure > 0 || state.backlog_duration >= kFirstSaturationDuration) {
    return frequent_task_.spawn(report_frequently());
  }
  if (is_due) send_report_({.lsn = state.lsn});
}

Task<> ProgressReporter::report_frequently() {
  constexpr double kIntervalSeconds = std::chrono::duration<double>(kShortInterval).count();
  TimePoint relief_time = scheduler_.get_time();
  TimePoint end_time = relief_time;
  double previous_pressure = 0;
  Lsn previous_lsn;
  for (ReplicaState state = get_reported_state(); state.is_serving; state = get_reported_state()) {
    const TimePoint now = scheduler_.get_time();
    const bool is_saturated = state.backlog_duration >= kSaturationDuration;
    if (is_saturated) end_time = now + StreamProgress::kSaturationLimitDuration + kShortInterval;
    if (state.write_pressure == 0 && now >= end_time) break;
    if (state.write_pressure == 0 || state.write_pressure < previous_pressure) relief_time = now;
    // A first catch-up advances only without pressure, and can restore that between two reports.
    if (!state.has_been_live && state.lsn > previous_lsn) relief_time = now;
    previous_pressure = state.write_pressure;
    previous_lsn = state.lsn;
    if (now - relief_time < kMaxFlushStall) {
      send_report_(
          {.lsn = state.lsn,
           .write_pressure_permille = static_cast<uint32_t>(std::ceil(1000 * state.write_pressure)),
           .is_saturated = is_saturated});
      if (is_saturated) saturated_seconds.Increment(kIntervalSeconds);
      if (state.write_pressure > 0) pressured_seconds.Increment(kIntervalSeconds);
    }
    co_await sleep_for(scheduler_, kShortInterval - now.time_since_epoch() % kShortInterval);
  }
  send_report_({.lsn = get_reported_state().lsn});
  report_time_ = scheduler_.get_time();
}

}  // namespace pagestore
