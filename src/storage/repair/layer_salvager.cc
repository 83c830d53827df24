#include "storage/repair/layer_salvager.h"

#include "storage/read/layer_visibility.h"

namespace pagestore::storage {
namespace {

// Bounds the manifest: a filter has up to about 6 KiB. Adjacent ranges without one are joined.
constexpr size_t kMaxFilterCount = 64;

}  // namespace

LayerSalvager::LayerSalvager(StoreState& state, LayerPtr layer)
    : state_(state), layer_(std::move(layer)) {
  const KeySelection selection{state_.identity.range};
  for (size_t index = 0; index < layer_->info.files.size(); ++index) {
    const FileInfo& file = layer_->info.files[index];
    if (!selection.intersects(file.first_key, file.last_key)) continue;
    pending_blocks_.push_back(
        {BlockKind::kRoot, index, {file.first_key, file.first_lsn, file.root}, file.last_key});
  }
}

Task<Result<Buffer>> LayerSalvager::read_block(LayerFile& file, BlockReference block) {
  Result<Buffer> bytes =
      co_await state_.context.disk_cache.read_block(file, block, ReadPattern::kScan);
  if (bytes || !is_damage(bytes.error())) co_return bytes;
  Result<Buffer> copy = co_await state_.host.read_peer_copy(
      {file.get_name(), block.offset, block.byte_count, block.crc});
  has_used_peer_ |= copy.has_value();
  co_return copy ? std::move(copy) : std::move(bytes);
}

Task<Status> LayerSalvager::expand_index(PendingBlock parent) {
  LayerFile& file = *layer_->files[parent.file_index];
  IndexBlockPtr index;
  if (const auto* cached =
          state_.context.index_cache.peek({file.get_id(), parent.entry.block.offset})) {
    index = *cached;
  } else {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await read_block(file, parent.entry.block));
    CO_ASSIGN_OR_RETURN(IndexBlock decoded, IndexBlock::decode(bytes));
    index = std::make_shared<const IndexBlock>(std::move(decoded));
  }
  const IndexEntries entries = index->unpack_entries();
  const BlockKind kind = parent.kind == BlockKind::kRoot ? BlockKind::kLeaf : BlockKind::kData;
  LayerKey last_key = parent.last_key;
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    if (KeySelection{state_.identity.range}.intersects(entry->first_key, last_key)) {
      pending_blocks_.push_front(
          {kind, parent.file_index, *entry, last_key, kind == BlockKind::kData ? index : nullptr});
    }
    last_key = entry->first_key;
  }
  co_return {};
}

std::vector<IndexEntry> LayerSalvager::get_adjacent_entries() const {
  std::vector<IndexEntry> entries;
  const uint32_t first_offset = pending_blocks_.front().entry.block.offset;
  uint32_t offset = first_offset;
  for (const PendingBlock& block : pending_blocks_) {
    if (block.kind != BlockKind::kData || block.entry.block.offset != offset ||
        offset - first_offset >= state_.context.options.scan_read_bytes) {
      break;
    }
    entries.push_back(block.entry);
    offset += block.entry.block.byte_count;
  }
  return entries;
}

void LayerSalvager::record_loss(const PendingBlock& block) {
  const std::string& name = layer_->info.files[block.file_index].name;
  const QuarantinePtr& quarantine = state_.get_layers()->quarantine;
  std::vector<uint64_t> filter_words;
  if (block.leaf &&
      lost_ranges_.size() + (quarantine ? quarantine->lost_ranges.size() : 0) < kMaxFilterCount) {
    filter_words = block.leaf->copy_filter_words();
  }
  if (!lost_ranges_.empty() && lost_ranges_.back().last_key == block.entry.first_key &&
      lost_ranges_.back().object_name == name && lost_ranges_.back().filter_words == filter_words) {
    lost_ranges_.back().last_key = block.last_key;
    return;
  }
  lost_ranges_.push_back({block.entry.first_key, block.last_key, layer_->info.min_lsn,
                          layer_->info.max_lsn, name, LostContent::kPieces,
                          std::move(filter_words)});
}

Task<Result<Buffer>> LayerSalvager::read_next_blocks() {
  return read_visible_blocks(state_.context.runtime, *layer_,
                             [this] { return read_stored_blocks(); });
}

Task<Result<Buffer>> LayerSalvager::read_stored_blocks() {
  while (!pending_blocks_.empty()) {
    co_await yield_to_io(state_.context.runtime);
    const PendingBlock block = pending_blocks_.front();
    LayerFile& file = *layer_->files[block.file_index];
    if (block.kind == BlockKind::kData && single_read_count_ == 0) {
      const std::vector<IndexEntry> entries = get_adjacent_entries();
      Result<Buffer> bytes =
          co_await state_.context.disk_cache.read_blocks(file, entries, ReadPattern::kScan);
      if (bytes || !is_damage(bytes.error())) {
        pending_blocks_.erase(pending_blocks_.begin(), pending_blocks_.begin() + entries.size());
        co_return bytes;
      }
      single_read_count_ = entries.size();
    }
    pending_blocks_.pop_front();
    if (block.kind == BlockKind::kData) {
      --single_read_count_;
      Result<Buffer> bytes = co_await read_block(file, block.entry.block);
      if (bytes || !is_damage(bytes.error())) co_return bytes;
    } else {
      const Status status = co_await expand_index(block);
      if (status) continue;
      if (!is_damage(status.error())) co_return Failure(status.error());
    }
    record_loss(block);
  }
  co_return Buffer();
}

}  // namespace pagestore::storage
