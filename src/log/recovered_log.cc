#include "log/recovered_log.h"

namespace pagestore {

std::optional<RecoveredEntry> RecoveredEntries::find_entry(uint64_t index) const {
  if (const auto entry = other_entries_.find(index); entry != other_entries_.end()) {
    return entry->second;
  }
  const auto* range = packed_entries_.find_range(index);
  if (range == nullptr) return std::nullopt;
  return range->get_row(index);
}

void RecoveredEntries::insert_entry(RecoveredEntry entry) {
  const uint64_t index = entry.record.summary.get_position().index;
  const auto end = std::next(other_entries_.insert_or_assign(index, std::move(entry)).first);
  if (index % kPackedRangeRowCount != 0 ||
      index < packed_entries_.get_last_index() + kPackedRangeRowCount) {
    return;
  }
  const uint64_t first_index = index + 1 - kPackedRangeRowCount;
  const auto first = other_entries_.lower_bound(first_index);
  if (std::distance(first, end) != kPackedRangeRowCount) return;
  std::vector<RecoveredEntry> rows;
  for (auto item = first; item != end; ++item) rows.push_back(std::move(item->second));
  other_entries_.erase(first, end);
  packed_entries_.append_range(first_index, std::move(rows));
}

void RecoveredEntries::erase_through(uint64_t index) {
  other_entries_.erase(other_entries_.begin(), other_entries_.upper_bound(index));
  packed_entries_.erase_rows_through(index);
}

void RecoveredEntries::erase_after(uint64_t index) {
  other_entries_.erase(other_entries_.upper_bound(index), other_entries_.end());
  packed_entries_.erase_rows_after(index);
}

}  // namespace pagestore
