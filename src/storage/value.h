// The state of one key at one LSN, and the replay of pieces onto it.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "protocol/shard_messages.h"
#include "sharding/piece.h"

namespace pagestore {

struct Value {
  // Page keys.
  std::optional<Page> page;  // Absent if the page has no version.
  // The first delta that found no page, or 0. Recovery skips such a delta while it replays a base
  // backup, whose page is truncated or dropped later. Until then the page cannot be read.
  Lsn orphan_delta_lsn;
  // The page derives from a base backup, whose copy can be torn or newer than the log.
  bool is_imported = false;
  // If the page's last Heap2/VISIBLE record has not set pd_lsn: at least that record's LSN, which
  // the primary's pd_lsn can have. Otherwise at most pd_lsn.
  Lsn visible_lsn;
  // The page's last FSM update above history_start_lsn. Earlier ones are found by reading the key
  // at history_start_lsn, which is 0 if the key has no earlier version.
  std::optional<FsmUpdate> fsm_update;
  Lsn history_start_lsn;
  // If that history starts with a copy of a directory: the history_start_lsn of the first source
  // in the series of copies. Otherwise kMaxLsn.
  Lsn source_start_lsn = kMaxLsn;

  // Size keys.
  ForkSize size;
  // An FSM fork also includes each block below this count whose page is present.
  BlockNumber candidate_block_count = 0;

  // CRC-32C of page, or 0 without one. Set by seal_value.
  uint32_t page_crc = 0;
};

using ValuePtr = std::shared_ptr<const Value>;

// What a Value occupies: jemalloc's next size class above a page.
constexpr size_t kAllocatedValueBytes = 10 * kKiB;
static_assert(sizeof(Value) < kAllocatedValueBytes);

// Returns true if replay of key can need other keys, which apply_pieces cannot provide.
[[nodiscard]] constexpr bool is_dependent(const PageKey& key) { return key.fork == Fork::kFsm; }

// Returns true for the pieces of a truncation record on the keys of an FSM fork. No kFsmCandidate
// extends over one, so its key can be cached and imaged at its LSN.
[[nodiscard]] constexpr bool is_truncation(PieceKind kind) {
  return kind == PieceKind::kFsmLeafTail || kind == PieceKind::kFsmUpperTail ||
         kind == PieceKind::kSizeTruncation;
}

// Applies one key's pieces in ascending order of LSN, and checks that their digests are linked and
// that the result matches the evidence of the last piece. Returns kCorruption, with the key and
// LSN, if that fails, or if a piece is malformed or impossible. Thread-safe.
// If fsm_updates is not null, it receives each new Value::fsm_update.
Status apply_pieces(std::span<const Piece> pieces, Value& value,
                    std::vector<FsmUpdate>* fsm_updates = nullptr);

// Applies one piece and checks no evidence.
Status redo_piece(const Piece& piece, Value& value);
// As redo_piece for a kBlockDelta or kBlockBase, without the test hooks.
Status redo_block_piece(const Piece& piece, Value& value);

// Returns the integer that is the whole payload of piece.
Result<BlockNumber> read_block_payload(const Piece& piece);

// Completes a value after its last apply_pieces.
void seal_value(Value& value);

// Appends the payload of a kImage piece, which apply_pieces turns back into the value.
void append_image(Bytes& output, const Value& value);

}  // namespace pagestore
