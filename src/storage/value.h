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
  // The page's last FSM update above history_start_lsn. Earlier ones are found by reading the key
  // at history_start_lsn, which is 0 if the key has no earlier version.
  std::optional<FsmUpdate> fsm_update;
  Lsn history_start_lsn;

  // Size keys.
  ForkSize size;
  // An FSM fork also includes each block below this count whose page is present.
  BlockNumber candidate_block_count = 0;

  // CRC-32C of page, or 0 without one. Set by seal_value.
  uint32_t page_crc = 0;
};

using ValuePtr = std::shared_ptr<const Value>;

// Returns true if replay of key can need other keys, which apply_pieces cannot provide.
[[nodiscard]] constexpr bool is_dependent(const PageKey& key) { return key.fork == Fork::kFsm; }

// Applies one key's pieces in ascending order of LSN, and checks the result against the digest of
// the last piece. Returns kCorruption, with the key and LSN, if that fails, if a piece is
// malformed or impossible, or if a delta has no page to apply to. Thread-safe.
Status apply_pieces(std::span<const Piece> pieces, Value& value);

// Completes a value after its last apply_pieces.
void seal_value(Value& value);

// Appends the payload of a kImage piece, which apply_pieces turns back into a sealed value.
void append_image(Bytes& output, const Value& value);

}  // namespace pagestore
