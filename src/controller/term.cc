#include "controller/term.h"

#include "base/log.h"
#include "base/test_hook.h"
#include "controller/health/reachability.h"
#include "metadata/cluster_version.h"
#include "metadata/recovery_records.h"
#include "protocol/admin_messages.h"

namespace pagestore {
namespace {

constexpr Duration kProbeTimeout = 300ms;
constexpr Duration kMinOutageDuration = 5s;
// A new cluster numbers its databases from 1 for this long.
constexpr Duration kConsecutiveIdDuration = 10min;
constexpr uint64_t kMaxLaterSkipCount = uint64_t{1} << 20;  // After the first skip of a term.

// Decides whether to replace a holder that has not written for silence.
Task<bool> has_controller_failed(WorkerContext& context, const ControllerOptions& options,
                                 TermRecord term, Duration silence) {
  const std::string& holder_name = term.node_name;
  if (holder_name.empty()) co_return true;
  // A later incarnation has replaced this process, and is treated like any other holder.
  if (holder_name == context.node.name && term.incarnation <= context.node.incarnation)
    co_return true;
  if (silence < 2 * options.renewal_interval) co_return false;
  const auto holder =
      co_await load_record<NodeRecord>(context.metadata_store, make_node_key(holder_name));
  if (!holder) co_return false;
  if (holder->record.worker_addresses.empty()) co_return true;
  const auto status = co_await context.endpoint.call(holder->record.worker_addresses.front(),
                                                     GetControllerStatusRequest{}, kProbeTimeout);
  // A holder that waits for a slow etcd is not replaced: its successor would wait as well.
  if (status && status->is_active && status->node_name == holder_name) co_return false;
  const bool is_refused = !status && (status.error().code == ErrorCode::kUnavailable ||
                                      status.error().code == ErrorCode::kNotLeader);
  co_return is_refused || silence >= options.takeover_timeout;
}

void report_write_failure(Runtime& runtime, const Error& error, TimePoint& next_report_time) {
  if (error.code == ErrorCode::kConflict || runtime.get_time() < next_report_time) return;
  next_report_time = runtime.get_time() + 10s;
  log_warning("etcd_write_failed", {{"error", error}});
}

// Skips use only the first half of a generation's IDs, so they cannot exhaust it.
uint64_t compute_max_skip_count(const TermRecord& record) {
  constexpr uint64_t kSkippableCount = kGenerationSpan / 2;
  const uint64_t used_count = std::min(record.last_database_id % kGenerationSpan, kSkippableCount);
  return (kSkippableCount - used_count) / 1024;
}

}  // namespace

DatabaseId Term::allocate_database_id(bool has_restarted_log_server) {
  // The cluster may have been reverted to a snapshot. Clients can still have the IDs that followed
  // the snapshot, so the term continues at a random distance. A snapshot with this process's memory
  // repeats its random numbers, but not the time of a request.
  // A newly added controller sees a revert as an earlier term and restarted log servers.
  const bool has_restarted = record_.incarnation % kGenerationSpan > 1 ||
                             (record_.term % kGenerationSpan > 1 && has_restarted_log_server);
  uint64_t max_skip_count = compute_max_skip_count(record_);
  if (std::exchange(has_allocated_id_, true)) {
    max_skip_count = std::min(max_skip_count, kMaxLaterSkipCount);
  }
  const Duration age = context_.runtime.get_time() - start_time_;
  if (has_restarted || age >= kConsecutiveIdDuration) {
    const std::string entropy = fmt::format("{} {}", record_.term_id, age / 1ns);
    record_.last_database_id += std::hash<std::string>()(entropy) % (max_skip_count + 1);
  }
  return DatabaseId{++record_.last_database_id};
}

Duration Term::get_uninterrupted_duration() const {
  const TimePoint now = context_.runtime.get_time();
  return now - commit_time_ < kMinOutageDuration ? now - resumption_time_ : Duration::zero();
}

Task<Term> Term::acquire(WorkerContext& context, const ControllerOptions& options) {
  Runtime& runtime = context.runtime;
  uint64_t seen_revision = 0;
  TimePoint change_time = runtime.get_time();
  TimePoint report_time = runtime.get_time();
  ReachabilityComparator comparator(context);
  for (;; co_await sleep_for(runtime, options.renewal_interval / 2)) {
    const auto current = co_await load_record<TermRecord>(context.metadata_store, kTermKey);
    // Nobody can write while etcd is unavailable, so that time does not count as silence.
    if (!current || current->revision != seen_revision) change_time = runtime.get_time();
    if (!current) continue;
    seen_revision = current->revision;
    const Duration silence = runtime.get_time() - change_time;
    if (!comparator.should_replace_holder(current->record) &&
        !co_await has_controller_failed(context, options, current->record, silence)) {
      continue;
    }
    // A controller that was removed while it was paused can have missed an activation.
    const auto has_same_version = co_await adopt_cluster_version(context.metadata_store);
    if (!has_same_version) {
      report_write_failure(runtime, has_same_version.error(), report_time);
      continue;
    }
    const TermRecord record{.node_name = context.node.name,
                            .incarnation = context.node.incarnation,
                            .term = current->record.term + 1,
                            .last_database_id = current->record.last_database_id,
                            .term_id = runtime.get_random() | 1};
    const Result<uint64_t> revision = co_await context.metadata_store.commit(
        {{{kTermKey, seen_revision}, {kRecoveryKey, 0}, *has_same_version},
         {{kTermKey, encode_record(record)},
          {make_ended_term_key(current->record.term), encode_record(current->record)}}});
    if (revision) co_return Term(context, record, *revision);
    report_write_failure(runtime, revision.error(), report_time);
  }
}

Task<Result<uint64_t>> Term::commit(Transaction transaction) {
  ++record_.transaction_count;
  const TermRecord proposed = record_;
  if (!is_test_hook_active("defect.controller.write_without_term")) {
    transaction.conditions.push_back({.key = kTermKey, .value = committed_value_});
  }
  transaction.writes.push_back({kTermKey, encode_record(proposed)});
  clock_.store_time(transaction);
  Backoff backoff(context_.runtime, 10ms, 200ms);
  TimePoint report_time = context_.runtime.get_time() + 1s;
  while (true) {
    // All attempts compare the same value, so at most one of them takes effect.
    Result<uint64_t> revision = co_await context_.metadata_store.commit(transaction);
    if (!revision && revision.error().code == ErrorCode::kConflict) {
      revision = co_await resolve_conflict(proposed);
    }
    if (revision) {
      revision_ = *revision;
      committed_value_ = encode_record(proposed);
      committed_database_id_ = proposed.last_database_id;
      committed_position_ = get_history_position(proposed);
      const TimePoint now = context_.runtime.get_time();
      if (now - std::exchange(commit_time_, now) >= kMinOutageDuration) resumption_time_ = now;
    }
    if (revision || !is_transient(revision.error().code)) co_return revision;
    report_write_failure(context_.runtime, revision.error(), report_time);
    co_await backoff.sleep();
  }
}

Task<Result<uint64_t>> Term::resolve_conflict(TermRecord proposed) {
  CO_ASSIGN_OR_RETURN(const auto current,
                      co_await load_record<TermRecord>(context_.metadata_store, kTermKey));
  // An earlier attempt took effect, and its reply was lost.
  if (current.record == proposed) co_return current.revision;
  if (current.revision == revision_) {
    co_return make_error(ErrorCode::kConflict, "a condition of the transaction does not hold");
  }
  co_return make_error(ErrorCode::kFenced, "term={} has been replaced by term={} of {}",
                       proposed.term, current.record.term, current.record.node_name);
}

}  // namespace pagestore
