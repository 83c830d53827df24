#include "storage/format/layer_encoder.h"

#include "storage/format/page_payload.h"

namespace pagestore::storage {
namespace {

// Bounds the filter of a leaf whose keys have few bytes each.
constexpr size_t kMaxLeafKeyCount = 2048;

}  // namespace

void LayerEncoder::add_piece(const KeyedPiece& item) {
  const bool is_new_key = item.key != previous_key_;
  const bool is_continuation = !is_new_key && !is_base(item.piece.kind);
  if (block_writer_ &&
      block_.size() >= (is_continuation ? max_block_bytes_ : target_block_bytes_)) {
    finish_block();
    if (leaf_entries_.size() >= leaf_entry_count_ || filter_items_.size() >= kMaxLeafKeyCount) {
      finish_leaf();
    }
    if (get_offset() >= target_file_bytes_) finish_file();
  }
  if (!block_writer_) {
    if (get_offset() == 0) start_file();
    leaf_entries_.push_back({item.key, item.piece.lsn, {.offset = get_offset()}, is_continuation});
    block_writer_.emplace();
  }
  if (is_new_key || filter_items_.empty()) {
    filter_items_.push_back({compute_key_hash(item.piece.key)});
  }
  filter_items_.back().has_base |= is_base(item.piece.kind);
  previous_key_ = item.key;
  if (item.piece.kind != PieceKind::kImportedPage || item.piece.payload.size() != kPageSize) {
    return block_writer_->append(block_, item);
  }
  page_payload_.clear();
  append_page_payload(page_payload_, item.piece.payload);
  KeyedPiece imported_page = item;
  imported_page.piece.payload = page_payload_;
  block_writer_->append(block_, imported_page);
}

void LayerEncoder::finish(size_t barrier_count) {
  if (block_writer_) {
    finish_block();
    finish_file();
  }
  if (barrier_count == 0) return;
  start_file();
  remaining_barrier_count_ = barrier_count;
  barrier_block_ = {.offset = get_offset()};
  append_varint(output_, barrier_count);
}

void LayerEncoder::add_barrier(const Barrier& barrier) {
  append_encoded(output_, barrier);
  if (--remaining_barrier_count_ > 0) return;
  extend_barrier_block();
  emit_file({.root = barrier_block_});
  chunks_.back().is_barrier_file = true;
}

void LayerEncoder::extend_barrier_block() {
  const ByteSpan bytes =
      ByteSpan(output_).subspan(barrier_block_.offset + barrier_block_.byte_count - emitted_bytes_);
  barrier_block_.byte_count += bytes.size();
  barrier_block_.crc = compute_crc32c(bytes, barrier_block_.crc);
}

std::vector<FileChunk> LayerEncoder::take_chunks() {
  if (remaining_barrier_count_ > 0) extend_barrier_block();
  if (output_.size() >= kDirectIoAlignment) {
    emit_chunk(output_.size() - output_.size() % kDirectIoAlignment);
  }
  return std::exchange(chunks_, {});
}

BlockReference LayerEncoder::make_reference(uint32_t offset) const {
  const ByteSpan bytes = ByteSpan(output_).subspan(offset - emitted_bytes_);
  return {offset, static_cast<uint32_t>(bytes.size()), compute_crc32c(bytes)};
}

BlockReference LayerEncoder::append_index(std::span<const IndexEntry> entries,
                                          std::span<const FilterItem> filter_items) {
  const uint32_t offset = get_offset();
  IndexBlock::append_encoding(output_, entries, filter_items);
  IndexBlock index = IndexBlock::decode(ByteSpan(output_).subspan(offset - emitted_bytes_)).value();
  indexes_.emplace_back(make_reference(offset), std::make_shared<IndexBlock>(std::move(index)));
  return indexes_.back().first;
}

void LayerEncoder::start_file() {
  output_.append(to_bytes(kLayerFileFormat.magic));
  append_fixed(output_, kLayerFileFormat.version);
}

void LayerEncoder::finish_block() {
  append_frame(output_, block_, compression_);
  block_.clear();
  leaf_entries_.back().block = make_reference(leaf_entries_.back().block.offset);
  block_writer_.reset();
}

void LayerEncoder::finish_leaf() {
  root_entries_.push_back(leaf_entries_.front());
  root_entries_.back().block = append_index(leaf_entries_, filter_items_);
  leaf_entries_.clear();
  filter_items_.clear();
}

void LayerEncoder::finish_file() {
  if (!leaf_entries_.empty()) finish_leaf();
  emit_file({.root = append_index(root_entries_, {}),
             .first_key = root_entries_.front().first_key,
             .first_lsn = root_entries_.front().first_lsn,
             .last_key = previous_key_});
  root_entries_.clear();
}

void LayerEncoder::emit_file(FileInfo file) {
  const size_t padding_bytes = (0 - output_.size()) % kDirectIoAlignment;
  std::fill_n(output_.extend(padding_bytes), padding_bytes, 0);
  file.byte_count = get_offset();
  emit_chunk(output_.size()).completed_file = std::move(file);
  emitted_bytes_ = 0;
  file_crc_ = 0;
}

FileChunk& LayerEncoder::emit_chunk(size_t byte_count) {
  Bytes remainder;
  remainder.reserve(output_.size() + max_block_bytes_);
  remainder.append(ByteSpan(output_).subspan(byte_count));
  output_.resize(byte_count);
  file_crc_ = compute_crc32c(output_, file_crc_);
  emitted_bytes_ += byte_count;
  return chunks_.emplace_back(FileChunk{.bytes = std::exchange(output_, std::move(remainder)),
                                        .file_crc = file_crc_,
                                        .indexes = std::exchange(indexes_, {})});
}

}  // namespace pagestore::storage
