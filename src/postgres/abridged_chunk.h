// The form in which the log stores a chunk that is too large for one append. It has the records of
// the raw chunk without page headers, each as RecordAssembler keeps it, and compressed. WalDecoder
// reads both forms, and yields the same records. A trailer has the compressed raw chunk, for
// PostgreSQL's own readers. docs/formats.md has the layout.
#pragma once

#include "base/codec.h"
#include "postgres/record_reader.h"

namespace pagestore::postgres {

// No raw chunk starts with this, which is neither a page's magic nor a record's size.
constexpr uint32_t kAbridgedChunkMarker = 0xFFFFFFFF;
// A chunk that would be larger with its raw WAL is stored without it.
constexpr size_t kMaxSizeWithRawWal = 256 * kMiB;

struct AbridgedChunkHeader {
  uint32_t marker = kAbridgedChunkMarker;
  uint32_t content_crc = 0;
  uint64_t content_size = 0;  // Before compression.
  Lsn start_lsn;
  // These bind an unbound cursor.
  uint64_t system_identifier = 0;
  uint32_t segment_size = 0;
  uint32_t major_version = 0;
};
static_assert(sizeof(AbridgedChunkHeader) == 40);

// Returns nullopt for a raw chunk.
[[nodiscard]] inline std::optional<AbridgedChunkHeader> find_abridged_header(ByteSpan chunk) {
  if (chunk.size() < sizeof(AbridgedChunkHeader) ||
      load<uint32_t>(chunk.data()) != kAbridgedChunkMarker) {
    return std::nullopt;
  }
  return load<AbridgedChunkHeader>(chunk.data());
}

// Returns the bytes of records that a decoder reads in a chunk of either form.
[[nodiscard]] inline size_t get_decoded_size(ByteSpan chunk) {
  const auto header = find_abridged_header(chunk);
  return header ? header->content_size : chunk.size();
}

// Reads the content of an abridged chunk: each record's RecordLocation and bytes. Holds one block,
// and the result of the last read. Not thread-safe.
class AbridgedChunkReader {
 public:
  // Returns kCorruption if chunk is malformed or fails its CRC. chunk must outlive the reader.
  static Result<AbridgedChunkReader> open_chunk(ByteSpan chunk);

  [[nodiscard]] bool is_at_end() const { return remaining_size_ == 0; }
  // Returns the next byte_count bytes, or fewer at the end. They are valid until the next call.
  Result<ByteSpan> read_bytes(size_t byte_count);

 private:
  Status expand_next_block();

  ByteReader frames_{ByteSpan()};
  uint64_t remaining_size_ = 0;
  Bytes block_;
  size_t block_offset_ = 0;
  Bytes joined_bytes_;  // Of a read that spans blocks.
};

// Reads the raw chunk from the trailer of an abridged one. Holds one block. Not thread-safe.
class RawWalReader {
 public:
  // Returns nullopt if the abridged chunk has no trailer.
  static std::optional<RawWalReader> open_chunk(const Buffer& chunk);

  // Returns the raw chunk from offset to the end of a block, or no bytes beyond its end. They are
  // valid until the next call. Returns kCorruption if the block fails its CRC.
  Result<ByteSpan> read_from(size_t offset);

 private:
  struct StoredBlock {
    uint32_t crc = 0;
    Buffer frame;
  };

  std::vector<StoredBlock> stored_blocks_;
  std::optional<size_t> block_index_;
  Buffer block_;
};

// Returns the raw chunk instead of the abridged one if that omits nothing, and is larger with its
// trailer. raw_size is the size of the former.
Result<Buffer> select_stored_form(Buffer abridged, size_t raw_size);

// Is fed a raw chunk in parts of any size, and validates it as WalDecoder does.
// Is unusable after an error. Not thread-safe.
class ChunkAbridger {
 public:
  explicit ChunkAbridger(const WalCursor& cursor,
                         size_t max_size_with_raw_wal = kMaxSizeWithRawWal);

  // Returns kInvalidWal with the LSN and the cause.
  Status append_part(ByteSpan part);
  // Returns the abridged chunk, or kInvalidWal unless the parts end with a record.
  Result<Buffer> finish_chunk();

  // Excludes the trailer, which is optional.
  [[nodiscard]] size_t get_compressed_size() const { return output_.size(); }
  // Returns the bytes that a decoder would hold for the records so far, and the incomplete one.
  [[nodiscard]] size_t get_retained_size() const {
    return header_.content_size + reader_.get_fragment_size() + trailer_.size();
  }
  [[nodiscard]] size_t get_size_without_largest_record() const {
    return record_byte_count_ - max_record_size_;
  }

 private:
  void append_content(ByteSpan bytes);
  void compress_block();
  void append_raw_wal(ByteSpan bytes);
  void compress_raw_block();
  void drop_oversized_trailer();

  RecordReader reader_{WalDecoder::CrcCheck::kVerify};
  AbridgedChunkHeader header_;
  Bytes input_;  // From the reader's position onwards.
  uint64_t received_size_ = 0;
  size_t record_byte_count_ = 0;
  size_t max_record_size_ = 0;
  Lsn record_end_lsn_;  // Of the last record, without the padding of a segment switch.
  Bytes block_;         // Content that is not compressed yet.
  Bytes output_;
  const size_t max_size_with_raw_wal_;
  Bytes raw_block_;  // Raw WAL that is not compressed yet.
  Bytes trailer_;    // Empty once it has been dropped.
};

}  // namespace pagestore::postgres
