// The recent FSM updates of the heap pages of a worker's stores, from eager redo on page outlines.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "postgres/heap_outline.h"
#include "storage/value.h"

namespace pagestore::storage {

// A cache: any page can be missing, and a page's history can start at any LSN. A page enters with a
// base piece or through add_page. For each store, the caller passes every piece in order, or calls
// remove_store at a gap. Performs no I/O.
class FsmUpdateIndex {
 public:
  enum class Coverage : uint8_t { kCovered, kPageMissing, kHistoryMissing };
  struct Lookup {
    Coverage coverage = Coverage::kPageMissing;
    std::optional<FsmUpdate> update;
  };

  explicit FsmUpdateIndex(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // pieces is a valid sequence for PieceReader. New updates reuse the memory of a page's updates at
  // or below retention_lsn, which the store's FSM images already include.
  void add_pieces(uint64_t store_id, ByteSpan pieces, Lsn retention_lsn);
  // value is the state of key after the last of the store's pieces so far.
  void add_page(uint64_t store_id, const PageKey& key, const Value& value);
  void remove_store(uint64_t store_id);
  // Evicts old updates and the least recently changed pages if the index exceeds its capacity.
  void limit_size();

  // Looks for the last update of key in (after_lsn, lsn]. The store's pieces up to lsn were added.
  [[nodiscard]] Lookup find_update(uint64_t store_id, const PageKey& key, Lsn after_lsn,
                                   Lsn lsn) const;
  [[nodiscard]] size_t get_byte_count() const { return page_bytes_ + history_bytes_; }

 private:
  struct [[gnu::packed]] PackedUpdate {
    uint64_t lsn;
    uint8_t value;
  };
  struct TrackedPage {
    postgres::HeapOutline outline;
    std::vector<PackedUpdate> updates;  // All of those above start_lsn, oldest first.
    Lsn start_lsn;
    uint64_t change_number = 0;
    std::optional<uint32_t> digest;  // The writer's, after the last piece.

    [[nodiscard]] size_t get_fixed_bytes() const;
    // Returns the bytes of the updates before the last, which can be dropped without the page.
    [[nodiscard]] size_t get_history_bytes() const;
    void add_update(PackedUpdate update, Lsn retention_lsn);
  };
  using RelationPages = absl::flat_hash_map<BlockNumber, TrackedPage>;
  using StorePages = absl::flat_hash_map<RelationId, RelationPages>;

  void apply_page_piece(StorePages& store, const Piece& piece, Lsn retention_lsn);
  // Returns false if the page can no longer be tracked.
  bool redo_piece(const Piece& piece, TrackedPage& page, Lsn retention_lsn);
  void apply_barrier(StorePages& store, const Piece& barrier);
  void add_sizes(const TrackedPage& page);
  void subtract_sizes(const TrackedPage& page);
  template <typename Predicate>
  void erase_pages(RelationPages& pages, Predicate is_erased);
  template <typename Visitor>
  void visit_relations(Visitor visit);
  void drop_older_updates();
  void drop_older_pages();

  size_t capacity_bytes_;
  size_t page_bytes_ = 0;
  size_t history_bytes_ = 0;
  uint64_t change_count_ = 0;
  absl::flat_hash_map<uint64_t, StorePages> stores_;
  Page scratch_page_{};
};

}  // namespace pagestore::storage
