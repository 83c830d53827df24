// The FSM entries of one in-memory layer.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <vector>

#include "storage/format/fsm_entry.h"

namespace pagestore::storage {

// Its address is stable, and any thread may resolve it at any time, also during a flush. Replay is
// deterministic, so concurrent writers agree.
class OutcomeCell {
 public:
  // Ends the process if the cell is damaged.
  [[nodiscard]] FsmOutcome get_outcome() const;
  void set_outcome(FsmOutcome outcome) {
    bits_.store(encode_outcome(outcome), std::memory_order_relaxed);
  }

 private:
  // The upper half is the complement of the lower one.
  static constexpr uint32_t encode_outcome(FsmOutcome outcome) {
    return ~static_cast<uint32_t>(outcome) << 16 | static_cast<uint32_t>(outcome);
  }

  std::atomic<uint32_t> bits_ = encode_outcome(FsmOutcome::kUnresolved);
};

// The const methods change only cells, so they may be called on a frozen layer.
class FsmUpdateLog {
 public:
  // Adds an unresolved entry. The LSNs of one group increase.
  OutcomeCell& add_entry(const PageKey& group, BlockNumber heap_block, Lsn lsn);
  // Adds the resolution of an entry of a stored layer. It precedes those of add_entry.
  void add_late_entry(const PageKey& group, const FsmEntry& entry);
  // Returns false if the log has no entry at entry.lsn.
  bool resolve_entry(const PageKey& group, const FsmEntry& entry) const;
  // Makes the entries of one page unresolved again.
  void reset_page(const PageKey& group, BlockNumber heap_block) const;

  // Appends the entries of range to output, newest first, and at most max_count of them.
  void collect_entries(const GroupRange& range, size_t max_count,
                       std::vector<FsmEntry>& output) const;
  // In no particular order.
  [[nodiscard]] std::vector<PageKey> list_groups() const;
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  struct Record {
    Lsn lsn;
    OutcomeCell* cell = nullptr;
    BlockNumber heap_block = 0;
    uint32_t checksum = 0;

    [[nodiscard]] uint32_t compute_checksum(const PageKey& group) const;
    // Ends the process if the record is damaged.
    [[nodiscard]] FsmEntry get_entry(const PageKey& group) const;
  };
  struct Group {
    std::vector<Record> records;
    absl::btree_map<Lsn, Record> late_records;
  };

  Group& find_or_add_group(const PageKey& group);
  Record make_record(const PageKey& group, BlockNumber heap_block, Lsn lsn);

  absl::flat_hash_map<PageKey, Group> groups_;
  std::vector<std::unique_ptr<OutcomeCell[]>> cell_chunks_;
  std::span<OutcomeCell> free_cells_;
  size_t byte_count_ = 0;
};

}  // namespace pagestore::storage
