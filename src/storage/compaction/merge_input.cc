#include "storage/compaction/merge_input.h"

namespace pagestore::storage {
namespace {

bool precedes(const KeyedPiece& left, const KeyedPiece& right) {
  if (const auto order = left.key <=> right.key; order != 0) return order < 0;
  if (left.piece.lsn != right.piece.lsn) return left.piece.lsn < right.piece.lsn;
  if (left.key.get_class() == KeyClass::kFsmEntry) {
    return left.piece.payload.size() > right.piece.payload.size();
  }
  return left.piece.kind == PieceKind::kImage && right.piece.kind != PieceKind::kImage;
}

// The entries of a page are omitted with it, because their outcomes derive from its pieces.
bool is_omitted(const KeyedPiece& item, std::span<const OmittedKey> omitted_keys) {
  if (omitted_keys.empty()) return false;
  PageKey key = item.piece.key;
  if (item.key.get_class() == KeyClass::kFsmEntry) {
    if (const Result<FsmEntry> entry = parse_fsm_entry(item.piece)) key.block = entry->heap_block;
  }
  return std::ranges::any_of(std::ranges::equal_range(omitted_keys, key, {}, &OmittedKey::key),
                             [&](const OmittedKey& omitted) {
                               return item.piece.kind != PieceKind::kImage ||
                                      item.piece.lsn > omitted.kept_image_lsn;
                             });
}

}  // namespace

void MergeInput::add_memory_source(const MemoryLayerEntry& entry) {
  Source& source = sources_.emplace_back();
  source.covered_lsn = entry.covered_lsn;
  source.has_all_blocks = true;
  source.memory_layer = entry.layer;
}

void MergeInput::add_blocks(size_t source_index, Buffer blocks) {
  Source& source = sources_[source_index];
  source.has_all_blocks = blocks.empty();
  source.queued_bytes += blocks.size();
  if (!blocks.empty()) source.queued_blocks.push_back(std::move(blocks));
}

bool MergeInput::read_from_source(Source& source) {
  if (source.memory_layer) {
    if (!source.cursor) source.cursor.emplace(*source.memory_layer, stripe_size_pages_);
    return source.cursor->read(source.head, consumed_buffers_);
  }
  return source.entry_lister ? read_listed_entry(source) : read_stored_piece(source, source.head);
}

bool MergeInput::read_listed_entry(Source& source) {
  FsmEntryLister& lister = *source.entry_lister;
  while (!lister.read(source.head, consumed_buffers_)) {
    if (source.is_malformed) return false;
    if (!read_stored_piece(source, source.listed_piece)) {
      if (!source.has_all_blocks) return false;
      lister.finish_group();
      return lister.read(source.head, consumed_buffers_);
    }
    if (source.listed_piece.key.get_class() != KeyClass::kPage) continue;
    source.is_malformed = !lister.add_piece(source.listed_piece.piece);
  }
  return true;
}

bool MergeInput::read_stored_piece(Source& source, KeyedPiece& item) {
  while (!source.reader.read(item)) {
    if (source.queued_blocks.empty() || source.reader.has_failed()) return false;
    Result<Buffer> content = decompress_blocks(source.queued_blocks.front());
    source.is_malformed = !content;
    if (!content) return false;
    consumed_buffers_.push_back(std::exchange(source.current_blocks, std::move(*content)));
    source.queued_bytes -= source.queued_blocks.front().size();
    source.queued_blocks.pop_front();
    source.reader = DataBlockReader(source.current_blocks);
  }
  return true;
}

void MergeInput::load_head(Source& source) {
  while (!source.has_head && read_from_source(source)) {
    source.has_head =
        source.head.piece.lsn > source.covered_lsn && source.head.piece.lsn <= source.last_lsn &&
        source.range.contains(source.head.key.get_stripe_hash()) &&
        selection_.contains(source.head.key) && !is_omitted(source.head, source.omitted_keys);
  }
}

MergeInput::ReadResult MergeInput::find_first_sources() {
  if (first_ != nullptr) {
    load_head(*first_);
    if (first_->has_head && (second_ == nullptr || precedes(first_->head, second_->head))) {
      return ReadResult::kPiece;
    }
  }
  first_ = second_ = nullptr;
  for (Source& source : sources_) {
    load_head(source);
    if (!source.has_head) {
      if (source.has_all_blocks) continue;
      first_ = nullptr;
      return ReadResult::kNeedsBlocks;
    }
    if (first_ == nullptr || precedes(source.head, first_->head)) {
      second_ = std::exchange(first_, &source);
    } else if (second_ == nullptr || precedes(source.head, second_->head)) {
      second_ = &source;
    }
  }
  return first_ != nullptr ? ReadResult::kPiece : ReadResult::kEnd;
}

MergeInput::ReadResult MergeInput::read(KeyedPiece& item) {
  while (true) {
    if (const ReadResult result = find_first_sources(); result != ReadResult::kPiece) return result;
    first_->has_head = false;
    if (first_->head.piece.lsn == previous_lsn_ && first_->head.key == previous_key_) continue;
    item = first_->head;
    previous_key_ = item.key;
    previous_lsn_ = item.piece.lsn;
    return ReadResult::kPiece;
  }
}

// A memory source is always the only one, so no head refers to a consumed buffer here.
void MergeInput::release_buffers() { consumed_buffers_.clear(); }

Status MergeInput::get_status() const {
  for (const Source& source : sources_) {
    if (source.is_malformed || source.reader.has_failed()) return make_malformed_block_error();
    if (source.cursor && source.cursor->has_corrupt_image()) {
      return make_error(ErrorCode::kCorruption, "image in an in-memory layer fails its CRC");
    }
  }
  return {};
}

}  // namespace pagestore::storage
