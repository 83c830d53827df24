#pragma once

#include <array>
#include <vector>

#include "router/target_index.h"
#include "sharding/piece.h"

namespace pagestore {

// The pieces for one target, and their CRC-32C.
struct RoutedBatch {
  Buffer pieces;
  uint32_t crc = 0;
  Buffer compressed_pieces;  // Empty unless compress_batches has saved bytes.
};

// The receiver's event loop decompresses a batch in one step, so a larger one is not compressed.
constexpr size_t kMaxCompressedBatchBytes = 1536 * kKiB;

// Sets compressed_pieces, with LZ4. Thread-safe.
void compress_batches(std::vector<RoutedBatch>& batches);

// Appends each piece to the batches of the targets that own it.
class BatchBuilder {
 public:
  // A set of targets, for a barrier.
  using TargetMask = std::vector<bool>;

  explicit BatchBuilder(uint32_t stripe_size_pages) : stripe_size_pages_(stripe_size_pages) {}

  // Discards the pieces that have not been taken.
  void set_targets(std::span<const HashRange> ranges);

  [[nodiscard]] std::span<const uint32_t> find_owners(const PageKey& key) const {
    return index_.find_targets(compute_stripe_hash(key, stripe_size_pages_));
  }
  void add_piece(const Piece& piece, std::span<const uint32_t> targets) {
    for (const uint32_t target : targets) writers_[target].append(piece);
    piece_counts_[static_cast<size_t>(piece.kind)] += targets.size();
  }
  // Adds a piece whose payload is one number.
  void add_number_piece(PieceKind kind, const PageKey& key, Lsn lsn, BlockNumber number);

  [[nodiscard]] TargetMask make_empty_mask() const { return TargetMask(writers_.size()); }
  // Adds the owners of the blocks in [first_block, end_block) to mask.
  void mark_owners(const ForkId& fork_id, BlockNumber first_block, BlockNumber end_block,
                   TargetMask& mask) const;
  void add_barrier(const Piece& barrier, const TargetMask& mask);
  void broadcast_barrier(const Piece& barrier);

  // Barriers for several targets have exceeded kMaxSharedBarrierCount since take_batches, and
  // the batches are incomplete.
  [[nodiscard]] bool has_overflowed() const {
    return writers_.size() > 1 && barrier_count_ > kMaxSharedBarrierCount;
  }

  // Returns one batch for each target, and starts new ones.
  [[nodiscard]] std::vector<RoutedBatch> take_batches();

 private:
  // Bounds the product of dropped relations and shards to about 16 MiB of pieces.
  static constexpr size_t kMaxSharedBarrierCount = 2'000'000;

  uint32_t stripe_size_pages_;
  TargetIndex index_;
  std::vector<PieceWriter> writers_;
  std::array<uint64_t, kPieceKindCount> piece_counts_{};
  size_t barrier_count_ = 0;
};

}  // namespace pagestore
