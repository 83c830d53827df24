#include "router/live_cursor.h"

#include "log/leader/append_validation.h"

namespace pagestore {

Result<std::vector<RoutedBatch>> LiveCursor::SharedState::route_entry(const LogEntry& entry) {
  if (const size_t byte_count = count_decoded_wal_bytes(entry); byte_count > kMaxEntryBytes) {
    return make_error(ErrorCode::kOverloaded, "byte_count={} exceeds the live cursor's limit of {}",
                      byte_count, kMaxEntryBytes);
  }
  RETURN_IF_ERROR(router.add_entry(entry));
  std::vector<RoutedBatch> batches = router.take_batches();
  if (compresses) compress_batches(batches);
  return batches;
}

void LiveCursor::SharedState::route_next_entry(std::unique_lock<std::mutex>& lock) {
  const LogEntryPtr entry = std::move(unrouted_entries.front());
  unrouted_entries.pop_front();
  is_routing = true;
  lock.unlock();
  auto result = route_entry(*entry);
  lock.lock();
  is_routing = false;
  results.push_back(std::move(result));
  entry_routed.notify_one();
}

void LiveCursor::SharedState::route_all_entries() {
  std::unique_lock lock(mutex);
  while (!is_routing && !unrouted_entries.empty()) route_next_entry(lock);
}

LiveCursor::LiveCursor(Scheduler& scheduler, uint32_t stripe_size_pages, size_t min_parallel_bytes,
                       Callback on_routed)
    : scheduler_(scheduler),
      min_parallel_bytes_(min_parallel_bytes),
      state_(std::make_shared<SharedState>(stripe_size_pages)),
      on_routed_(std::make_shared<Callback>(std::move(on_routed))) {}

LiveCursor::~LiveCursor() {
  const std::lock_guard lock(state_->mutex);
  state_->unrouted_entries.clear();
}

void LiveCursor::set_targets(std::span<const HashRange> ranges) {
  CHECK(positions_.empty(), "entry_count={}", positions_.size());
  state_->router.set_targets(ranges);
}

void LiveCursor::add_entry(LogEntryPtr entry, bool should_notify, bool compresses) {
  const auto* append = std::get_if<AppendEntry>(&entry->body);
  const size_t byte_count = std::max(append != nullptr ? count_content_bytes(append->content) : 0,
                                     count_decoded_wal_bytes(*entry));
  positions_.push_back(entry->position);
  state_->compresses = compresses;
  std::unique_lock lock(state_->mutex);
  state_->unrouted_entries.push_back(std::move(entry));
  if (state_->is_routing) return;  // The other thread continues with this entry.
  const auto notify = [reference = std::weak_ptr(on_routed_)] {
    if (const auto on_routed = reference.lock()) (*on_routed)();
  };
  if (byte_count < min_parallel_bytes_ && state_->unrouted_entries.size() == 1) {
    // After the poll, so that the journal's write starts first.
    if (should_notify) scheduler_.post_after_poll(notify);
    return state_->route_next_entry(lock);
  }
  lock.unlock();
  const auto route_entries = [state = state_] { state->route_all_entries(); };
  if (should_notify) return scheduler_.offload_urgently(route_entries, notify);
  scheduler_.run_in_parallel(route_entries);
}

std::vector<LiveCursor::RoutedEntry> LiveCursor::list_routed_entries(size_t max_count) const {
  std::vector<RoutedEntry> entries;
  const std::lock_guard lock(state_->mutex);
  auto position = positions_.begin();
  for (const Result<std::vector<RoutedBatch>>& result : state_->results) {
    if (!result || entries.size() == max_count) break;
    entries.push_back({*position++, &*result});
  }
  return entries;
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
