#include "router/stream_log.h"

namespace pagestore {
namespace {

Task<LogReadEstimate> estimate_source_read(LogSource& source, DatabaseId database_id,
                                           uint64_t first_index, size_t max_bytes) {
  co_return source.estimate_read(database_id, first_index, max_bytes);
}

}  // namespace

size_t count_entry_bytes(const LogEntry& entry) {
  const auto* append = std::get_if<AppendEntry>(&entry.body);
  return sizeof(LogEntry) + (append != nullptr ? count_content_bytes(append->content) : 0);
}

void StreamLog::retain_entries(const std::vector<LogEntryPtr>& entries, size_t max_bytes) {
  if (entries.empty() || !is_retained(entries.front()->position.index - 1)) {
    retained_entries_.clear();
    retained_bytes_ = 0;
  }
  for (const LogEntryPtr& entry : entries) {
    retained_entries_.push_back(entry);
    retained_bytes_ += count_entry_bytes(*entry);
  }
  auto first_kept = retained_entries_.begin();
  while (retained_bytes_ > max_bytes) retained_bytes_ -= count_entry_bytes(**first_kept++);
  retained_entries_.erase(retained_entries_.begin(), first_kept);
}

bool StreamLog::is_retained(uint64_t index) const {
  return !retained_entries_.empty() && index >= retained_entries_.front()->position.index &&
         index <= retained_entries_.back()->position.index;
}

Task<LogReadEstimate> StreamLog::estimate_read(uint64_t first_index, size_t max_bytes) {
  if (is_retained(first_index)) co_return LogReadEstimate{LogReadClass::kRecent, retained_bytes_};
  co_return co_await loop_.call_owner<LogReadEstimate>(std::bind_front(
      estimate_source_read, std::ref(source_), database_id_, first_index, max_bytes));
}

Task<Result<std::vector<LogEntryPtr>>> StreamLog::read_entries(uint64_t first_index,
                                                               size_t max_bytes) {
  if (is_retained(first_index)) {
    const auto count =
        static_cast<ptrdiff_t>(retained_entries_.back()->position.index + 1 - first_index);
    co_return std::vector(retained_entries_.end() - count, retained_entries_.end());
  }
  CO_ASSIGN_OR_RETURN(
      std::vector<LogEntryPtr> entries,
      co_await loop_.call_owner<Result<std::vector<LogEntryPtr>>>(std::bind_front(
          &LogSource::read_entries, &source_, database_id_, first_index, max_bytes)));
  // The commit loop omits events while this loop is far behind.
  std::erase_if(entries, [this](const LogEntryPtr& entry) {
    return entry->position.index > head_.commit_position.index;
  });
  co_return entries;
}

}  // namespace pagestore
