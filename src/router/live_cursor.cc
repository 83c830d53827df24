#include "router/live_cursor.h"

#include "log/append_validation.h"

namespace pagestore {

void LiveCursor::SharedState::route_next_entry(std::unique_lock<std::mutex>& lock) {
  const LogEntryPtr entry = std::move(unrouted_entries.front());
  unrouted_entries.pop_front();
  is_routing = true;
  lock.unlock();
  auto result = router.add_entry(*entry).map([this] { return router.take_batches(); });
  lock.lock();
  is_routing = false;
  results.push_back(std::move(result));
  entry_routed.notify_one();
}

void LiveCursor::SharedState::route_all_entries() {
  std::unique_lock lock(mutex);
  while (!is_routing && !unrouted_entries.empty()) route_next_entry(lock);
}

LiveCursor::LiveCursor(Scheduler& scheduler, uint32_t stripe_size_pages, size_t min_parallel_bytes)
    : scheduler_(scheduler),
      min_parallel_bytes_(min_parallel_bytes),
      state_(std::make_shared<SharedState>(stripe_size_pages)) {}

LiveCursor::~LiveCursor() {
  const std::lock_guard lock(state_->mutex);
  state_->unrouted_entries.clear();
}

void LiveCursor::set_targets(std::span<const HashRange> ranges) {
  CHECK(positions_.empty(), "entry_count={}", positions_.size());
  state_->router.set_targets(ranges);
}

void LiveCursor::add_entry(LogEntryPtr entry) {
  const auto* append = std::get_if<AppendEntry>(&entry->body);
  const size_t byte_count = append != nullptr ? count_content_bytes(append->content) : 0;
  positions_.push_back(entry->position);
  std::unique_lock lock(state_->mutex);
  state_->unrouted_entries.push_back(std::move(entry));
  if (state_->is_routing) return;  // The other thread continues with this entry.
  if (byte_count < min_parallel_bytes_ && state_->unrouted_entries.size() == 1) {
    return state_->route_next_entry(lock);
  }
  lock.unlock();
  scheduler_.run_in_parallel([state = state_] { state->route_all_entries(); });
}

Result<std::vector<RoutedBatch>> LiveCursor::take_batches() {
  positions_.pop_front();
  std::unique_lock lock(state_->mutex);
  state_->entry_routed.wait(lock,
                            [this] { return !state_->results.empty() || !state_->is_routing; });
  if (state_->results.empty()) state_->route_next_entry(lock);
  Result<std::vector<RoutedBatch>> result = std::move(state_->results.front());
  state_->results.pop_front();
  return result;
}

}  // namespace pagestore
