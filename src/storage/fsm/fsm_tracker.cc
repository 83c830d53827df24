#include "storage/fsm/fsm_tracker.h"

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
constexpr size_t kKeysPerSearchStep = 32;
constexpr Duration kSearchSliceDuration = 15us;

Counter& overflow_counter =
    get_counter("storage_fsm_index_overflows_total",
                "Overflows of the queue of the FSM index, each of which empties it.");

}  // namespace

FsmTracker::FsmTracker(Scheduler& scheduler, size_t capacity_bytes)
    : scheduler_(scheduler),
      capacity_bytes_(capacity_bytes),
      index_(std::make_shared<FsmUpdateIndex>(capacity_bytes)),
      search_slicer_(scheduler, kSearchSliceDuration),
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
  const size_t max_queued_bytes = std::max(kMinQueueLimitBytes, capacity_bytes_ / 2);
  if (queued_bytes_ > max_queued_bytes) {
    changes_.clear();
    queued_bytes_ = 0;
    must_clear_index_ = true;
    overflow_counter.Increment();
  }
  if (changes_.empty()) job_timer_.start(kMaxQueueDuration, [this] { start_job(); });
  changes_.push_back(std::move(change));
  queued_bytes_ += std::max(byte_count, kMinChangeBytes);
  // A job would make the running searches wait again.
  const bool has_search = search_token_.use_count() > 1;
  if (queued_bytes_ >= (has_search ? max_queued_bytes / 4 : kJobBytes)) start_job();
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

bool FsmTracker::is_searchable(uint64_t store_id, Lsn lsn) const {
  const auto applied = applied_lsns_.find(store_id);
  return !is_job_running_ && !must_clear_index_ &&
         (applied == applied_lsns_.end() || lsn <= applied->second);
}

Task<std::vector<FsmUpdateIndex::Lookup>> FsmTracker::find_updates(uint64_t store_id,
                                                                   std::span<const PageKey> keys,
                                                                   Lsn after_lsn, Lsn lsn) {
  const std::shared_ptr<char> token = search_token_;
  std::vector<FsmUpdateIndex::Lookup> lookups;
  lookups.reserve(keys.size());
  // The first job can lack the pieces, and another waiter can start a job before this one resumes.
  for (int wait_count = 0; lookups.size() < keys.size() && wait_count < kMaxWaitCount;) {
    co_await search_slicer_.wait_for_turn();
    const auto position = positions_.find(store_id);
    if (position == positions_.end() || lsn > position->second.lsn) {
      lookups.resize(keys.size());
    } else if (is_searchable(store_id, lsn)) {
      const size_t end_index = std::min(lookups.size() + kKeysPerSearchStep, keys.size());
      while (lookups.size() < end_index) {
        lookups.push_back(index_->find_update(store_id, keys[lookups.size()], after_lsn, lsn));
      }
      wait_count = 0;
    } else {
      start_job();
      ++wait_count;
      co_await job_ended_.wait();
    }
  }
  lookups.resize(keys.size(), {FsmUpdateIndex::Coverage::kHistoryMissing});
  co_return lookups;
}

}  // namespace pagestore::storage
