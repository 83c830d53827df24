#pragma once

#include "sharding/piece.h"

namespace pagestore::storage {

// Hides the versions below lsn of the keys that it covers. A piece at lsn itself stays visible.
struct Barrier {
  PieceKind kind = PieceKind::kDropRelation;
  PageKey key;
  Lsn lsn;
  DirectoryId source;  // Of a kCopyDirectory.

  [[nodiscard]] bool is_copy() const { return kind == PieceKind::kCopyDirectory; }
  // For a barrier in memory. It is not stored.
  [[nodiscard]] uint32_t compute_checksum() const;
};

// Returns kCorruption if the payload of piece, which is_barrier, is malformed.
Result<Barrier> parse_barrier(const Piece& piece);

}  // namespace pagestore::storage
