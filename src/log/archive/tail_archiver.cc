#include "log/archive/tail_archiver.h"

#include "base/log.h"
#include "base/metrics.h"
#include "log/archive/archive_uploader.h"

namespace pagestore {
namespace {

constexpr int kSweepsPerDelay = 60;
constexpr size_t kLogsPerYield = 512;
// Concurrent uploads share their confirmation. LogEnvironment::upload_bytes bounds their memory.
constexpr size_t kMaxUploadCount = 32;

// Control entries do not count, or each election would cost every idle log an object.
bool has_unarchived_records(const Replica& replica) {
  return replica.get_state(replica.get_archived_index()).tail.position.lsn !=
         replica.get_committed_state().tail.position.lsn;
}

// The leader may have restarted or joined since such a record was committed, so its age is unknown.
bool has_inherited_records(const Replica& replica) {
  if (!is_route_leader(replica)) return false;
  const LogOutline outline = replica.make_outline();
  const uint64_t archived_index = replica.get_archived_index();
  return outline.epochs.size() > 1 &&
         replica.get_state(outline.epochs[1].last_index).tail.position.lsn >
             replica.get_state(archived_index).tail.position.lsn;
}

}  // namespace

Task<> TailArchiver::run() {
  Runtime& runtime = environment_.runtime;
  Journal& journal = environment_.journal;
  Gauge& lag_gauge =
      get_gauge("log_archive_lag_seconds", "Age of the oldest record that is not archived.",
                {{"worker", std::to_string(environment_.context.worker_index)}});
  const Duration sweep_interval = environment_.options.max_archive_delay / kSweepsPerDelay;
  co_await oldest_tail_file_.load_tail();
  for (TimePoint sweep_time = runtime.get_time();;) {
    co_await sleep_for(runtime, sweep_interval);
    const Journal::Ticket ticket = journal.get_last_ticket();
    const OldestTail oldest = co_await sweep_logs(std::exchange(sweep_time, runtime.get_time()));
    const Duration lag = std::max(sweep_time - oldest.start_time, Duration());
    lag_gauge.Set(std::chrono::duration<double>(lag).count());
    // Busy logs have another tail at each sweep, and cause no write.
    oldest_tail_file_.set_tail(lag > sweep_interval * 3 / 2 ? oldest : OldestTail{});
    while (!due_indexes_.empty() && upload_tasks_.get_task_count() < kMaxUploadCount) {
      upload_tasks_.spawn(archive_due_logs());
    }
    if (tails_.empty() && !has_uncommitted_entries_ && journal.get_last_ticket() == ticket) {
      co_await journal.wait_until_durable(ticket + 1);
      sweep_time = runtime.get_time();
    }
  }
}

Task<OldestTail> TailArchiver::sweep_logs(TimePoint previous_sweep_time) {
  const TimePoint now = environment_.runtime.get_time();
  const auto previous_tails = std::exchange(tails_, {});
  OldestTail oldest{.start_time = now};
  has_uncommitted_entries_ = false;
  for (size_t log_count = 0; const DatabaseId id : table_.get_database_ids()) {
    if (++log_count % kLogsPerYield == 0) co_await yield_to_io(environment_.runtime);
    const ReplicaPtr replica = table_.find_member_replica(id);
    if (!replica) continue;
    has_uncommitted_entries_ |= replica->get_commit_index() < replica->get_last_index();
    if (!has_unarchived_records(*replica)) continue;
    Tail tail{previous_sweep_time, replica->get_commit_index()};
    if (const auto previous = previous_tails.find(id);
        previous != previous_tails.end() &&
        replica->get_archived_index() < previous->second.commit_index) {
      tail.start_time = previous->second.start_time;
    }
    if (const OldestTail& stored = oldest_tail_file_.get_tail();
        stored.database_id == id && replica->get_archived_index() < stored.commit_index) {
      tail.start_time = std::min(tail.start_time, stored.start_time);
    }
    tails_[id] = tail;
    if (tail.start_time < oldest.start_time) oldest = {id, tail.commit_index, tail.start_time};
    if (now - tail.start_time >= get_max_tail_age(*replica) || has_inherited_records(*replica)) {
      due_indexes_[id] = tail.commit_index;
    }
  }
  co_return oldest;
}

// The leaders' limits differ, so that logs which began together do not stay in step.
Duration TailArchiver::get_max_tail_age(const Replica& replica) const {
  const auto number = static_cast<uint64_t>(replica.get_database_id());
  const auto percentage = static_cast<int>(is_route_leader(replica) ? 70 + number % 20 : 95);
  return environment_.options.max_archive_delay * percentage / 100;
}

// The next sweep repeats a failed upload.
Task<> TailArchiver::archive_due_logs() {
  while (!due_indexes_.empty()) {
    const auto [id, index] = *due_indexes_.begin();
    due_indexes_.erase(id);
    const ReplicaPtr replica = table_.find_member_replica(id);
    if (!replica || replica->get_archived_index() >= index) continue;
    if (const Status status = co_await archive_entries(replica, 0); !status) {
      log_warning("archive_failed", {{"database_id", id}, {"error", status.error()}});
      co_await sleep_for(environment_.runtime, 1s);
    }
  }
}

}  // namespace pagestore
