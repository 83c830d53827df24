// The FSM entries of one in-memory layer.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <vector>

#include "storage/fsm/fsm_entry.h"

namespace pagestore::storage {

// Its address is stable, and any thread may resolve it at any time, also during a flush. Replay is
// deterministic, so concurrent writers agree.
class OutcomeCell {
 public:
  [[nodiscard]] FsmOutcome get_outcome() const { return outcome_.load(std::memory_order_relaxed); }
  void set_outcome(FsmOutcome outcome) { outcome_.store(outcome, std::memory_order_relaxed); }

 private:
  std::atomic<FsmOutcome> outcome_ = FsmOutcome::kUnresolved;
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

    [[nodiscard]] FsmEntry get_entry() const { return {lsn, heap_block, cell->get_outcome()}; }
  };
  struct Group {
    std::vector<Record> records;
    absl::btree_map<Lsn, Record> late_records;
  };

  Group& find_or_add_group(const PageKey& group);
  OutcomeCell& allocate_cell();

  absl::flat_hash_map<PageKey, Group> groups_;
  std::vector<std::unique_ptr<OutcomeCell[]>> cell_chunks_;
  std::span<OutcomeCell> free_cells_;
  size_t byte_count_ = 0;
};

}  // namespace pagestore::storage
