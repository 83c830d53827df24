#include "log/slot_index.h"

namespace pagestore {

const EntrySlot& SlotIndex::get_recent_slot(uint64_t index) const {
  CHECK(index > packed_index_ && index <= get_last_index(),
        "index={} packed_index={} last_index={}", index, packed_index_, get_last_index());
  return recent_slots_[index - packed_index_ - 1];
}

EntrySlot SlotIndex::unpack_slot(uint64_t index) const {
  const auto* range = packed_slots_.find_range(index);
  CHECK(index > base_index_ && range != nullptr, "index={} base_index={}", index, base_index_);
  if (const auto changed = changed_slots_.find(index); changed != changed_slots_.end()) {
    return changed->second;
  }
  PackedSlot slot = range->get_row(index);
  return {
      .state = {slot.tail, range->summary.map, range->summary.voters, range->summary.compute_files},
      .payload_crc = slot.payload_crc,
      .is_copy = slot.is_copy,
      .payload_bytes = slot.payload_bytes,
      .cumulative_bytes = slot.cumulative_bytes,
      .location = std::move(slot.location)};
}

EntrySlot& SlotIndex::get_mutable_slot(uint64_t index) {
  if (index > packed_index_) return recent_slots_.at(index - packed_index_ - 1);
  EntrySlot& slot = changed_slots_.try_emplace(index, unpack_slot(index)).first->second;
  update_slot_count();
  return slot;
}

// Apart from copies, entries are in journal order.
uint64_t SlotIndex::find_last_index_in_segment(uint64_t sequence) const {
  uint64_t last_index = base_index_;
  for (uint64_t index = base_index_ + 1; index <= get_last_index(); ++index) {
    if (const auto* range = index <= packed_index_ ? packed_slots_.find_range(index) : nullptr;
        range != nullptr && range->summary.max_segment_sequence <= sequence &&
        changed_slots_.lower_bound(index) == changed_slots_.upper_bound(range->last_index)) {
      last_index = index = range->last_index;
      continue;
    }
    const auto [is_in_segment, is_copy] = read_slot(index, [&](const EntrySlot& slot) {
      return std::pair(!slot.location.empty() && slot.location.front().segment_sequence <= sequence,
                       slot.is_copy);
    });
    if (is_in_segment) {
      last_index = index;
    } else if (!is_copy) {
      break;
    }
  }
  return last_index;
}

EntrySlot& SlotIndex::push_slot(EntrySlot slot) {
  slot.cumulative_bytes = slot.payload_bytes;
  if (get_last_index() > base_index_) {
    slot.cumulative_bytes += read_slot(get_last_index(), &EntrySlot::cumulative_bytes);
  }
  recent_slots_.push_back(std::move(slot));
  update_slot_count();
  return recent_slots_.back();
}

void SlotIndex::pack_old_slots(uint64_t commit_index) {
  // One range for each call bounds the step, and is 64 times as fast as the appends.
  if (packed_index_ + kPackedRangeRowCount >= commit_index ||
      !recent_slots_[kPackedRangeRowCount - 1].cached_payload.expired()) {
    return;
  }
  RangeSummary summary{recent_slots_.front().state.map, recent_slots_.front().state.voters,
                       recent_slots_.front().state.compute_files};
  std::vector<PackedSlot> rows;
  for (; rows.size() < kPackedRangeRowCount; recent_slots_.pop_front()) {
    EntrySlot& slot = recent_slots_.front();
    // Every field but the tail must be in the summary.
    const auto& [tail, map, voters, compute_files] = slot.state;
    if (map != summary.map || voters != summary.voters || compute_files != summary.compute_files ||
        slot.location.empty())
      break;
    summary.max_segment_sequence =
        std::max(summary.max_segment_sequence, slot.location.front().segment_sequence);
    rows.push_back({tail, slot.payload_crc, slot.is_copy, slot.payload_bytes, slot.cumulative_bytes,
                    slot.location});
    // A copy of the entry is being written.
    if (slot.ticket != 0) changed_slots_.emplace(packed_index_ + rows.size(), std::move(slot));
  }
  if (rows.empty()) return;
  packed_slots_.append_range(packed_index_ + 1, std::move(rows), std::move(summary));
  packed_index_ = packed_slots_.get_last_index();
  update_slot_count();
}

void SlotIndex::truncate_slots(uint64_t last_index) {
  CHECK(last_index >= packed_index_, "last_index={} packed_index={}", last_index, packed_index_);
  while (get_last_index() > last_index) recent_slots_.pop_back();
  update_slot_count();
}

void SlotIndex::trim_slots(uint64_t index) {
  CHECK(index >= base_index_ && index <= get_last_index(), "index={} base_index={} last_index={}",
        index, base_index_, get_last_index());
  base_index_ = index;
  packed_slots_.erase_rows_through(index);
  changed_slots_.erase(changed_slots_.begin(), changed_slots_.upper_bound(index));
  for (; packed_index_ < index; ++packed_index_) recent_slots_.pop_front();
  update_slot_count();
}

void SlotIndex::reset_slots(uint64_t base_index) {
  trim_slots(get_last_index());
  base_index_ = packed_index_ = base_index;
}

void SlotIndex::update_slot_count() {
  total_slot_count_ -= slot_count_;
  slot_count_ = recent_slots_.size() + changed_slots_.size() +
                packed_slots_.get_memory_bytes() / sizeof(EntrySlot);
  total_slot_count_ += slot_count_;
}

}  // namespace pagestore
