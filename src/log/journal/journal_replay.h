#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "log/replica.h"

namespace pagestore {

// Rebuilds the logs of a worker from its journal records.
class JournalReplay : public JournalVisitor {
 public:
  Status on_record(const JournalRecord& record, bool is_payload_suspect) override;
  void on_damage() override { ++damage_count_; }

  // If true, a log that has no readable record may have had some.
  [[nodiscard]] bool has_damage() const { return damage_count_ > 0; }

  // Returns the logs one at a time. Each is cut at its first missing entry.
  [[nodiscard]] std::optional<std::pair<DatabaseId, RecoveredLog>> take_log();

  // Returns the logs whose deletion is still in the journal.
  [[nodiscard]] absl::btree_set<DatabaseId> take_deleted_ids() { return std::move(deleted_ids_); }

 private:
  struct PartialLog {
    StateChange base;
    RecoveredEntries entries;
    // The end of the log according to its last record that is not a copy.
    LogPosition last_position;
    size_t preceding_damage_count = 0;  // Before that record.
    bool is_incomplete = false;
    uint64_t checkpoint_segment = 0;

    void set_end(const LogPosition& position, size_t damage_count);
  };

  absl::btree_map<DatabaseId, PartialLog> logs_;
  absl::btree_set<DatabaseId> deleted_ids_;
  size_t damage_count_ = 0;
};

}  // namespace pagestore
