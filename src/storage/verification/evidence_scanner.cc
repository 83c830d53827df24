#include "storage/verification/evidence_scanner.h"

#include "storage/verification/evidence.h"

namespace pagestore::storage {

PendingVersion make_pending_version(const Piece& piece) {
  return {piece.key, piece.lsn, is_base(piece.kind) && !has_after_image(piece)};
}

LayerPtr find_layer_with_evidence(const LayerSet& layers, Lsn after_lsn, Lsn last_lsn) {
  for (const StoredLayerEntry& entry : layers.layers) {
    if (can_have_evidence(entry.layer->info, after_lsn, last_lsn)) return entry.layer;
  }
  return nullptr;
}

EvidenceScanner::EvidenceScanner(StoreState& state, LayerPtr layer, Lsn after_lsn, Lsn last_lsn,
                                 StripeHash first_hash)
    : runtime_(state.context.runtime),
      parser_{.selection = {{std::max(first_hash, state.identity.range.first),
                             state.identity.range.last},
                            KeyClass::kPage,
                            KeyClass::kPage},
              .after_lsn = after_lsn,
              .last_lsn = last_lsn,
              .resume_hash = first_hash},
      scanner_(state.context, std::move(layer), parser_.selection) {}

Result<EvidenceScanner::Parser> EvidenceScanner::parse_blocks(Parser parser, const Buffer& blocks) {
  ASSIGN_OR_RETURN(const Buffer content, decompress_blocks(blocks));
  DataBlockReader reader(content);
  for (KeyedPiece item; reader.read(item);) {
    const auto& [key, piece] = item;
    if (!parser.selection.contains(key)) continue;
    if (std::exchange(parser.previous_key, key) != key) parser.previous_digests.reset();
    parser.resume_hash = key.get_stripe_hash();
    const auto previous_digests = std::exchange(parser.previous_digests, piece.digests);
    if (piece.lsn <= parser.after_lsn || piece.lsn > parser.last_lsn) continue;
    if (has_image_evidence(piece)) {
      parser.versions.push_back(make_pending_version(piece));
    } else if (has_digest_gap(previous_digests, piece)) {
      parser.versions.push_back({piece.key, piece.lsn});
    }
  }
  if (reader.has_failed()) return make_malformed_block_error();
  return parser;
}

Task<Result<std::vector<PendingVersion>>> EvidenceScanner::read_next_versions() {
  CO_ASSIGN_OR_RETURN(Buffer blocks, co_await scanner_.read_next_blocks());
  is_finished_ = blocks.empty();
  if (!is_finished_) {
    CO_ASSIGN_OR_RETURN(
        parser_, co_await run_offloaded(runtime_,
                                        std::bind_front(parse_blocks, parser_, std::move(blocks))));
  }
  co_return std::exchange(parser_.versions, {});
}

Task<Result<std::vector<PendingVersion>>> find_stored_evidence(StoreState& state,
                                                               const LayerSet& layers, PageKey key,
                                                               Lsn after_lsn, Lsn last_lsn) {
  std::vector<PendingVersion> versions;
  bool has_base = false;
  for (const StoredLayerEntry& entry : layers.layers) {
    if (has_base || !can_have_evidence(entry.layer->info, after_lsn, last_lsn)) continue;
    KeyQuery query{.key = make_layer_key(key, state.identity.stripe_size_pages),
                   .key_hash = compute_key_hash(key),
                   .after_lsn = after_lsn,
                   .lsn = last_lsn,
                   .database_id = state.identity.database_id};
    const size_t older_version_count = versions.size();
    // Each read ends at a base.
    while (query.lsn > after_lsn) {
      CO_ASSIGN_OR_RETURN(const LayerVersions stored,
                          co_await read_layer(state.context, *entry.layer, query));
      for (const Piece& piece : stored.pieces) {
        if (piece.kind == PieceKind::kBlockBase) {
          has_base = true;
          versions.resize(older_version_count);
        }
        if (has_image_evidence(piece)) versions.push_back(make_pending_version(piece));
      }
      if (stored.pieces.empty() || !is_base(stored.pieces.back().kind)) break;
      query.lsn = stored.pieces.back().lsn - 1;
    }
  }
  co_return versions;
}

}  // namespace pagestore::storage
