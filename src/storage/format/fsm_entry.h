// What a heap page's owner stores about each record that can update the page's FSM slot.
#pragma once

#include <algorithm>

#include "postgres/block_change.h"
#include "postgres/free_space_map.h"
#include "storage/format/layer_key.h"

namespace pagestore::storage {

// A slot group is the heap pages that share a stripe and an FSM leaf, and so have one owner and
// one reader. Returns the first page of the group of heap_key, which names the group.
[[nodiscard]] constexpr PageKey get_slot_group(PageKey heap_key, uint32_t stripe_size_pages) {
  heap_key.block -=
      std::min(heap_key.block % stripe_size_pages, heap_key.block % postgres::kSlotsPerFsmPage);
  return heap_key;
}

// Returns the key under which a layer stores the entries of group.
[[nodiscard]] constexpr LayerKey make_group_layer_key(const PageKey& group,
                                                      uint32_t stripe_size_pages) {
  LayerKey key = make_layer_key(group, stripe_size_pages);
  key.prefix = make_key_prefix(KeyClass::kFsmEntry, key.get_stripe_hash());
  return key;
}

// Returns true if piece can update the FSM slot of its page.
[[nodiscard]] inline bool has_fsm_entry(const Piece& piece) {
  return piece.kind <= PieceKind::kBlockBase && piece.key.fork == Fork::kMain &&
         postgres::can_update_fsm(piece.payload);
}

// The value that a record writes to the slot, from 0 to 255, or one of these. The numbers are
// stored.
enum class FsmOutcome : uint16_t { kNoUpdate = 256, kUnresolved = 257 };

struct FsmEntry {
  Lsn lsn;
  BlockNumber heap_block = 0;
  FsmOutcome outcome = FsmOutcome::kUnresolved;

  [[nodiscard]] bool is_resolved() const { return outcome != FsmOutcome::kUnresolved; }
  [[nodiscard]] bool is_update() const { return outcome < FsmOutcome::kNoUpdate; }
};

// The LSNs in (after_lsn, lsn] of one slot group.
struct GroupRange {
  PageKey group;
  Lsn after_lsn;
  Lsn lsn;
};

// In a layer file an entry is a kFsmCandidate piece of its group. The payload of a resolved entry
// is longer than that of the unresolved one which it replaces.
void append_entry_payload(Bytes& output, const PageKey& group, const FsmEntry& entry);
constexpr size_t kMaxEntryPayloadBytes = 4;
// Returns kCorruption for a malformed payload.
Result<FsmEntry> parse_fsm_entry(const Piece& piece);

}  // namespace pagestore::storage
