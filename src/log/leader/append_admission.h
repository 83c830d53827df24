#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "log/leader/rate_limiter.h"
#include "log/leader/shard_credit.h"
#include "log/replica.h"

namespace pagestore {

// Decides when the entries of one log may be proposed. An append takes a credit for its bytes
// before it takes any mutex. Replication, the journal, the archive and the shards each have to
// grant it, and wake the first waiter when they can. See journal/append-admission.md.
//
// A consumer grants a credit of any size while its allowance is not used up, and deducts the excess
// from later allowances. The object must outlive its credits and waiters.
class AppendAdmission {
 public:
  // Counts bytes against a limit until it is destroyed.
  class [[nodiscard]] Credit {
   public:
    using Release = void (AppendAdmission::*)(size_t byte_count);

    Credit(AppendAdmission& admission, Release release, size_t byte_count)
        : admission_(&admission), release_(release), byte_count_(byte_count) {}
    Credit(Credit&& other) noexcept
        : admission_(std::exchange(other.admission_, nullptr)),
          release_(other.release_),
          byte_count_(other.byte_count_) {}
    ~Credit() {
      if (admission_ != nullptr) (admission_->*release_)(byte_count_);
    }

   private:
    AppendAdmission* admission_;
    Release release_;
    size_t byte_count_;
  };

  // on_full_journal is called repeatedly once an entry has waited a second for the journal's space.
  AppendAdmission(Replica& replica, Callback on_full_journal);

  // For a request that the worker holds. Returns kOverloaded if the log has used up its share of
  // LogOptions::max_waiting_append_bytes.
  Result<Credit> reserve_memory(size_t byte_count);
  // Grants credits in the order of the calls; hold one until its append is proposed. Returns
  // kOverloaded after LogOptions::request_timeout.
  Task<Result<Credit>> acquire_append_credit(size_t byte_count);
  // For a small entry without WAL. Needs only replication and the journal, and overtakes appends.
  Task<Result<Credit>> acquire_control_credit();
  // Call when an append with byte_count bytes of content is proposed.
  void record_append(size_t byte_count) { appended_bytes_ += byte_count; }

  // Call when the commit index or the archived index has advanced.
  void grant_credits();
  // Grants every waiting append. Call when their writer is replaced, so that they are refused.
  void release_waiting_appends();
  // Fails the waiting and all later requests for credits with cause.
  void stop(const Error& cause);

  void apply_progress(uint64_t channel_id, const StreamProgress& report);
  // Drops the reports for which is_ended(channel_id, shard_id) holds.
  void remove_shard_credits(absl::FunctionRef<bool(uint64_t, ShardId)> is_ended);

  // The database's rate limit delays the acknowledgement and not the proposal, so that a limited
  // writer holds none of the memory that the worker's logs share.
  [[nodiscard]] bool has_rate_limit() const { return get_rate_limit() != 0; }
  // Returns kOverloaded if the writer does not wait for its acknowledgements.
  Status check_rate_limit();
  // Returns the argument of wait_for_rate_limit.
  uint64_t charge_rate_limit(LogRateLimiter::ChunkId chunk_id, const std::optional<ChunkPart>& part,
                             size_t byte_count);
  Task<> wait_for_rate_limit(uint64_t end_offset);
  void handle_route_change() { rate_limit_signal_.notify_all(); }

  // Describes the last delay of an append, unless that has ended more than a second ago.
  [[nodiscard]] WriterThrottle get_throttle() const;

 private:
  struct Waiter {
    Promise<Result<Credit>> promise;
    size_t byte_count = 0;
    TimePoint arrival_time;
  };
  struct Queue {
    std::list<Waiter> waiters;
    size_t call_count = 0;  // Also counts the calls that have their result and have not resumed.
  };

  Task<Result<Credit>> acquire_credit(Queue& queue, size_t byte_count);
  [[nodiscard]] Credit make_credit(size_t byte_count);
  void release_credit(size_t byte_count);
  void release_memory(size_t byte_count);
  // Returns the denial of the first waiter that remains.
  std::optional<CreditDenial> serve_waiters(Queue& queue, TimePoint now);
  [[nodiscard]] std::optional<CreditDenial> find_denial(const Queue& queue, TimePoint arrival_time,
                                                        TimePoint now);
  [[nodiscard]] std::optional<CreditDenial> find_storage_denial(TimePoint arrival_time,
                                                                TimePoint now) const;
  [[nodiscard]] std::optional<CreditDenial> find_shard_denial(TimePoint now) const;
  [[nodiscard]] std::optional<CreditDenial> find_archive_denial(TimePoint arrival_time,
                                                                TimePoint now);
  [[nodiscard]] Failure make_timeout_error(const CreditDenial& denial) const;
  void handle_retry_time();
  Task<> wait_for_journal();
  void record_denial(const std::optional<CreditDenial>& denial, TimePoint now);
  void record_delay(ThrottleCause cause, ShardId shard_id, TimePoint now, TimePoint end_time);
  [[nodiscard]] uint64_t count_uncommitted_bytes() const;
  [[nodiscard]] uint64_t get_rate_limit() const;

  Replica& replica_;
  LogEnvironment& environment_;
  Callback on_full_journal_;
  const bool has_planted_denials_;
  std::optional<Error> stop_cause_;

  size_t memory_bytes_ = 0;
  size_t credit_bytes_ = 0;  // Granted, and not proposed yet.
  Queue control_queue_;
  Queue append_queue_;
  Timer retry_timer_{environment_.runtime};

  uint64_t appended_bytes_ = 0;
  RateMeter log_rate_{ShardCredit::kMaxLagDuration};
  std::optional<std::pair<TimePoint, Lsn>> rate_sample_;  // Of the last report of any shard.
  absl::btree_map<std::pair<uint64_t, ShardId>, ShardCredit> shard_credits_;  // By channel ID.

  uint64_t archived_index_ = 0;
  uint64_t max_unarchived_bytes_ = 0;  // Until the archive passes archived_index_.

  LogRateLimiter rate_limiter_;
  Signal rate_limit_signal_{environment_.runtime};

  // The cause for which the first append waits, and since when that has not been counted.
  std::optional<std::pair<ThrottleCause, TimePoint>> current_delay_;
  WriterThrottle throttle_;
  TimePoint throttle_start_time_;
  TimePoint throttle_end_time_ = TimePoint::min();

  TaskGroup journal_wait_;
};

}  // namespace pagestore
