#include "storage/read/key_enumeration.h"

#include <absl/container/btree_map.h>

#include "storage/version/copy_graph.h"

namespace pagestore::storage {
namespace {

constexpr size_t kKeysBetweenYields = 512;

// Maps a fork to an upper bound of the LSN of its last size piece.
using ForkVersions = absl::btree_map<ForkId, Lsn>;

void add_fork(ForkVersions& forks, const ForkId& fork_id, Lsn lsn) {
  Lsn& last_lsn = forks[fork_id];
  last_lsn = std::max(last_lsn, lsn);
}

Task<> add_copied_forks(Scheduler& scheduler, const LayerSet& layers, Lsn lsn,
                        ForkVersions& forks) {
  const CopyGraph graph(layers, layers.get_copies(lsn), lsn);
  ForkVersions copied_forks;
  size_t added_count = 0;
  for (const auto& [fork_id, last_lsn] : forks) {
    for (const auto& copies : graph.find_live_copies(fork_id.relation.directory)) {
      for (const DirectoryCopy& copy : copies) {
        add_fork(copied_forks, {{copy.destination, fork_id.relation.relation_number}, fork_id.fork},
                 copy.lsn);
        if (++added_count % kKeysBetweenYields == 0) co_await yield_to_io(scheduler);
      }
    }
  }
  for (auto entry = copied_forks.begin(); entry != copied_forks.end();
       entry = copied_forks.erase(entry)) {
    add_fork(forks, entry->first, entry->second);
    if (++added_count % kKeysBetweenYields == 0) co_await yield_to_io(scheduler);
  }
}

// An inherited layer also has the keys of the shard's sibling.
Task<> add_memory_forks(Scheduler& scheduler, const MemoryLayer& layer, const ShardIdentity& shard,
                        Lsn lsn, ForkVersions& forks) {
  // The vector can grow during a yield.
  for (size_t index = 0; index < layer.get_size_keys().size(); ++index) {
    const PageKey key = layer.get_size_keys()[index];
    const Lsn last_lsn = layer.find_last_lsn(key, lsn);
    if (last_lsn != Lsn{} &&
        shard.range.contains(compute_stripe_hash(key, shard.stripe_size_pages))) {
      add_fork(forks, key.get_fork_id(), last_lsn);
    }
    if ((index + 1) % kKeysBetweenYields == 0) co_await yield_to_io(scheduler);
  }
}

// Returns the last piece in (after_lsn, lsn] of each selected key, without its payload.
Result<std::vector<Piece>> find_last_pieces(const Buffer& blocks, KeySelection selection,
                                            Lsn after_lsn, Lsn lsn) {
  ASSIGN_OR_RETURN(const Buffer content, decompress_blocks(blocks));
  std::vector<Piece> pieces;
  DataBlockReader reader(content);
  for (KeyedPiece item; reader.read(item);) {
    const Piece& piece = item.piece;
    if (piece.lsn <= after_lsn || piece.lsn > lsn || !selection.contains(item.key)) continue;
    if (!pieces.empty() && pieces.back().key == piece.key) pieces.pop_back();
    pieces.push_back({piece.kind, piece.key, piece.lsn});
  }
  if (reader.has_failed()) return make_malformed_block_error();
  return pieces;
}

}  // namespace

PieceScanner::PieceScanner(ReadContext& context, const LayerSet& layers, KeySelection selection,
                           Lsn after_lsn, Lsn lsn)
    : scheduler_(context.runtime), selection_(selection), after_lsn_(after_lsn), lsn_(lsn) {
  // LSN 0 excludes the summaries, which lack the pages that were dropped in (after_lsn, lsn].
  for (const StoredLayerEntry& entry :
       layers.select_layers(std::min(selection.last_class, KeyClass::kPage), Lsn{})) {
    const LayerInfo& info = entry.layer->info;
    if (info.max_lsn > after_lsn && info.min_lsn <= lsn) {
      scanners_.emplace_back(context, entry.layer, selection);
    }
  }
}

Task<Result<std::vector<Piece>>> PieceScanner::read_next_pieces() {
  std::vector<Piece> pieces;
  while (pieces.empty() && !scanners_.empty()) {
    CO_ASSIGN_OR_RETURN(Buffer blocks, co_await scanners_.front().read_next_blocks());
    if (blocks.empty()) {
      scanners_.pop_front();
      continue;
    }
    // One read holds tens of thousands of FSM candidates.
    CO_ASSIGN_OR_RETURN(pieces, co_await run_offloaded(
                                    scheduler_, std::bind_front(find_last_pieces, std::move(blocks),
                                                                selection_, after_lsn_, lsn_)));
  }
  co_return pieces;
}

Task<Result<std::vector<ForkId>>> list_forks(ReadContext& context, const LayerSet& layers,
                                             const ShardIdentity& shard, Lsn lsn) {
  const HashRange range = shard.range;
  if (lsn < layers.oldest_lsn) {
    co_return make_error(ErrorCode::kLsnTooOld, "history has been dropped: lsn={} oldest_lsn={}",
                         lsn, layers.oldest_lsn);
  }
  if (layers.quarantine) {
    CO_RETURN_IF_ERROR(layers.quarantine->check_scan({range, KeyClass::kSize}, lsn));
  }
  ForkVersions forks;
  PieceScanner scanner(context, layers, {range, KeyClass::kSize}, {}, lsn);
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::vector<Piece> pieces, co_await scanner.read_next_pieces());
    if (pieces.empty()) break;
    for (const Piece& piece : pieces) add_fork(forks, piece.key.get_fork_id(), piece.lsn);
  }
  for (const MemoryLayerEntry& entry : layers.memory_layers) {
    co_await add_memory_forks(context.runtime, *entry.layer, shard, lsn, forks);
  }
  co_await add_copied_forks(context.runtime, layers, lsn, forks);

  std::vector<ForkId> fork_ids;
  size_t visited_count = 0;
  for (const auto& [fork_id, last_lsn] : forks) {
    CO_ASSIGN_OR_RETURN(const auto barrier,
                        layers.find_barrier(make_size_key(fork_id), last_lsn, lsn));
    if (!barrier) fork_ids.push_back(fork_id);
    if (++visited_count % kKeysBetweenYields == 0) co_await yield_to_io(context.runtime);
  }
  co_return fork_ids;
}

}  // namespace pagestore::storage
