#include "shard/findings/finding_reporter.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "base/metrics.h"
#include "base/test_hook.h"
#include "metadata/worker_catalog.h"
#include "protocol/branch_messages.h"
#include "runtime/retry.h"
#include "shard/findings/read_lease.h"
#include "storage/verification/evidence.h"

namespace pagestore {
namespace {

// The failures of a recurring error share their entries.
constexpr Duration kMinReportInterval = 100ms;
constexpr Duration kMaxReportInterval = 1s;

Counter& finding_counter = get_counter("shard_committed_findings_total",
                                       "Findings that this server has committed to logs");

Task<Status> share_finding(const WorkerContext& worker, ShareFindingRequest request) {
  CO_ASSIGN_OR_RETURN(const Address address,
                      co_await load_controller_address(worker.metadata_store));
  CO_RETURN_IF_ERROR(co_await worker.endpoint.call(address, request, kControllerAttemptTimeout));
  co_return {};
}

// A page derives only from itself and its copies, but an FSM key from many heap pages.
bool can_affect_read(const storage::Quarantine& failures, const std::optional<PageKey>& key) {
  if (!key || key->fork == Fork::kFsm) return !failures.is_empty();
  const auto spans_key = [&](const PageKey& first, const PageKey& last) {
    PageKey copy = *key;
    copy.relation.directory = first.relation.directory;
    return first.relation.directory != last.relation.directory || (first <= copy && copy <= last);
  };
  return std::ranges::any_of(
             failures.failed_keys,
             [&](const FailedKey& failure) { return spans_key(failure.key, failure.key); }) ||
         std::ranges::any_of(failures.failed_ranges, [&](const FailedRange& range) {
           return spans_key(range.first_key, range.last_key);
         });
}

}  // namespace

void FindingReporter::on_failures_changed() {
  has_store_changed_ = true;
  if (!is_reporting()) task_.spawn(run_reports());
}

storage::Quarantine FindingReporter::take_new_failures() {
  if (!std::exchange(has_store_changed_, false)) return {};
  storage::Quarantine failures = store_->list_failures();
  storage::Quarantine new_failures = failures;
  new_failures.remove_failures(listed_failures_);
  if (store_->has_unconfirmed_failures()) {
    listed_failures_.add_failures(new_failures);  // The list omits the published ones.
  } else {
    listed_failures_ = std::move(failures);
  }
  return new_failures;
}

void FindingReporter::apply_finding(const LogFinding& finding, Lsn end_lsn, bool is_committed) {
  const storage::Quarantine failures =
      storage::select_failures(finding, range_, database_.get_map().stripe_size_pages, end_lsn);
  if (failures.is_empty()) return;
  uncommitted_failures_.add_failures(take_new_failures());
  store_->add_failures(failures);
  // The reporter of a shared finding can have failed before it has reached the other databases.
  if (!is_committed || finding.is_shared) return;
  // The store can have merged them into wider entries, which the log lacks.
  storage::Quarantine new_failures = take_new_failures();
  record_commit(new_failures);
  new_failures.remove_failures(failures);
  uncommitted_failures_.add_failures(new_failures);
}

bool FindingReporter::are_failures_final(std::optional<PageKey> key) {
  uncommitted_failures_.add_failures(take_new_failures());
  remove_final_failures();
  if (store_->has_unconfirmed_failures()) {
    // The publication of a failure makes it unconfirmed, and can follow the end of run_reports.
    if (!is_reporting()) task_.spawn(run_reports());
    return false;
  }
  return !can_affect_read(uncommitted_failures_, key) &&
         std::ranges::none_of(commits_, [&](const CommittedFailures& commit) {
           return can_affect_read(commit.failures, key);
         });
}

LogFinding FindingReporter::make_pending_finding() {
  uncommitted_failures_.add_failures(take_new_failures());
  remove_final_failures();
  storage::Quarantine failures = uncommitted_failures_;
  for (const CommittedFailures& commit : commits_) failures.add_failures(commit.failures);
  return {std::move(failures.failed_keys), std::move(failures.failed_ranges), range_};
}

void FindingReporter::record_commit(storage::Quarantine failures) {
  remove_final_failures();
  if (failures.is_empty() || is_test_hook_active("defect.shard.skip_lease_expiry_wait")) return;
  commits_.push_back({std::move(failures), runtime_.get_time() + kReadLeaseExpiryWait});
}

void FindingReporter::remove_final_failures() {
  const TimePoint now = runtime_.get_time();
  while (!commits_.empty() && commits_.front().final_time <= now) commits_.pop_front();
}

Task<> FindingReporter::run_reports() {
  Backoff backoff(runtime_, kMinReportInterval, kMaxReportInterval);
  co_await yield_to_io(runtime_);
  do {
    uncommitted_failures_.add_failures(take_new_failures());
    Status status;
    while (status && !uncommitted_failures_.is_empty()) status = co_await commit_next_finding();
    if (!status) {
      log_warning("finding_commit_failed", {{"database_id", database_.get_id()},
                                            {"range", to_string(range_)},
                                            {"error", status.error()}});
    }
    if (const std::shared_ptr<ShardStore> store = store_; store->has_unconfirmed_failures()) {
      std::ignore = co_await store->confirm_failures();  // The loop repeats it.
    }
    co_await backoff.sleep();
  } while (has_store_changed_ || !uncommitted_failures_.is_empty() ||
           store_->has_unconfirmed_failures());
}

Task<Status> FindingReporter::commit_next_finding() {
  storage::Quarantine failures;
  std::ranges::copy(
      uncommitted_failures_.failed_keys | std::views::take(LogFinding::kMaxFailureCount),
      std::back_inserter(failures.failed_keys));
  std::ranges::copy(
      uncommitted_failures_.failed_ranges |
          std::views::take(LogFinding::kMaxFailureCount - failures.failed_keys.size()),
      std::back_inserter(failures.failed_ranges));
  for (FailedKey& failure : failures.failed_keys) {
    failure.cause.resize(std::min(failure.cause.size(), LogFinding::kMaxCauseBytes));
  }
  const LogFinding finding{failures.failed_keys, failures.failed_ranges, range_};
  CO_ASSIGN_OR_RETURN(const bool is_shared,
                      co_await database_.get_client().append_finding(finding));
  if (is_shared) {
    // A repetition of the whole function would add an entry to the log each time.
    co_await retry_until_success(
        runtime_, kMinReportInterval, kMaxReportInterval,
        [&] { return share_finding(database_.get_worker(), {database_.get_id(), finding}); },
        [&](const Error& error) {
          log_warning("finding_commit_failed",
                      {{"database_id", database_.get_id()}, {"error", error}});
        });
  }
  finding_counter.Increment();
  uncommitted_failures_.remove_failures(failures);
  record_commit(std::move(failures));
  co_return {};
}

}  // namespace pagestore
