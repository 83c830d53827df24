#include "log/leader/append_admission.h"

#include <absl/cleanup/cleanup.h>

#include "base/metrics.h"
#include "base/quote.h"
#include "base/test_hook.h"
#include "log/replication/follower.h"

namespace pagestore {
namespace {

Counter& throttled_seconds =
    get_counter("log_throttled_seconds_total", "Time for which appends waited for shards.");
Counter& archive_wait_seconds =
    get_counter("log_archive_wait_seconds_total", "Time for which appends waited for the archive.");
Counter& rate_limited_appends = get_counter(
    "log_rate_limited_appends_total", "Appends whose acknowledgement waited for a rate limit.");

// Of a resource of the worker, one log may hold this many times what is still free. So the logs
// that hold most are slowed first, and N of them leave 1 / (4 N + 1) to the others.
constexpr uint64_t kShareFactor = 4;
// One batch is validated while the next one forms. Later appends wait for the consumers' decision.
constexpr size_t kMaxCreditBatchCount = 2;
constexpr Duration kMaxFullJournalWait = 1s;      // A release normally takes less.
constexpr Duration kFullJournalInterval = 250ms;  // Between the calls of on_full_journal.
// An archive that has completed no upload for this long slows no append.
constexpr Duration kArchiveProgressTimeout = 1s;
// Twice what a writer sends without an acknowledgement.
constexpr size_t kMaxUnreleasedBytes = 32 * kMiB;
constexpr Duration kThrottleLifetime = 1s;

bool exceeds_share(uint64_t log_bytes, uint64_t worker_bytes, uint64_t max_worker_bytes) {
  return worker_bytes > max_worker_bytes ||
         log_bytes / kShareFactor > max_worker_bytes - worker_bytes;
}

bool is_shard_cause(ThrottleCause cause) {
  return cause == ThrottleCause::kShardLag || cause == ThrottleCause::kShardLoad ||
         cause == ThrottleCause::kShardWritePressure;
}

bool is_journal_cause(ThrottleCause cause) {
  return cause == ThrottleCause::kJournalWrites || cause == ThrottleCause::kJournalSpace;
}

// The hook fault.log.throttle.CAUSE delays each append for that cause, and "none" without one.
std::optional<CreditDenial> find_planted_denial(TimePoint arrival_time, TimePoint now) {
  for (int index = 0; index < static_cast<int>(ThrottleCause::kRateLimit); ++index) {
    const auto cause = static_cast<ThrottleCause>(index);
    const TimePoint end_time = arrival_time + (cause == ThrottleCause::kNone ? 1200ms : 100ms);
    if (now < end_time &&
        is_test_hook_active(fmt::format("fault.log.throttle.{}", get_cause_name(cause)))) {
      return CreditDenial{cause, end_time, is_shard_cause(cause) ? ShardId{2} : ShardId::kNone};
    }
  }
  return std::nullopt;
}

}  // namespace

AppendAdmission::AppendAdmission(Replica& replica, Callback on_full_journal)
    : replica_(replica),
      environment_(replica.get_environment()),
      on_full_journal_(std::move(on_full_journal)),
      has_planted_denials_(is_test_hook_active("fault.log.throttle")) {}

Result<AppendAdmission::Credit> AppendAdmission::reserve_memory(size_t byte_count) {
  size_t& worker_bytes = environment_.waiting_append_bytes;
  const size_t max_bytes = environment_.options.max_waiting_append_bytes;
  if (exceeds_share(memory_bytes_, worker_bytes, max_bytes)) {
    return make_error(ErrorCode::kOverloaded,
                      "database_id={} has byte_count={} of waiting_append_bytes={}; the worker's "
                      "limit is {}",
                      replica_.get_database_id(), memory_bytes_, worker_bytes, max_bytes);
  }
  memory_bytes_ += byte_count;
  worker_bytes += byte_count;
  return Credit(*this, &AppendAdmission::release_memory, byte_count);
}

void AppendAdmission::release_memory(size_t byte_count) {
  memory_bytes_ -= byte_count;
  environment_.waiting_append_bytes -= byte_count;
}

Task<Result<AppendAdmission::Credit>> AppendAdmission::acquire_append_credit(size_t byte_count) {
  return acquire_credit(append_queue_, byte_count);
}

Task<Result<AppendAdmission::Credit>> AppendAdmission::acquire_control_credit() {
  return acquire_credit(control_queue_, kEntryMetadataBytes);
}

// A call that is granted at once would overtake an earlier one that has yet to resume. So only the
// first call looks for credits itself, and each call does so for its successors when it resumes.
Task<Result<AppendAdmission::Credit>> AppendAdmission::acquire_credit(Queue& queue,
                                                                      size_t byte_count) {
  if (stop_cause_) co_return Failure(*stop_cause_);
  queue.waiters.push_back(
      {Promise<Result<Credit>>(environment_.runtime), byte_count, environment_.runtime.get_time()});
  const Future<Result<Credit>> future = queue.waiters.back().promise.get_future();
  const absl::Cleanup finish_call = [&] {
    --queue.call_count;
    grant_credits();
  };
  if (++queue.call_count == 1) grant_credits();
  co_return co_await future;
}

AppendAdmission::Credit AppendAdmission::make_credit(size_t byte_count) {
  credit_bytes_ += byte_count;
  return {*this, &AppendAdmission::release_credit, byte_count};
}

void AppendAdmission::release_credit(size_t byte_count) {
  CHECK(byte_count <= credit_bytes_, "byte_count={} credit_bytes={}", byte_count, credit_bytes_);
  credit_bytes_ -= byte_count;
  grant_credits();
}

void AppendAdmission::grant_credits() {
  if (control_queue_.waiters.empty() && append_queue_.waiters.empty()) return;
  const TimePoint now = environment_.runtime.get_time();
  const std::optional<CreditDenial> control_denial = serve_waiters(control_queue_, now);
  const std::optional<CreditDenial> append_denial = serve_waiters(append_queue_, now);
  record_denial(append_denial, now);
  TimePoint retry_time = kNoDeadline;
  for (const std::optional<CreditDenial>& denial : {control_denial, append_denial}) {
    if (!denial) continue;
    retry_time = std::min(retry_time, denial->retry_time);
    if (is_journal_cause(denial->cause) && journal_wait_.get_task_count() == 0) {
      journal_wait_.spawn(wait_for_journal());
    }
  }
  if (retry_time == kNoDeadline) return retry_timer_.cancel();
  retry_timer_.start(retry_time - now, [this] { handle_retry_time(); });
}

std::optional<CreditDenial> AppendAdmission::serve_waiters(Queue& queue, TimePoint now) {
  for (std::list<Waiter>& waiters = queue.waiters; !waiters.empty(); waiters.pop_front()) {
    const Waiter& waiter = waiters.front();
    if (waiter.promise.is_abandoned()) continue;
    std::optional<CreditDenial> denial = find_denial(queue, waiter.arrival_time, now);
    const TimePoint deadline = waiter.arrival_time + environment_.options.request_timeout;
    if (denial && now < deadline) {
      denial->retry_time = std::min(denial->retry_time, deadline);
      return denial;
    }
    waiter.promise.set_value(denial ? Result<Credit>(make_timeout_error(*denial))
                                    : make_credit(waiter.byte_count));
  }
  return std::nullopt;
}

std::optional<CreditDenial> AppendAdmission::find_denial(const Queue& queue, TimePoint arrival_time,
                                                         TimePoint now) {
  if (&queue == &control_queue_) return find_storage_denial(arrival_time, now);
  if (is_defect_enabled(has_planted_denials_)) {
    if (const auto denial = find_planted_denial(arrival_time, now)) return denial;
  }
  if (credit_bytes_ >= kMaxCreditBatchCount * environment_.options.max_batch_bytes) {
    return CreditDenial{};
  }
  if (const auto denial = find_storage_denial(arrival_time, now)) return denial;
  if (const auto denial = find_shard_denial(now)) return denial;
  return find_archive_denial(arrival_time, now);
}

uint64_t AppendAdmission::count_uncommitted_bytes() const {
  return replica_.count_bytes(replica_.get_commit_index(), replica_.get_last_index());
}

std::optional<CreditDenial> AppendAdmission::find_storage_denial(TimePoint arrival_time,
                                                                 TimePoint now) const {
  const LogOptions& options = environment_.options;
  if (is_journal_full(environment_)) {
    const TimePoint first_time = arrival_time + kMaxFullJournalWait;
    const int64_t call_count = now < first_time ? 0 : (now - first_time) / kFullJournalInterval + 1;
    return CreditDenial{ThrottleCause::kJournalSpace,
                        first_time + call_count * kFullJournalInterval};
  }
  const uint64_t unsynced_bytes = replica_.count_bytes(
      std::max(replica_.get_synced_index(), replica_.get_base_index()), replica_.get_last_index());
  if (exceeds_share(unsynced_bytes, environment_.journal.get_unsynced_bytes(),
                    options.max_unsynced_bytes)) {
    return CreditDenial{ThrottleCause::kJournalWrites};
  }
  if (count_uncommitted_bytes() > options.max_uncommitted_bytes) {
    return CreditDenial{ThrottleCause::kReplication};
  }
  return std::nullopt;
}

std::optional<CreditDenial> AppendAdmission::find_shard_denial(TimePoint now) const {
  const AppendedEnd end{replica_.get_last_state().tail.position.lsn + credit_bytes_,
                        appended_bytes_ + credit_bytes_};
  for (const auto& [key, credit] : shard_credits_) {
    if (const auto denial = credit.find_denial(end, now)) {
      return CreditDenial{denial->cause, denial->retry_time, key.second};
    }
  }
  return std::nullopt;
}

// Applies if the archive shares the journal's busy disk, and is about to fall behind the cache. Its
// reads of the journal would then slow that disk further. Each upload grants half an object, so no
// append waits for a whole backlog.
std::optional<CreditDenial> AppendAdmission::find_archive_denial(TimePoint arrival_time,
                                                                 TimePoint now) {
  if (!environment_.shares_disk_with_archive.value_or(false)) return std::nullopt;
  const LogOptions& options = environment_.options;
  const uint64_t unarchived_bytes = replica_.count_unarchived_bytes();
  if (std::exchange(archived_index_, replica_.get_archived_index()) !=
      replica_.get_archived_index()) {
    max_unarchived_bytes_ = unarchived_bytes + options.archive_object_bytes / 2;
  }
  const TimePoint retry_time = std::min(replica_.get_archive_time() + kArchiveProgressTimeout,
                                        arrival_time + options.request_timeout / 2);
  if (now >= retry_time || !environment_.journal.is_disk_limited() ||
      unarchived_bytes <= std::max(max_unarchived_bytes_, options.cache_bytes / 2) ||
      replica_.get_slot(archived_index_ + 1).cached_payload.expired()) {
    return std::nullopt;
  }
  return CreditDenial{ThrottleCause::kArchive, retry_time};
}

Failure AppendAdmission::make_timeout_error(const CreditDenial& denial) const {
  if (denial.cause == ThrottleCause::kNone) {
    return make_error(ErrorCode::kOverloaded, "the append waited behind others for too long");
  }
  if (is_shard_cause(denial.cause)) {
    return make_error(ErrorCode::kOverloaded,
                      "shard_id={} of database_id={} ingests more slowly than the log is written: "
                      "cause={}",
                      denial.shard_id, replica_.get_database_id(), get_cause_name(denial.cause));
  }
  const Journal& journal = environment_.journal;
  return make_error(ErrorCode::kOverloaded,
                    "the log is full: cause={} uncommitted_bytes={} unsynced_bytes={} "
                    "journal_bytes={} entry_count={} is_disk_full={}",
                    get_cause_name(denial.cause), count_uncommitted_bytes(),
                    journal.get_unsynced_bytes(), journal.get_live_bytes(),
                    environment_.entry_count, journal.lacks_space());
}

void AppendAdmission::handle_retry_time() {
  const TimePoint now = environment_.runtime.get_time();
  const auto has_waited_for_space = [now](const std::list<Waiter>& waiters) {
    return !waiters.empty() && now >= waiters.front().arrival_time + kMaxFullJournalWait;
  };
  if (is_journal_full(environment_) && (has_waited_for_space(control_queue_.waiters) ||
                                        has_waited_for_space(append_queue_.waiters))) {
    on_full_journal_();
  }
  grant_credits();
}

Task<> AppendAdmission::wait_for_journal() {
  do {
    co_await environment_.journal.wait_for_capacity_change();
    grant_credits();
  } while (!control_queue_.waiters.empty() ||
           (current_delay_ && is_journal_cause(current_delay_->first)));
}

void AppendAdmission::release_waiting_appends() {
  for (const Waiter& waiter : std::exchange(append_queue_.waiters, {})) {
    waiter.promise.set_value(make_credit(0));
  }
  record_denial(std::nullopt, environment_.runtime.get_time());
}

void AppendAdmission::stop(const Error& cause) {
  stop_cause_ = cause;
  for (Queue* queue : {&control_queue_, &append_queue_}) {
    for (const Waiter& waiter : std::exchange(queue->waiters, {})) {
      waiter.promise.set_value(Failure(cause));
    }
  }
  record_denial(std::nullopt, environment_.runtime.get_time());
  retry_timer_.cancel();
  rate_limit_signal_.notify_all();
}

void AppendAdmission::apply_progress(uint64_t channel_id, const StreamProgress& report) {
  const TimePoint now = environment_.runtime.get_time();
  const Lsn end_lsn = replica_.get_last_state().tail.position.lsn;
  if (const auto previous = std::exchange(rate_sample_, std::pair(now, end_lsn));
      previous && previous->second <= end_lsn) {
    log_rate_.add_sample(end_lsn - previous->second, now - previous->first);
  }
  absl::erase_if(shard_credits_, [now](const auto& item) { return !item.second.is_current(now); });
  shard_credits_[{channel_id, report.shard_id}].apply_report(
      report, {end_lsn, appended_bytes_, log_rate_.get_rate()}, now,
      environment_.options.min_shard_lag_bytes);
  grant_credits();
}

void AppendAdmission::remove_shard_credits(absl::FunctionRef<bool(uint64_t, ShardId)> is_ended) {
  absl::erase_if(shard_credits_,
                 [&](const auto& item) { return is_ended(item.first.first, item.first.second); });
  grant_credits();
}

uint64_t AppendAdmission::get_rate_limit() const {
  const DatabaseRoute* route = replica_.find_route();
  return route != nullptr ? route->max_log_bytes_per_second : 0;
}

Status AppendAdmission::check_rate_limit() {
  const uint64_t byte_count = rate_limiter_.count_unreleased_bytes(
      rate_limiter_.get_end_offset(), get_rate_limit(), environment_.runtime.get_time());
  if (byte_count <= kMaxUnreleasedBytes) return {};
  const DatabaseRoute& route = *replica_.find_route();
  return make_error(ErrorCode::kOverloaded,
                    "database {} is byte_count={} ahead of max_log_bytes_per_second={}{}",
                    quote_text(route.name), byte_count, route.max_log_bytes_per_second,
                    route.exceeds_size_limit ? ", the rate above its size limit" : "");
}

uint64_t AppendAdmission::charge_rate_limit(LogRateLimiter::ChunkId chunk_id,
                                            const std::optional<ChunkPart>& part,
                                            size_t byte_count) {
  return part ? rate_limiter_.charge_part(chunk_id, part->offset, byte_count)
              : rate_limiter_.charge_bytes(byte_count);
}

Task<> AppendAdmission::wait_for_rate_limit(uint64_t end_offset) {
  for (bool is_first_wait = true; !stop_cause_; is_first_wait = false) {
    const uint64_t rate = get_rate_limit();
    const TimePoint now = environment_.runtime.get_time();
    const uint64_t byte_count = rate_limiter_.count_unreleased_bytes(end_offset, rate, now);
    if (byte_count == 0) break;
    if (is_first_wait) rate_limited_appends.Increment();
    const TimePoint end_time = now + 1ms * static_cast<int64_t>(1000 * byte_count / rate + 1);
    record_delay(ThrottleCause::kRateLimit, ShardId::kNone, now, end_time);
    if (co_await rate_limit_signal_.wait_until(end_time)) {
      throttle_end_time_ = environment_.runtime.get_time();
    }
  }
}

void AppendAdmission::record_denial(const std::optional<CreditDenial>& denial, TimePoint now) {
  if (const auto delay = std::exchange(current_delay_, std::nullopt)) {
    const auto [cause, start_time] = *delay;
    if (is_shard_cause(cause)) throttled_seconds.Increment((now - start_time) / 1.0s);
    if (cause == ThrottleCause::kArchive) archive_wait_seconds.Increment((now - start_time) / 1.0s);
    throttle_end_time_ = std::max(throttle_end_time_, now);
  }
  if (!denial || denial->cause == ThrottleCause::kNone) return;
  current_delay_ = {denial->cause, now};
  record_delay(denial->cause, denial->shard_id, now, now);
}

void AppendAdmission::record_delay(ThrottleCause cause, ShardId shard_id, TimePoint now,
                                   TimePoint end_time) {
  if (now >= throttle_end_time_ + kThrottleLifetime) throttle_start_time_ = now;
  throttle_end_time_ = std::max(throttle_end_time_, end_time);
  throttle_ = {cause, shard_id};
}

WriterThrottle AppendAdmission::get_throttle() const {
  const TimePoint now = environment_.runtime.get_time();
  if (!current_delay_ && now >= throttle_end_time_ + kThrottleLifetime) return {};
  return {throttle_.cause, throttle_.shard_id,
          static_cast<uint64_t>((now - throttle_start_time_) / 1ms)};
}

}  // namespace pagestore
