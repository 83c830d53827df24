#include "storage/fsm/fsm_resolver.h"

#include "base/metrics.h"

namespace pagestore::storage {
namespace {

// A job starts at this size of the queue, after kMaxQueueDuration, or when a lookup needs it. It
// takes about 4 ms for each MiB, for which a lookup may have to wait.
constexpr size_t kJobBytes = 512 * kKiB;
constexpr Duration kMaxQueueDuration = 500ms;
// A small batch can keep a larger receive buffer alive.
constexpr size_t kMinChangeBytes = 2 * kKiB;
// If the thread pool falls this far behind, and by half the table's capacity, the table is emptied.
constexpr size_t kMinQueueLimitBytes = 32 * kMiB;
constexpr size_t kPrefetchedPieceCount = 32;
constexpr size_t kRequestTagCount = 65536;
constexpr Duration kRequestInterval = 20s;

Counter& overflow_counter =
    get_counter("storage_fsm_index_overflows_total",
                "Overflows of the queue of redo on outlines, each of which drops the outlines.");

// Replaces pieces by the next ones that can change an outline. Returns false for malformed bytes.
bool read_outline_pieces(PieceReader& reader, std::vector<Piece>& pieces) {
  pieces.clear();
  for (Piece piece; pieces.size() < kPrefetchedPieceCount && !reader.is_at_end();) {
    if (!reader.read(piece)) return false;
    if (piece.key.fork == Fork::kMain || is_barrier(piece.kind)) pieces.push_back(piece);
  }
  return true;
}

}  // namespace

std::vector<Piece> FsmResolver::ReplayedPage::copy_later_pieces() const {
  std::vector<Piece> pieces;
  for (const auto& [layer, list] : piece_lists) {
    std::ranges::copy(list.copy_pieces(lsn), std::back_inserter(pieces));
  }
  return pieces;
}

FsmResolver::FsmResolver(Scheduler& scheduler, size_t capacity_bytes)
    : scheduler_(scheduler),
      capacity_bytes_(capacity_bytes),
      table_(std::make_shared<OutlineTable>(capacity_bytes)),
      job_finished_(scheduler),
      job_timer_(scheduler) {}

void FsmResolver::set_listener(uint64_t store_id, Listener listener) {
  listeners_.erase(store_id);
  if (listener) listeners_.emplace(store_id, std::move(listener));
}

void FsmResolver::check_position(uint64_t store_id, const LogPosition& position) {
  const auto entry = positions_.find(store_id);
  if (entry != positions_.end() && entry->second != position) remove_store(store_id);
}

void FsmResolver::apply_batch(uint64_t store_id, const Batch& batch, OutlineTable& table,
                              UnresolvedRanges& unresolved) {
  auto next_cell = batch.cells.begin();
  std::vector<Piece> pieces;
  pieces.reserve(kPrefetchedPieceCount);
  for (PieceReader reader(batch.pieces); !reader.is_at_end();) {
    // The bytes were valid when they were ingested.
    if (!read_outline_pieces(reader, pieces)) return table.remove_store(store_id);
    table.prefetch_outlines(store_id, pieces);
    for (const Piece& piece : pieces) {
      const FsmOutcome outcome = table.apply_piece(store_id, piece);
      if (!has_fsm_entry(piece)) continue;
      CHECK(next_cell != batch.cells.end());
      OutcomeCell& cell = **next_cell++;
      if (outcome != FsmOutcome::kUnresolved) {
        cell.set_outcome(outcome);
        continue;
      }
      const PageKey group = get_slot_group(piece.key, batch.stripe_size_pages);
      unresolved.try_emplace({store_id, group}, piece.lsn, Lsn{}).first->second.second = piece.lsn;
    }
  }
}

void FsmResolver::add_batch(uint64_t store_id, Batch batch) {
  check_position(store_id, batch.from);
  if (batch.pieces.empty() && !positions_.contains(store_id)) return;
  positions_[store_id] = batch.to;
  if (batch.pieces.empty()) return;
  queued_after_lsns_.try_emplace(store_id, batch.from.lsn);
  const size_t byte_count = batch.pieces.size();
  add_change(std::bind_front(apply_batch, store_id, std::move(batch)), byte_count);
}

void FsmResolver::add_page(uint64_t store_id, const LogPosition& position, ReplayedPage page) {
  check_position(store_id, position);
  positions_[store_id] = position;
  add_change([store_id, page = std::move(page)](OutlineTable& table, UnresolvedRanges&) mutable {
    if (!table.add_page(store_id, page.key, std::move(page.outline))) return;
    for (const Piece& piece : page.copy_later_pieces()) table.apply_piece(store_id, piece);
  });
}

bool FsmResolver::take_outline_request(uint64_t store_id, const PageKey& key) {
  request_tags_.resize(kRequestTagCount);
  const uint64_t hash = mix_bits(compute_key_hash(key) + store_id);
  const auto tag = static_cast<uint32_t>((hash >> 32) + scheduler_.get_time().time_since_epoch() /
                                                            kRequestInterval);
  return std::exchange(request_tags_[hash % kRequestTagCount], tag) != tag;
}

void FsmResolver::remove_page(uint64_t store_id, const PageKey& key) {
  add_change([=](OutlineTable& table, UnresolvedRanges&) { table.remove_page(store_id, key); });
}

void FsmResolver::remove_store(uint64_t store_id) {
  if (positions_.erase(store_id) == 0) return;
  add_change([=](OutlineTable& table, UnresolvedRanges&) { table.remove_store(store_id); });
  job_timer_.start(0s, [this] { start_job(); });
}

void FsmResolver::add_child(uint64_t parent_id, uint64_t child_id, HashRange range,
                            uint32_t stripe_size_pages) {
  const auto parent = positions_.find(parent_id);
  if (parent == positions_.end()) return;
  positions_.insert_or_assign(child_id, LogPosition(parent->second));
  queued_after_lsns_[child_id] = Lsn{};
  add_change([=](OutlineTable& table, UnresolvedRanges&) {
    table.move_pages(parent_id, child_id, range, stripe_size_pages);
  });
}

void FsmResolver::add_change(Change change, size_t byte_count) {
  if (queued_bytes_ > std::max(kMinQueueLimitBytes, capacity_bytes_ / 2)) {
    overflow_counter.Increment();
    queued_bytes_ = 0;
    changes_.clear();
    changes_.emplace_back(
        [capacity_bytes = capacity_bytes_](OutlineTable& table, UnresolvedRanges&) {
          table = OutlineTable(capacity_bytes);
        });
  }
  if (changes_.empty()) job_timer_.start(kMaxQueueDuration, [this] { start_job(); });
  changes_.push_back(std::move(change));
  queued_bytes_ += std::max(byte_count, kMinChangeBytes);
  if (queued_bytes_ >= kJobBytes) start_job();
}

void FsmResolver::start_job() {
  if (started_job_count_ > finished_job_count_) return;
  ++started_job_count_;
  tasks_.spawn(run_job());
}

Task<> FsmResolver::run_job() {
  job_timer_.cancel();
  queued_bytes_ = 0;
  queued_after_lsns_.clear();
  const UnresolvedRanges ranges = co_await run_offloaded(
      scheduler_, [table = table_, changes = std::exchange(changes_, {})]() mutable {
        UnresolvedRanges unresolved;
        for (Change& change : changes) change(*table, unresolved);
        table->limit_size();
        return unresolved;
      });
  ++finished_job_count_;
  job_finished_.notify_all();
  if (!changes_.empty()) {
    job_timer_.start(queued_bytes_ >= kJobBytes ? Duration() : kMaxQueueDuration,
                     [this] { start_job(); });
  }
  for (const auto& [key, lsns] : ranges) {
    const auto listener = listeners_.find(key.first);
    if (listener != listeners_.end()) listener->second({key.second, lsns.first - 1, lsns.second});
  }
}

Task<> FsmResolver::wait_until_applied(uint64_t store_id, Lsn lsn) {
  const auto queued = queued_after_lsns_.find(store_id);
  const bool needs_next_job = queued != queued_after_lsns_.end() && lsn > queued->second;
  const uint64_t job_count = started_job_count_ + (needs_next_job ? 1 : 0);
  while (finished_job_count_ < job_count) {
    start_job();
    co_await job_finished_.wait();
  }
}

}  // namespace pagestore::storage
