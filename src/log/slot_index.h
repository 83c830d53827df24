#pragma once

#include <deque>

#include "log/journal/journal.h"
#include "log/log_state.h"
#include "log/packed_ranges.h"

namespace pagestore {

// What a replica knows of one entry in its journal.
struct EntrySlot {
  LogState state;
  uint32_t payload_crc = 0;
  bool is_copy = false;
  uint64_t payload_bytes = 0;
  uint64_t cumulative_bytes = 0;  // Of the payloads up to this one, from an arbitrary origin.
  Journal::Ticket ticket = 0;     // Of the newest record; 0 once that is synced.
  JournalLocation location;       // Empty until the entry is synced.
  // Never expires before the entry is synced. Read it with Replica::get_cached_payload.
  std::weak_ptr<const Buffer> cached_payload;
};

// The slots of the entries in (base index, last index]. Those of committed entries that have left
// the cache are packed by range; see journal/packed-entry-index.md.
class SlotIndex {
 public:
  // Adds its slots to total_slot_count. Packed ranges count as the slots that take as much memory.
  SlotIndex(uint64_t base_index, size_t& total_slot_count)
      : base_index_(base_index), packed_index_(base_index), total_slot_count_(total_slot_count) {}

  [[nodiscard]] uint64_t get_last_index() const { return packed_index_ + recent_slots_.size(); }
  // Returns a copy of get_value(slot).
  template <typename Getter>
  [[nodiscard]] auto read_slot(uint64_t index, Getter get_value) const {
    if (index > packed_index_) return std::invoke(get_value, get_recent_slot(index));
    return std::invoke(get_value, unpack_slot(index));
  }
  // index is at least every commit_index that pack_old_slots has had.
  [[nodiscard]] const EntrySlot& get_recent_slot(uint64_t index) const;
  // A packed slot takes its full size from then on.
  EntrySlot& get_mutable_slot(uint64_t index);
  // Returns the last index whose entry starts in a segment up to sequence, or the base index.
  [[nodiscard]] uint64_t find_last_index_in_segment(uint64_t sequence) const;

  // Sets slot.cumulative_bytes.
  EntrySlot& push_slot(EntrySlot slot);
  // Packs at most one range, and only slots below commit_index.
  void pack_old_slots(uint64_t commit_index);
  // Removes the slots after last_index, which must be uncommitted.
  void truncate_slots(uint64_t last_index);
  // Moves the base up to index.
  void trim_slots(uint64_t index);
  void reset_slots(uint64_t base_index);

 private:
  struct PackedSlot {
    LogTail tail;
    uint32_t payload_crc = 0;
    bool is_copy = false;
    uint64_t payload_bytes = 0;
    uint64_t cumulative_bytes = 0;
    JournalLocation location;
  };
  struct RangeSummary {
    std::shared_ptr<const ShardMap> map;
    std::shared_ptr<const Voters> voters;
    std::shared_ptr<const ComputeFiles> compute_files;
    uint64_t max_segment_sequence = 0;  // In which an entry starts.
  };

  [[nodiscard]] EntrySlot unpack_slot(uint64_t index) const;
  void update_slot_count();

  uint64_t base_index_;
  uint64_t packed_index_;  // Precedes recent_slots_. At least base_index_.
  PackedRanges<PackedSlot, RangeSummary> packed_slots_;
  std::map<uint64_t, EntrySlot> changed_slots_;  // They override packed_slots_.
  std::deque<EntrySlot> recent_slots_;
  size_t& total_slot_count_;
  size_t slot_count_ = 0;  // This index's part of total_slot_count_.
};

}  // namespace pagestore
