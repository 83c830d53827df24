// Validation of the pieces that a store ingests. Both functions are thread-safe, and return
// kCorruption unless the pieces ascend from above start and are in the range of identity.
#pragma once

#include "storage/shard_store.h"
#include "storage/version/memory_layer.h"

namespace pagestore::storage {

struct ParsedPiece {
  Piece piece;
  uint64_t key_hash = 0;
};

// Replaces the content of output. Returns kOverloaded if the insertion of the pieces would block
// the event loop for too long.
Status parse_batch(const ShardIdentity& identity, const LogPosition& start, const Buffer& pieces,
                   std::vector<ParsedPiece>& output);

struct BatchLayer {
  std::shared_ptr<MemoryLayer> layer;
  std::vector<OutcomeCell*> fsm_cells;  // In the order of the pieces.
  std::vector<Piece> evidence_pieces;   // Those for which has_image_evidence holds.
  std::array<uint64_t, kPieceKindCount> piece_counts{};
};

// Returns a new layer with a batch of any size.
Result<BatchLayer> build_batch_layer(const ShardIdentity& identity, const LogPosition& start,
                                     const Buffer& pieces);

}  // namespace pagestore::storage
