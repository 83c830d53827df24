#include "storage/newest/run.h"

#include <algorithm>
#include <ranges>

#include "runtime/disk.h"
#include "storage/value.h"

namespace pagestore::storage {
namespace {

// Raise the version with any change of redo, so that the images of earlier releases are discarded.
constexpr Format kRunFormat{"PSNR", 6};
constexpr size_t kFileBlockBytes = 4 * kKiB;
constexpr size_t kPendingBlockBytes = 1 * kKiB;
constexpr size_t kPieceHeaderBytes = 8;
// Of the reference counts, the allocator, and the entry of the stripe.
constexpr size_t kRunOverheadBytes = 160;

bool starts_with_base(std::span<const Piece> pieces) {
  return !pieces.empty() && is_base(pieces.front().kind);
}

}  // namespace

size_t Run::get_index_bytes() const {
  return sizeof(Run) + kRunOverheadBytes + blocks.size() * sizeof(RunBlock) +
         (pages.words.size() + pages_with_base.words.size()) * sizeof(uint64_t);
}

std::span<const RunBlock> Run::find_blocks(uint32_t first_index, uint32_t last_index) const {
  auto first = std::ranges::upper_bound(blocks, first_index, {}, &RunBlock::first_page_index);
  auto end = first;
  while (end != blocks.end() && end->first_page_index <= last_index) ++end;
  if (first != blocks.begin()) --first;
  return {first, end};
}

BlockExtent Run::get_extent(std::span<const RunBlock> selected_blocks) const {
  const RunBlock* const first = selected_blocks.data();
  const uint32_t offset = first == blocks.data() ? 0 : (first - 1)->end_offset;
  return {offset, selected_blocks.back().end_offset - offset};
}

Result<Buffer> Run::decode_blocks(std::span<const RunBlock> selected_blocks,
                                  const Buffer& stored) const {
  const BlockExtent extent = get_extent(selected_blocks);
  for (const RunBlock& block : selected_blocks) {
    const auto [offset, byte_count] = get_extent({&block, 1});
    if (stored.size() != extent.byte_count ||
        compute_crc32c(ByteSpan(stored).subspan(offset - extent.offset, byte_count)) != block.crc) {
      return make_error(ErrorCode::kCorruption, "block fails its CRC: file_id={:016x} offset={}",
                        file_id, offset);
    }
  }
  return is_pending() ? stored : decode_frames(stored);
}

size_t count_chain_bytes(std::span<const Piece> pieces) {
  size_t byte_count = 0;
  for (const Piece& piece : pieces) byte_count += kPieceHeaderBytes + piece.payload.size();
  return byte_count;
}

void RunBuilder::add_chain(uint32_t page_index, std::span<const Piece> pieces) {
  const bool has_base = starts_with_base(pieces);
  const bool is_base_run = run_.header.is_base_run();
  if (pieces.empty() || (is_base_run && !has_base)) return;
  Piece image;
  if (has_base && pieces.size() > 1 &&
      (is_base_run || count_chain_bytes(pieces) > kMaxChainBytes)) {
    // A chain whose replay fails stays as it is, so that a read reports the failure.
    if (Value value; apply_pieces(pieces, value)) {
      image_payload_.clear();
      append_image(image_payload_, value);
      image = {PieceKind::kImage, pieces.back().key, pieces.back().lsn, {}, image_payload_};
      pieces = {&image, 1};
    }
  }
  const size_t target_bytes = run_.is_pending() ? kPendingBlockBytes : kFileBlockBytes;
  if (open_block_.size() >= target_bytes || count_chain_bytes(pieces) >= target_bytes) {
    finish_block();
  }
  if (open_block_.empty()) run_.blocks.push_back({.first_page_index = page_index});
  run_.pages.insert(page_index);
  if (has_base) run_.pages_with_base.insert(page_index);
  const LayerKey key = run_.header.stripe_id.get_key(page_index);
  for (const Piece& piece : pieces) writer_.append(open_block_, {key, piece});
}

void RunBuilder::finish_block() {
  if (open_block_.empty()) return;
  const size_t offset = output_.size();
  if (run_.is_pending()) {
    output_.append(open_block_);
  } else {
    append_frame(output_, open_block_, Compression::kLz4);
  }
  CHECK(taken_bytes_ + output_.size() <= UINT32_MAX);
  run_.blocks.back().end_offset = static_cast<uint32_t>(taken_bytes_ + output_.size());
  run_.blocks.back().crc = compute_crc32c(ByteSpan(output_).subspan(offset));
  open_block_.clear();
  writer_ = {};
}

Buffer RunBuilder::take_file_bytes() {
  CHECK(!run_.is_pending());
  const size_t byte_count = output_.size() / kDirectIoAlignment * kDirectIoAlignment;
  Bytes bytes = std::exchange(output_, Bytes(ByteSpan(output_).subspan(byte_count)));
  bytes.resize(byte_count);
  taken_bytes_ += byte_count;
  return bytes;
}

RunPtr RunBuilder::finish_run() {
  finish_block();
  if (run_.is_pending()) {
    run_.bytes = Buffer::copy_from(output_);
  } else {
    const Buffer index = encode_versioned(kRunFormat, run_);
    const size_t padding_bytes =
        (0 - (output_.size() + index.size() + sizeof(uint32_t))) % kDirectIoAlignment;
    std::fill_n(output_.extend(padding_bytes), padding_bytes, 0);
    output_.append(index);
    append_fixed(output_, static_cast<uint32_t>(index.size()));
  }
  return std::make_shared<const Run>(run_);  // The copy has no spare capacity.
}

size_t get_run_trailer_bytes(ByteSpan file_end) {
  return sizeof(uint32_t) + load<uint32_t>(file_end.last(sizeof(uint32_t)).data());
}

Result<RunPtr> decode_run_index(const Buffer& file_end) {
  if (file_end.size() < sizeof(uint32_t) || file_end.size() < get_run_trailer_bytes(file_end)) {
    return make_error(ErrorCode::kCorruption, "run file does not end with an index");
  }
  const size_t byte_count = get_run_trailer_bytes(file_end);
  const Buffer index =
      file_end.get_slice(file_end.size() - byte_count, byte_count - sizeof(uint32_t));
  ASSIGN_OR_RETURN(Run run, decode_versioned<Run>(kRunFormat, index));
  run.bytes = {};  // It would keep file_end allocated.
  return std::make_shared<const Run>(std::move(run));
}

Status ChainTable::add_older_blocks(const Run& run, std::span<const RunBlock> selected_blocks,
                                    const Buffer& stored) {
  ASSIGN_OR_RETURN(buffers_.emplace_back(), run.decode_blocks(selected_blocks, stored));
  chains_.resize(page_count_);
  DataBlockReader reader(buffers_.back());
  KeyedPiece item;
  std::vector<Piece> pieces;
  for (bool has_item = reader.read(item); has_item; pieces.clear()) {
    const LayerKey key = item.key;
    for (; has_item && item.key == key; has_item = reader.read(item)) pieces.push_back(item.piece);
    const uint32_t index = run.header.stripe_id.get_page_index(key) - first_index_;
    if (index >= chains_.size() || finished_chains_.contains(index)) continue;
    if (starts_with_base(pieces)) finished_chains_.insert(index);
    chains_[index].insert(chains_[index].begin(), pieces.begin(), pieces.end());
  }
  return reader.has_failed() ? make_malformed_block_error() : Status();
}

std::vector<uint32_t> ChainTable::select_long_chains(size_t byte_count,
                                                     std::span<const RunPtr> older_runs) {
  std::vector<uint32_t> page_indexes;
  for (uint32_t index = 0; index < chains_.size(); ++index) {
    const auto has_base = [&](const RunPtr& run) {
      return run->pages_with_base.contains(first_index_ + index);
    };
    if (!finished_chains_.contains(index) && count_chain_bytes(chains_[index]) > byte_count &&
        std::ranges::any_of(older_runs, has_base)) {
      page_indexes.push_back(first_index_ + index);
    } else {
      finished_chains_.insert(index);
    }
  }
  return page_indexes;
}

void ChainTable::write_chains(RunBuilder& builder) {
  for (uint32_t index = 0; index < chains_.size(); ++index) {
    builder.add_chain(first_index_ + index, chains_[index]);
  }
  chains_.clear();
  buffers_.clear();
}

RunHeader merge_headers(std::span<const RunPtr> runs) {
  RunHeader header = runs.front()->header;
  for (const RunPtr& run : runs.subspan(1)) {
    CHECK(run->header.start_lsn == header.end_lsn && run->header.repair_hash == header.repair_hash);
    header.end_lsn = run->header.end_lsn;
  }
  return header;
}

uint32_t get_end_page_index(std::span<const RunPtr> runs) {
  size_t word_count = 0;
  for (const RunPtr& run : runs) word_count = std::max(word_count, run->pages.words.size());
  return static_cast<uint32_t>(64 * word_count);
}

Result<RunPtr> merge_pending_runs(std::span<const RunPtr> runs) {
  ChainTable table(0, get_end_page_index(runs));
  for (const RunPtr& run : std::views::reverse(runs)) {
    if (!run->blocks.empty())
      RETURN_IF_ERROR(table.add_older_blocks(*run, run->blocks, run->bytes));
  }
  RunBuilder builder(merge_headers(runs), 0);
  table.write_chains(builder);
  return builder.finish_run();
}

}  // namespace pagestore::storage
