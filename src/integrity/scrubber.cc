#include "integrity/scrubber.h"

#include "base/log.h"
#include "base/metrics.h"

namespace pagestore {
namespace {

Counter& passes_counter =
    get_counter("scrub_passes_total", "Finished scrub passes of the workers.");
Counter& verified_bytes_counter =
    get_counter("scrub_verified_bytes_total", "Bytes that finished scrub passes have verified.");

constexpr size_t kMaxQueuedPassCount = 16;
constexpr int kFirstDelayDivisor = 24;

}  // namespace

Scrubber::Scrubber(Scheduler& scheduler, RpcEndpoint& endpoint, uint64_t incarnation,
                   FindingLog& findings, ScrubOptions options, Pass pass)
    : scheduler_(scheduler),
      handlers_(endpoint),
      findings_(findings),
      options_(options),
      pass_(std::move(pass)),
      report_{.incarnation = incarnation} {
  CHECK(options.mib_per_second > 0);
  handlers_.handle_request<ScrubRequest>(
      tasks_, [this](ScrubRequest request, const RpcChannelPtr& /*channel*/) {
        return answer_request(request);
      });
  const Duration delay = options_.interval / kFirstDelayDivisor;
  const Duration jitter = delay / 1000 * static_cast<int64_t>(scheduler_.get_random() % 1000);
  periodic_pass_time_ = scheduler_.get_time() + delay + jitter;
  periodic_task_.spawn(run_periodic_passes());
}

Task<Result<ScrubReport>> Scrubber::answer_request(ScrubRequest request) {
  uint64_t pass_number = 0;
  if (request.starts_pass) {
    if (requests_.size() == kMaxQueuedPassCount) {
      co_return make_error(ErrorCode::kOverloaded, "pass_count={} scrub passes are queued",
                           requests_.size());
    }
    requests_.push_back(request);
    pass_number = report_.finished_pass_count + requests_.size();
    if (requests_.size() == 1) tasks_.spawn(run_requested_passes());
  }
  ScrubReport report = report_;
  auto entry = pass_results_.find(request.database_id);
  if (entry == pass_results_.end()) entry = pass_results_.find(DatabaseId::kNone);
  if (entry != pass_results_.end()) {
    report.finish_unix_time_ms = entry->second.finish_unix_time_ms;
    report.verified_bytes = entry->second.verified_bytes;
    // A report of all databases keeps the error of a later pass over one of them.
    if (request.database_id != DatabaseId::kNone || !entry->second.error.empty()) {
      report.error = entry->second.error;
    }
  }
  report.requested_pass_number = pass_number;
  report.findings = findings_.get_findings(request.database_id);
  co_return report;
}

Task<> Scrubber::run_requested_passes() {
  while (!requests_.empty()) {
    const ScrubRequest request = requests_.front();
    if (periodic_pacer_ && request.database_id != DatabaseId::kNone) {
      periodic_pacer_->set_paused(true);
    } else {
      periodic_task_.cancel_all();
      periodic_pacer_.reset();
    }
    ScrubPacer pacer(scheduler_, request.bytes_per_second != 0 ? request.bytes_per_second
                                                               : options_.mib_per_second * kMiB);
    co_await run_pass(request.database_id, pacer);
    requests_.pop_front();
  }
  if (periodic_pacer_) {
    report_.is_running = true;
    periodic_pacer_->set_paused(false);
  } else {
    periodic_task_.spawn(run_periodic_passes());
  }
}

Task<> Scrubber::run_periodic_passes() {
  while (true) {
    co_await sleep_for(scheduler_,
                       std::max<Duration>(periodic_pass_time_ - scheduler_.get_time(), 0s));
    co_await run_pass(DatabaseId::kNone,
                      periodic_pacer_.emplace(scheduler_, options_.mib_per_second * kMiB));
    periodic_pacer_.reset();
  }
}

Task<> Scrubber::run_pass(DatabaseId database_id, ScrubPacer& pacer) {
  report_.is_running = true;
  const TimePoint start_time = scheduler_.get_time();
  const Status status = co_await pass_(database_id, pacer);
  // The next pass numbers belong to the requests that have paused this pass.
  co_await pacer.wait_until_resumed();
  if (status) findings_.close_stale_findings(database_id, start_time);
  if (!status) log_warning("scrub_incomplete", {{"error", status.error()}});
  report_.is_running = false;
  ++report_.finished_pass_count;
  report_.finish_unix_time_ms = scheduler_.get_unix_time_ms();
  report_.verified_bytes = pacer.get_verified_bytes();
  report_.error = status ? "" : to_string(status.error());
  if (database_id == DatabaseId::kNone) {
    periodic_pass_time_ = scheduler_.get_time() + options_.interval;
    pass_results_.clear();
  }
  pass_results_[database_id] = {report_.finish_unix_time_ms, report_.verified_bytes, report_.error};
  passes_counter.Increment();
  verified_bytes_counter.Increment(static_cast<double>(pacer.get_verified_bytes()));
}

}  // namespace pagestore
