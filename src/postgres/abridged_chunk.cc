#include "postgres/abridged_chunk.h"

#include <algorithm>

#include "base/compression.h"

namespace pagestore::postgres {
namespace {

constexpr size_t kBlockSize = kMiB;
// Each byte of a block is stored as its difference from the byte at this distance before it. That
// makes ascending transaction IDs (4 bytes) and relations (12 bytes) compressible.
constexpr size_t kDeltaDistance = 12;
// Stands in the position of a frame's size. It exceeds every chunk, so a release that knows no
// trailer stops reading frames there.
constexpr uint32_t kTrailerMarker = 0xFFFFFFFF;

template <typename T>
ByteSpan view_bytes(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(value)};
}

void append_sized_frame(Bytes& output, ByteSpan content) {
  const size_t size_offset = output.size();
  output.extend(sizeof(uint32_t));
  append_frame(output, content, Compression::kZstd);
  store<uint32_t>(output.data() + size_offset, output.size() - size_offset - sizeof(uint32_t));
}

// Moves a prefix of bytes to block, and returns true if block is then full.
bool fill_block(Bytes& block, ByteSpan& bytes) {
  const size_t size = std::min(bytes.size(), kBlockSize - block.size());
  block.append(bytes.first(size));
  bytes = bytes.subspan(size);
  return block.size() == kBlockSize;
}

// Returns the size of chunk if it has no trailer.
size_t find_trailer_offset(ByteSpan chunk) {
  ByteReader reader(chunk);
  std::ignore = reader.read_fixed<AbridgedChunkHeader>();
  while (!reader.is_at_end()) {
    const size_t offset = chunk.size() - reader.get_remaining().size();
    const auto frame_size = reader.read_fixed<uint32_t>();
    if (frame_size == kTrailerMarker) return offset;
    std::ignore = reader.read_bytes(frame_size);
  }
  return chunk.size();
}

}  // namespace

Result<AbridgedChunkReader> AbridgedChunkReader::open_chunk(ByteSpan chunk) {
  AbridgedChunkReader reader;
  reader.frames_ = ByteReader(chunk.first(find_trailer_offset(chunk)));
  const auto header = reader.frames_.read_fixed<AbridgedChunkHeader>();
  // A caller may stop before the last record, so the CRC is verified in a separate pass.
  uint32_t content_crc = 0;
  for (AbridgedChunkReader verifier = reader; !verifier.frames_.is_at_end();) {
    RETURN_IF_ERROR(verifier.expand_next_block());
    reader.remaining_size_ += verifier.block_.size();
    content_crc = compute_crc32c(verifier.block_, content_crc);
  }
  if (reader.remaining_size_ == header.content_size && content_crc == header.content_crc) {
    return reader;
  }
  return make_error(ErrorCode::kCorruption,
                    "lsn={}: abridged chunk of content_size={} fails its CRC", header.start_lsn,
                    header.content_size);
}

Status AbridgedChunkReader::expand_next_block() {
  const Buffer frame(nullptr, frames_.read_bytes(frames_.read_fixed<uint32_t>()));
  ASSIGN_OR_RETURN(const Buffer deltas, decode_frames(frame));
  block_.clear();
  block_.append(deltas);
  block_offset_ = 0;
  uint8_t* const block = block_.data();
  const size_t block_size = block_.size();
  for (size_t index = kDeltaDistance; index < block_size; ++index) {
    block[index] += block[index - kDeltaDistance];
  }
  return {};
}

Result<ByteSpan> AbridgedChunkReader::read_bytes(size_t byte_count) {
  byte_count = std::min<uint64_t>(byte_count, remaining_size_);
  remaining_size_ -= byte_count;
  joined_bytes_ = Bytes();
  if (byte_count <= block_.size() - block_offset_) {
    block_offset_ += byte_count;
    return ByteSpan(block_).subspan(block_offset_ - byte_count, byte_count);
  }
  joined_bytes_.reserve(byte_count);
  joined_bytes_.append(ByteSpan(block_).subspan(block_offset_));
  while (joined_bytes_.size() < byte_count) {
    RETURN_IF_ERROR(expand_next_block());
    block_offset_ = std::min(block_.size(), byte_count - joined_bytes_.size());
    joined_bytes_.append(ByteSpan(block_).first(block_offset_));
  }
  return ByteSpan(joined_bytes_);
}

std::optional<RawWalReader> RawWalReader::open_chunk(const Buffer& chunk) {
  const size_t trailer_offset = find_trailer_offset(chunk);
  if (trailer_offset == chunk.size()) return std::nullopt;
  RawWalReader reader;
  ByteReader trailer(ByteSpan(chunk).subspan(trailer_offset + sizeof(kTrailerMarker)));
  while (!trailer.is_at_end()) {
    const auto crc = trailer.read_fixed<uint32_t>();
    const size_t size = trailer.read_bytes(trailer.read_fixed<uint32_t>()).size();
    const size_t end_offset = chunk.size() - trailer.get_remaining().size();
    reader.stored_blocks_.push_back({crc, chunk.get_slice(end_offset - size, size)});
  }
  return reader;
}

Result<ByteSpan> RawWalReader::read_from(size_t offset) {
  const size_t index = offset / kBlockSize;
  if (index >= stored_blocks_.size()) return ByteSpan();
  if (index != block_index_) {
    ASSIGN_OR_RETURN(Buffer block, decode_frames(stored_blocks_[index].frame, kBlockSize));
    if (compute_crc32c(block) != stored_blocks_[index].crc) {
      return make_error(ErrorCode::kCorruption,
                        "the raw WAL of an abridged chunk fails its CRC at block_index={}", index);
    }
    block_ = std::move(block);
    block_index_ = index;
  }
  return ByteSpan(block_).subspan(std::min(offset % kBlockSize, block_.size()));
}

Result<Buffer> select_stored_form(Buffer abridged, size_t raw_size) {
  // The content lacks the page headers, which are below 1%.
  if (abridged.size() <= raw_size || get_decoded_size(abridged) < raw_size - raw_size / 100)
    return abridged;
  std::optional<RawWalReader> reader = RawWalReader::open_chunk(abridged);
  if (!reader) return abridged;
  Bytes raw;
  raw.reserve(raw_size);
  while (raw.size() < raw_size) {
    ASSIGN_OR_RETURN(const ByteSpan block, reader->read_from(raw.size()));
    CHECK(!block.empty());
    raw.append(block);
  }
  return Buffer(std::move(raw));
}

ChunkAbridger::ChunkAbridger(const WalCursor& cursor, size_t max_size_with_raw_wal)
    : header_{.start_lsn = cursor.end_lsn},
      output_(sizeof(AbridgedChunkHeader)),
      max_size_with_raw_wal_(max_size_with_raw_wal),
      trailer_(view_bytes(kTrailerMarker)) {
  reader_.skip_large_state_effects();
  reader_.start_stream(cursor);
}

Status ChunkAbridger::append_part(ByteSpan part) {
  append_raw_wal(part);
  input_.append(part);
  received_size_ += part.size();
  if (header_.start_lsn == Lsn{} && input_.size() >= sizeof(WalPageHeader)) {
    header_.start_lsn = Lsn{load<WalPageHeader>(input_.data()).page_lsn};
  }
  reader_.continue_input(input_);
  // finish_chunk refuses bytes after a segment switch.
  while (!reader_.has_switched_segment()) {
    const RecordReader::Outcome outcome = reader_.read_record();
    if (outcome == RecordReader::Outcome::kNeedsMoreBytes) {
      input_ = Bytes(reader_.get_unread());
      return {};
    }
    if (outcome != RecordReader::Outcome::kRecord) return Failure(reader_.get_error());
    const RecordLocation location = reader_.get_record_location();
    record_end_lsn_ = location.end_lsn;
    append_content(view_bytes(location));
    append_content(reader_.get_record_bytes());
    record_byte_count_ += reader_.get_record_bytes().size();
    max_record_size_ = std::max(max_record_size_, reader_.get_record_bytes().size());
    reader_.release_large_record();
  }
  input_.clear();
  return {};
}

void ChunkAbridger::append_content(ByteSpan bytes) {
  header_.content_size += bytes.size();
  header_.content_crc = compute_crc32c(bytes, header_.content_crc);
  while (!bytes.empty()) {
    if (fill_block(block_, bytes)) compress_block();
  }
}

void ChunkAbridger::compress_block() {
  Bytes deltas(block_);
  uint8_t* const delta = deltas.data();
  const uint8_t* const block = block_.data();
  const size_t block_size = block_.size();
  for (size_t index = kDeltaDistance; index < block_size; ++index) {
    delta[index] -= block[index - kDeltaDistance];
  }
  append_sized_frame(output_, deltas);
  block_.clear();
  drop_oversized_trailer();
}

void ChunkAbridger::append_raw_wal(ByteSpan bytes) {
  while (!bytes.empty() && !trailer_.empty()) {
    if (fill_block(raw_block_, bytes)) compress_raw_block();
  }
}

void ChunkAbridger::compress_raw_block() {
  append_fixed(trailer_, compute_crc32c(raw_block_));
  append_sized_frame(trailer_, raw_block_);
  raw_block_.clear();
  drop_oversized_trailer();
}

void ChunkAbridger::drop_oversized_trailer() {
  if (output_.size() + trailer_.size() <= max_size_with_raw_wal_) return;
  trailer_ = Bytes();
  raw_block_ = Bytes();
}

Result<Buffer> ChunkAbridger::finish_chunk() {
  const WalCursor& cursor = reader_.get_cursor();
  if (record_end_lsn_ == Lsn{} || header_.start_lsn + received_size_ != record_end_lsn_) {
    return make_error(ErrorCode::kInvalidWal,
                      "lsn={}: torn record: the chunk of byte_count={} from start_lsn={} does not "
                      "end with a record",
                      cursor.end_lsn, received_size_, header_.start_lsn);
  }
  if (!block_.empty()) compress_block();
  if (!raw_block_.empty()) compress_raw_block();
  header_.system_identifier = cursor.system_identifier;
  header_.segment_size = cursor.segment_size;
  header_.major_version = cursor.major_version;
  store(output_.data(), header_);
  if (trailer_.empty()) return Buffer(std::move(output_));
  // The trailer is usually the larger part, so it moves within its array instead of being copied.
  trailer_.extend(output_.size());
  std::shift_right(trailer_.begin(), trailer_.end(), std::ssize(output_));
  std::ranges::copy(std::exchange(output_, Bytes()), trailer_.begin());
  return Buffer(std::move(trailer_));
}

}  // namespace pagestore::postgres
