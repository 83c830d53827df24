#include "postgres/abridged_chunk.h"

#include <algorithm>

#include "base/compression.h"

namespace pagestore::postgres {
namespace {

constexpr size_t kBlockSize = kMiB;
// Each byte of a block is stored as its difference from the byte at this distance before it. That
// makes ascending transaction IDs (4 bytes) and relations (12 bytes) compressible.
constexpr size_t kDeltaDistance = 12;

template <typename T>
ByteSpan view_bytes(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(value)};
}

}  // namespace

Result<AbridgedChunkReader> AbridgedChunkReader::open_chunk(ByteSpan chunk) {
  AbridgedChunkReader reader;
  reader.frames_ = ByteReader(chunk);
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

ChunkAbridger::ChunkAbridger(const WalCursor& cursor)
    : header_{.start_lsn = cursor.end_lsn}, output_(sizeof(AbridgedChunkHeader)) {
  reader_.skip_large_state_effects();
  reader_.start_stream(cursor);
}

Status ChunkAbridger::append_part(ByteSpan part) {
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
    const size_t size = std::min(bytes.size(), kBlockSize - block_.size());
    block_.append(bytes.first(size));
    bytes = bytes.subspan(size);
    if (block_.size() == kBlockSize) compress_block();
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
  const size_t size_offset = output_.size();
  output_.extend(sizeof(uint32_t));
  append_frame(output_, deltas, Compression::kZstd);
  store<uint32_t>(output_.data() + size_offset, output_.size() - size_offset - sizeof(uint32_t));
  block_.clear();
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
  header_.system_identifier = cursor.system_identifier;
  header_.segment_size = cursor.segment_size;
  header_.major_version = cursor.major_version;
  store(output_.data(), header_);
  return Buffer(std::move(output_));
}

}  // namespace pagestore::postgres
