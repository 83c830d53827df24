// Reads all of a database at one LSN.
#pragma once

#include <functional>

#include "admin/admin_session.h"
#include "protocol/retention_messages.h"

namespace pagestore {

// Returns the LSN at which to read in order to see the log of status as of lsn, or
// kInvalidArgument if lsn is beyond the end of that log.
Result<Lsn> resolve_read_lsn(const LogStatus& status, Lsn lsn);

struct SnapshotDurations {
  Duration lease = 20s;
  Duration read_timeout = 1min;  // Of a read with all its retries.
};

// Waits for shards that are still replaying up to the LSN, and holds a lease on it from before
// the first read.
class SnapshotReader {
 public:
  // Is called on the thread pool, concurrently and in any order. keys are ascending.
  using BatchConsumer =
      std::function<Status(std::span<const PageKey> keys, std::span<const PageData> pages)>;

  using ProgressHandler = std::function<void(uint64_t page_count)>;

  enum class Lease : uint8_t {
    kOwn,
    kHeldByCaller,  // At or below the LSN.
    kNone,          // The caller starts again after kLsnTooOld.
  };

  SnapshotReader(AdminSession& session, Database& database, Lsn lsn, Lease lease = Lease::kOwn,
                 SnapshotDurations durations = {}, std::string lease_holder = kCommandLeaseHolder);

  // Succeeds when the lease is durable. Returns kLsnTooOld if retention has passed the LSN.
  Task<Status> request_lease();
  // Applies from the next request or renewal on. Only the last can shorten a lease: see
  // kCopyLeaseHolderPrefix.
  void set_lease_duration(Duration duration) { durations_.lease = duration; }
  // Renews the lease for the last time, if the controller answers soon.
  Task<> stop_lease_renewal();

  // For a data directory, whose free space maps PostgreSQL treats as hints and rebuilds. From now
  // on, an FSM page or fork that a failed verification makes unreadable is absent, with a warning.
  void omit_failed_fsm_keys() { omits_failed_fsm_keys_ = true; }
  // For the start of a replay, in which a later record can replace a page. From now on, a page with
  // a delta but no base is absent, as it can be below the consistency point. So is a page or an FSM
  // fork that a failed verification makes unreadable.
  void omit_unusable_keys() { omits_unusable_keys_ = omits_failed_fsm_keys_ = true; }
  // Returns the keys that omit_unusable_keys has omitted for a failed verification since the last
  // call.
  [[nodiscard]] std::vector<PageKey> take_failed_keys() { return std::exchange(failed_keys_, {}); }

  Task<Result<std::vector<ForkListing>>> list_forks(
      postgres::ForkScope scope = postgres::ForkScope::kRelations);
  // Returns a superset of those forks.
  Task<Result<std::vector<ForkId>>> list_fork_ids(postgres::ForkScope scope);
  Task<Result<ForkSize>> get_size(ForkId fork_id);
  // Large concurrent calls are throttled on a slow link. Only the reader's destruction may
  // follow the cancellation of a call.
  Task<Result<std::vector<PageData>>> get_pages(std::span<const PageKey> keys);

  // Passes every page of forks to consume_batch, with a bounded number of batches in flight.
  // Returns when no call of consume_batch is running, also after a failure.
  Task<Status> read_pages(std::span<const ForkListing> forks, BatchConsumer consume_batch,
                          ProgressHandler on_progress);

  [[nodiscard]] Scheduler& get_scheduler() const { return session_.runtime; }

  // Runs work on the thread pool, so that a slow disk does not delay the renewal of the lease.
  // work may borrow from the calling task, which must not be cancelled.
  template <typename Work>
  auto run_blocking_work(Work work) {
    return run_offloaded(session_.runtime, std::move(work));
  }

 private:
  struct Scan;

  Task<> renew_lease();
  // Returns true if error can be that of a key that is omitted. Key is PageKey or ForkId.
  template <typename Key>
  bool accept_error(std::span<const Key> keys, const Error& error);
  // Returns read(keys), with absent_item for each key that is omitted.
  template <typename Key, typename Item, typename Read>
  Task<Result<std::vector<Item>>> read_without_failed_keys(std::span<const Key> keys,
                                                           const Item& absent_item, Read read);
  template <typename Read, typename ResultTask = std::invoke_result_t<Read, TimePoint>>
  ResultTask read_under_lease(Read read);
  Task<Result<std::vector<PageData>>> fetch_pages(std::span<const PageKey> keys);
  Task<Result<std::vector<PageData>>> fetch_batch(std::span<const PageKey> keys);
  Task<Status> read_batches(Scan& scan);

  AdminSession& session_;
  Database& database_;
  Lsn lsn_;
  SnapshotDurations durations_;
  std::string lease_holder_;
  bool renews_lease_ = true;
  bool omits_failed_fsm_keys_ = false;
  bool omits_unusable_keys_ = false;
  std::vector<PageKey> failed_keys_;
  size_t batch_limit_ = 1;
  size_t running_batch_count_ = 0;
  Signal batch_signal_;
  // Reads wait until then for the answer to the first request for the lease.
  TimePoint lease_deadline_;
  Signal lease_signal_;
  TaskGroup lease_task_;
};

[[nodiscard]] uint64_t count_pages(std::span<const ForkListing> forks);

}  // namespace pagestore
