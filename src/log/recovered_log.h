#pragma once

#include <absl/container/btree_map.h>

#include "log/journal/journal_format.h"
#include "log/log_state.h"
#include "log/packed_ranges.h"

namespace pagestore {

struct RecoveredEntry {
  EntryRecord record;
  JournalLocation location;
  bool is_payload_suspect = false;
};

// Entries by index, with gaps. Consecutive ones are packed, so that a restart needs about as little
// memory as the SlotIndex before it.
class RecoveredEntries {
 public:
  [[nodiscard]] std::optional<RecoveredEntry> find_entry(uint64_t index) const;
  // Replaces an entry with the same index.
  void insert_entry(RecoveredEntry entry);
  void erase_through(uint64_t index);
  void erase_after(uint64_t index);

 private:
  PackedRanges<RecoveredEntry> packed_entries_;
  absl::btree_map<uint64_t, RecoveredEntry> other_entries_;  // They override packed_entries_.
};

// The result of replaying the journal records of one log.
struct RecoveredLog {
  StateChange base;
  uint64_t last_index = 0;
  RecoveredEntries entries;  // Has every index after base, up to last_index.
  std::vector<LogPosition> suspect_positions;
  bool is_incomplete = false;
  uint64_t checkpoint_segment = 0;  // 0 without a checkpoint.
};

}  // namespace pagestore
