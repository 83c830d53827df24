#include "storage/fsm_tracker.h"

#include "base/metrics.h"

namespace pagestore::storage {
namespace {

// A job starts at this size of the queue, after kMaxQueueDuration, or when a lookup needs it.
constexpr size_t kJobBytes = 256 * kKiB;
constexpr Duration kMaxQueueDuration = 500ms;
// A small batch can keep a larger receive buffer alive.
constexpr size_t kMinChangeBytes = 2 * kKiB;
// If the thread pool falls this far behind, and by half the index's capacity, the index is emptied.
constexpr size_t kMinQueueLimitBytes = 32 * kMiB;
constexpr int kMaxWaitCount = 16;

Counter& overflow_counter =
    get_counter("storage_fsm_index_overflows_total",
                "Overflows of the queue of the FSM index, each of which empties it.");

}  // namespace

FsmTracker::FsmTracker(Scheduler& scheduler, size_t capacity_bytes)
    : scheduler_(scheduler),
      capacity_bytes_(capacity_bytes),
      index_(std::make_shared<FsmUpdateIndex>(capacity_bytes)),
      job_ended_(scheduler),
      job_timer_(scheduler) {}

void FsmTracker::check_position(uint64_t store_id, const LogPosition& position) {
  const auto entry = positions_.find(store_id);
  if (entry != positions_.end() && entry->second != position) remove_store(store_id);
}

void FsmTracker::add_batch(uint64_t store_id, const LogPosition& from, const LogPosition& to,
                           const Buffer& pieces, Lsn retention_lsn) {
  check_position(store_id, from);
  if (pieces.empty() && !positions_.contains(store_id)) return;
  positions_[store_id] = to;
  if (pieces.empty()) return;
  applied_lsns_.try_emplace(store_id, from.lsn);
  add_change({.store_id = store_id, .pieces = pieces, .retention_lsn = retention_lsn},
             pieces.size());
}

void FsmTracker::add_page(uint64_t store_id, const LogPosition& position, const PageKey& key,
                          ValuePtr value) {
  check_position(store_id, position);
  positions_[store_id] = position;
  add_change({.store_id = store_id, .key = key, .value = std::move(value)}, 0);
}

void FsmTracker::remove_store(uint64_t store_id) {
  if (positions_.erase(store_id) == 0) return;
  applied_lsns_[store_id] = Lsn{};
  add_change({.store_id = store_id}, 0);
  job_timer_.start(0s, [this] { start_job(); });
}

void FsmTracker::add_change(Change change, size_t byte_count) {
  if (queued_bytes_ > std::max(kMinQueueLimitBytes, capacity_bytes_ / 2)) {
    changes_.clear();
    queued_bytes_ = 0;
    must_clear_index_ = true;
    overflow_counter.Increment();
  }
  if (changes_.empty()) job_timer_.start(kMaxQueueDuration, [this] { start_job(); });
  changes_.push_back(std::move(change));
  queued_bytes_ += std::max(byte_count, kMinChangeBytes);
  if (queued_bytes_ >= kJobBytes) start_job();
}

void FsmTracker::start_job() {
  if (!std::exchange(is_job_running_, true)) tasks_.spawn(run_job());
}

Task<> FsmTracker::run_job() {
  job_timer_.cancel();
  queued_bytes_ = 0;
  applied_lsns_.clear();
  co_await run_offloaded(scheduler_, [index = index_, changes = std::exchange(changes_, {}),
                                      must_clear = std::exchange(must_clear_index_, false),
                                      capacity_bytes = capacity_bytes_] {
    if (must_clear) *index = FsmUpdateIndex(capacity_bytes);
    for (const Change& change : changes) {
      if (!change.pieces.empty()) {
        index->add_pieces(change.store_id, change.pieces, change.retention_lsn);
      } else if (change.value) {
        index->add_page(change.store_id, change.key, *change.value);
      } else {
        index->remove_store(change.store_id);
      }
    }
    index->limit_size();
    return true;
  });
  is_job_running_ = false;
  job_ended_.notify_all();
  if (!changes_.empty()) job_timer_.start(kMaxQueueDuration, [this] { start_job(); });
}

Task<FsmUpdateIndex::Lookup> FsmTracker::find_update(uint64_t store_id, PageKey key, Lsn after_lsn,
                                                     Lsn lsn) {
  // The first job can lack the pieces, and another waiter can start a job before this one resumes.
  for (int wait_count = 0; wait_count < kMaxWaitCount; ++wait_count) {
    const auto position = positions_.find(store_id);
    if (position == positions_.end() || lsn > position->second.lsn)
      co_return FsmUpdateIndex::Lookup{};
    const auto applied = applied_lsns_.find(store_id);
    if (!is_job_running_ && !must_clear_index_ &&
        (applied == applied_lsns_.end() || lsn <= applied->second)) {
      co_return index_->find_update(store_id, key, after_lsn, lsn);
    }
    start_job();
    co_await job_ended_.wait();
  }
  co_return FsmUpdateIndex::Lookup{FsmUpdateIndex::Coverage::kHistoryMissing};
}

}  // namespace pagestore::storage
