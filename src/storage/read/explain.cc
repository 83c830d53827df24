#include "storage/read/explain.h"

#include "postgres/block_change.h"
#include "postgres/wal_version.h"

namespace pagestore::storage {
namespace {

constexpr const char* kMemorySource = "memory";

std::string describe_record_type(const Piece& piece) {
  if (piece.kind != PieceKind::kBlockDelta && piece.kind != PieceKind::kBlockBase) return {};
  const auto change = postgres::decode_block_change(piece.payload, piece.key, piece.lsn);
  if (!change) return "malformed";
  return postgres::get_record_type_name(change->major_version, change->resource_manager,
                                        change->info);
}

std::string find_piece_source(const Piece& piece, const Chain& chain,
                              std::span<const Layer* const> buffer_layers) {
  const std::less_equal<const uint8_t*> is_at_or_before;
  for (size_t index = 0; index < chain.buffers.size(); ++index) {
    const Buffer& buffer = chain.buffers[index];
    if (is_at_or_before(buffer.begin(), piece.payload.data()) &&
        is_at_or_before(piece.payload.data(), buffer.end())) {
      return buffer_layers[index]->info.get_name();
    }
  }
  return kMemorySource;
}

Result<std::string> find_barrier_source(const Barrier& barrier, const LayerSet& layers,
                                        const PageKey& key) {
  for (const StoredLayerEntry& entry : layers.select_live_layers()) {
    std::optional<Barrier> found;
    RETURN_IF_ERROR(entry.layer->barriers->find_newest(key, barrier.lsn - 1, barrier.lsn, found));
    if (found) return entry.layer->info.get_name();
  }
  return kMemorySource;
}

}  // namespace

Task<Result<std::vector<VersionDescription>>> describe_versions(VersionReader& reader,
                                                                const LayerSet& layers, PageKey key,
                                                                Lsn lsn,
                                                                Task<Result<ValuePtr>> value_read) {
  std::vector<const Layer*> buffer_layers;
  LayerSet unchecked_layers = layers;
  unchecked_layers.quarantine = nullptr;
  CO_ASSIGN_OR_RETURN(const Chain chain,
                      co_await reader.gather_chain(unchecked_layers, key, lsn, &buffer_layers));
  std::vector<VersionDescription> versions;
  if (chain.barrier) {
    CO_ASSIGN_OR_RETURN(std::string source, find_barrier_source(*chain.barrier, layers, key));
    versions.push_back(
        {.lsn = chain.barrier->lsn, .kind = chain.barrier->kind, .source = std::move(source)});
  } else if (chain.base_value) {
    versions.push_back({.lsn = chain.after_lsn,
                        .kind = PieceKind::kImage,
                        .byte_count = chain.base_value->page ? kPageSize : 0,
                        .source = kMemorySource});
  }
  for (const Piece& piece : chain.pieces) {
    versions.push_back({piece.lsn, piece.kind, piece.payload.size(), describe_record_type(piece),
                        find_piece_source(piece, chain, buffer_layers)});
  }
  if (!layers.quarantine) co_return versions;
  const Result<ValuePtr> value = co_await value_read;
  if (value || value.error().code != ErrorCode::kCorruption) co_return versions;
  if (versions.empty()) versions.push_back({.lsn = lsn, .kind = PieceKind::kImage});
  versions.back().quarantine = value.error().message;
  co_return versions;
}

}  // namespace pagestore::storage
