// The outlines of the recently changed heap pages of a worker's stores. Redo on them resolves FSM
// entries without reading a page.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "postgres/heap_outline.h"
#include "storage/format/fsm_entry.h"

namespace pagestore::storage {

// A cache: any page can be missing. A page enters with a base piece or through add_page. For each
// store, the caller passes every piece in order, or calls remove_store at a gap. Performs no I/O.
class OutlineTable {
 public:
  explicit OutlineTable(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Returns what piece writes to its page's slot, or kUnresolved if the page has no outline.
  FsmOutcome apply_piece(uint64_t store_id, const Piece& piece);
  // Loads the outlines of pieces into the CPU's cache, so that their cache misses overlap.
  void prefetch_outlines(uint64_t store_id, std::span<const Piece> pieces) const;
  // outline is the state of key before its next piece. Returns false, having changed nothing, if it
  // is empty or the table has the page.
  bool add_page(uint64_t store_id, const PageKey& key, postgres::HeapOutline outline);
  // Returns the outline, which is empty if the table lacks the page.
  postgres::HeapOutline remove_page(uint64_t store_id, const PageKey& key);
  void remove_store(uint64_t store_id);
  // Gives the parent's pages in range to the child.
  void move_pages(uint64_t parent_id, uint64_t child_id, HashRange range,
                  uint32_t stripe_size_pages);
  // Evicts the least recently changed pages if the table exceeds its capacity.
  void limit_size();

  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  struct TrackedPage {
    postgres::HeapOutline outline;
    uint64_t change_number = 0;
    std::optional<uint32_t> digest;  // The writer's, after the last piece.

    [[nodiscard]] size_t get_byte_count() const;
  };
  using RelationPages = absl::flat_hash_map<BlockNumber, TrackedPage>;
  using StorePages = absl::flat_hash_map<RelationId, RelationPages>;

  FsmOutcome apply_page_piece(StorePages& store, const Piece& piece);
  // Returns kUnresolved if the page can no longer be tracked.
  FsmOutcome redo_piece(const Piece& piece, TrackedPage& page);
  void apply_barrier(StorePages& store, const Piece& barrier);
  template <typename Predicate>
  void erase_pages(RelationPages& pages, Predicate is_erased);
  template <typename Visitor>
  void visit_relations(Visitor visit);
  void evict_oldest_pages();

  size_t capacity_bytes_;
  size_t byte_count_ = 0;
  uint64_t change_count_ = 0;
  absl::flat_hash_map<uint64_t, StorePages> stores_;
  Page scratch_page_{};
};

}  // namespace pagestore::storage
