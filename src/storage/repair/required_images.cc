#include "storage/repair/required_images.h"

#include "storage/read/key_enumeration.h"

namespace pagestore::storage {
namespace {

Task<Result<bool>> scan_dependent_keys(StoreState& state, const LayerSet& layers, Lsn after_lsn,
                                       Lsn lsn) {
  PieceScanner scanner(state.context, layers, {state.identity.range, KeyClass::kFsmPage}, after_lsn,
                       lsn);
  std::vector<Barrier> copies = layers.get_copies(lsn);
  std::erase_if(copies, [&](const Barrier& copy) { return layers.is_materialized(copy, lsn); });
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::vector<Piece> pieces, co_await scanner.read_next_pieces());
    if (pieces.empty()) co_return false;
    for (const Piece& piece : pieces) {
      if (!is_dependent(piece.key) || piece.kind == PieceKind::kImage) continue;
      // A copy that is not materialized reads its source, also after that has been dropped.
      std::vector<Lsn> read_lsns{lsn};
      for (const Barrier& copy : copies) {
        if (copy.source == piece.key.relation.directory && piece.lsn < copy.lsn) {
          read_lsns.push_back(copy.lsn - 1);
        }
      }
      for (const Lsn read_lsn : read_lsns) {
        CO_ASSIGN_OR_RETURN(const Chain chain,
                            co_await state.reader.gather_chain(layers, piece.key, read_lsn));
        if (!chain.pieces.empty() && chain.pieces.back().kind != PieceKind::kImage) co_return true;
      }
      co_await state.context.background_slicer.wait_for_turn();
    }
  }
}

}  // namespace

Lsn get_last_required_image_lsn(const StoreState& state) {
  Lsn lsn = state.versions.get_prepared_lsn();
  // A merged shard has the lower prepared LSN of its parents, and the higher image_lsn.
  for (const MaterializedCopy& copy : state.get_layers()->materialized_copies) {
    lsn = std::max(lsn, copy.image_lsn);
  }
  return lsn;
}

bool can_hold_copied_base(const LayerSet& layers, const LayerInfo& layer, const Barrier& copy) {
  if (copy.lsn > layer.max_lsn) return false;
  if (copy.lsn < layers.oldest_lsn) return layer.min_lsn <= layers.oldest_lsn;
  return std::ranges::any_of(layers.materialized_copies, [&](const MaterializedCopy& entry) {
    return entry.copy_lsn == copy.lsn && layer.min_lsn <= entry.image_lsn;
  });
}

Task<Result<bool>> lacks_dependent_image(StoreState& state, LayerSet layers, Lsn after_lsn,
                                         Lsn lsn) {
  layers.memory_layers.clear();
  const Result<bool> result =
      co_await scan_dependent_keys(state, layers, after_lsn, std::max(lsn, layers.oldest_lsn));
  if (!result && is_damage(result.error())) co_return true;
  co_return result;
}

}  // namespace pagestore::storage
