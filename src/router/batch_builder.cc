#include "router/batch_builder.h"

#include "base/compression.h"
#include "base/metrics.h"

namespace pagestore {
namespace {

constexpr size_t kMinCompressedBatchBytes = 512;

struct Metrics {
  std::array<Counter*, kPieceKindCount> pieces{};
  Counter& broadcasts =
      get_counter("router_broadcast_barriers_total", "Barriers sent to every shard of a database");

  Metrics() {
    for (size_t index = 0; index < kPieceKindCount; ++index) {
      pieces[index] = &get_counter("router_pieces_total", "Pieces written to batches",
                                   {{"kind", to_string(static_cast<PieceKind>(index))}});
    }
  }
};

Metrics process_metrics;

Metrics& get_metrics() { return process_metrics; }

}  // namespace

void compress_batches(std::vector<RoutedBatch>& batches) {
  for (RoutedBatch& batch : batches) {
    const size_t byte_count = batch.pieces.size();
    if (byte_count < kMinCompressedBatchBytes || byte_count > kMaxCompressedBatchBytes) continue;
    Bytes frame;
    append_frame(frame, batch.pieces, Compression::kLz4);
    if (frame.size() < byte_count) batch.compressed_pieces = std::move(frame);
  }
}

void BatchBuilder::set_targets(std::span<const HashRange> ranges) {
  index_ = TargetIndex(ranges);
  writers_.assign(ranges.size(), {});
  barrier_count_ = 0;
}

void BatchBuilder::add_number_piece(PieceKind kind, const PageKey& key, Lsn lsn,
                                    BlockNumber number) {
  std::array<uint8_t, kMaxVarintBytes> payload;
  const uint8_t* end = store_varint(payload.data(), number);
  add_piece({.kind = kind, .key = key, .lsn = lsn, .payload = {payload.data(), end}},
            find_owners(key));
}

void BatchBuilder::mark_owners(const ForkId& fork_id, BlockNumber first_block,
                               BlockNumber end_block, TargetMask& mask) const {
  // This many stripes reach every shard of up to 1,024 with overwhelming probability.
  constexpr uint64_t kMaxStripeCount = 16384;
  if (first_block >= end_block) return;
  const uint64_t first_stripe = first_block / stripe_size_pages_;
  const uint64_t last_stripe = (end_block - 1) / stripe_size_pages_;
  if (last_stripe - first_stripe >= kMaxStripeCount) return mask.assign(mask.size(), true);
  auto unmarked_count = std::ranges::count(mask, false);
  for (uint64_t stripe = first_stripe; stripe <= last_stripe && unmarked_count > 0; ++stripe) {
    for (const uint32_t target : find_owners(make_page_key(fork_id, stripe * stripe_size_pages_))) {
      unmarked_count -= !mask[target];
      mask[target] = true;
    }
  }
}

void BatchBuilder::add_barrier(const Piece& barrier, const TargetMask& mask) {
  if (has_overflowed()) return;
  for (uint32_t target = 0; target < mask.size(); ++target) {
    if (!mask[target]) continue;
    add_piece(barrier, {&target, 1});
    ++barrier_count_;
  }
}

void BatchBuilder::broadcast_barrier(const Piece& barrier) {
  add_barrier(barrier, TargetMask(writers_.size(), true));
  get_metrics().broadcasts.Increment();
}

std::vector<RoutedBatch> BatchBuilder::take_batches() {
  barrier_count_ = 0;
  std::vector<RoutedBatch> batches(writers_.size());
  for (size_t target = 0; target < writers_.size(); ++target) {
    if (writers_[target].get_byte_count() == 0) continue;
    batches[target].pieces = writers_[target].take_bytes();
    batches[target].crc = compute_crc32c(batches[target].pieces);
  }
  for (size_t index = 0; index < kPieceKindCount; ++index) {
    if (const uint64_t count = std::exchange(piece_counts_[index], 0); count > 0) {
      get_metrics().pieces[index]->Increment(count);
    }
  }
  return batches;
}

}  // namespace pagestore
