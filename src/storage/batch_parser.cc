#include "storage/batch_parser.h"

#include "storage/verification/evidence.h"

namespace pagestore::storage {
namespace {

// Only a single record with large effects exceeds either limit. See journal/large-records.md.
constexpr size_t kMaxInlineBarrierCount = 131072;
constexpr size_t kMaxInlineBytes = 128 * kMiB;

[[gnu::always_inline]] inline Status check_piece(const ShardIdentity& identity, const Piece& piece,
                                                 Lsn previous_lsn) {
  if (piece.lsn < previous_lsn || piece.kind == PieceKind::kImage) [[unlikely]] {
    return make_error(ErrorCode::kCorruption,
                      "piece is out of order or an image: kind={} key={} lsn={} min_lsn={}",
                      piece.kind, piece.key, piece.lsn, previous_lsn);
  }
  if (is_barrier(piece.kind)) return parse_barrier(piece).map([](const Barrier&) {});
  const StripeHash hash = compute_stripe_hash(piece.key, identity.stripe_size_pages);
  if (identity.range.contains(hash)) [[likely]]
    return {};
  return make_error(ErrorCode::kCorruption,
                    "piece is outside the shard's range: key={} lsn={} hash={:08x} range={}",
                    piece.key, piece.lsn, hash, identity.range);
}

Failure make_large_batch_error(const Buffer& pieces) {
  return make_error(ErrorCode::kOverloaded,
                    "batch of byte_count={} exceeds max_byte_count={} or max_barrier_count={}",
                    pieces.size(), kMaxInlineBytes, kMaxInlineBarrierCount);
}

}  // namespace

Status parse_batch(const ShardIdentity& identity, const LogPosition& start, const Buffer& pieces,
                   std::vector<ParsedPiece>& output) {
  output.clear();
  if (pieces.size() > kMaxInlineBytes) return make_large_batch_error(pieces);
  Lsn previous_lsn = start.lsn + 1;
  size_t barrier_count = 0;
  for (PieceReader reader(pieces); !reader.is_at_end();) {
    auto& [piece, key_hash] = output.emplace_back();
    RETURN_IF_ERROR(reader.read(piece));
    RETURN_IF_ERROR(check_piece(identity, piece, previous_lsn));
    if (is_barrier(piece.kind) && ++barrier_count > kMaxInlineBarrierCount) {
      return make_large_batch_error(pieces);
    }
    previous_lsn = piece.lsn;
    key_hash = compute_key_hash(piece.key);
  }
  return {};
}

Result<BatchLayer> build_batch_layer(const ShardIdentity& identity, const LogPosition& start,
                                     const Buffer& pieces) {
  BatchLayer result{.layer = std::make_shared<MemoryLayer>(start)};
  MemoryLayer& layer = *result.layer;
  Lsn previous_lsn = start.lsn + 1;
  for (PieceReader reader(pieces); !reader.is_at_end();) {
    Piece piece;
    RETURN_IF_ERROR(reader.read(piece));
    RETURN_IF_ERROR(check_piece(identity, piece, previous_lsn));
    previous_lsn = piece.lsn;
    ++result.piece_counts[static_cast<size_t>(piece.kind)];
    if (is_barrier(piece.kind)) {
      layer.add_barrier(*parse_barrier(piece));
      continue;
    }
    layer.add_piece(piece, compute_key_hash(piece.key));
    if (has_fsm_entry(piece)) {
      result.fsm_cells.push_back(&layer.add_fsm_entry(piece, identity.stripe_size_pages));
    }
    if (has_image_evidence(piece)) result.evidence_pieces.push_back(piece);
  }
  return result;
}

}  // namespace pagestore::storage
