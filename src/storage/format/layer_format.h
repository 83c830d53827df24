// The blocks of a layer file. README.md describes the layout.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "storage/format/layer_key.h"

namespace pagestore::storage {

struct BlockReference {
  uint32_t offset = 0;
  uint32_t byte_count = 0;
  uint32_t crc = 0;
};

// Refers to a data block from an index leaf, or to a leaf from the root. Stored as is.
struct IndexEntry {
  LayerKey first_key;
  Lsn first_lsn;
  BlockReference block;
  // 1 if the first piece is a delta, and the preceding piece of the layer has the same key.
  uint32_t is_continuation = 0;
};
static_assert(sizeof(IndexEntry) == 48);

// The bytes of consecutive blocks.
struct BlockExtent {
  uint32_t offset = 0;
  uint32_t byte_count = 0;

  [[nodiscard]] uint64_t get_end() const { return uint64_t{offset} + byte_count; }
  friend bool operator==(const BlockExtent&, const BlockExtent&) = default;
};

[[nodiscard]] inline BlockExtent get_block_extent(std::span<const IndexEntry> blocks) {
  const uint32_t offset = blocks.front().block.offset;
  return {offset, blocks.back().block.offset - offset + blocks.back().block.byte_count};
}

// Returns true if bytes, which start at the first of blocks, match their CRCs.
[[nodiscard]] bool are_blocks_intact(std::span<const IndexEntry> blocks, ByteSpan bytes);

// The filter of an index leaf holds each key, and separately each key that has a base piece.
struct FilterItem {
  uint64_t key_hash = 0;
  bool has_base = false;
};

using IndexEntries = absl::InlinedVector<IndexEntry, 1>;

// The root or a leaf of a file's index. In memory, most entries of a leaf are differences from the
// previous one, of about 11 bytes each. See journal/packed-index-leaves.md.
class IndexBlock {
 public:
  struct Match {
    size_t index = 0;
    IndexEntry entry;
  };

  static void append_encoding(Bytes& output, std::span<const IndexEntry> entries,
                              std::span<const FilterItem> filter_items);
  // Returns kCorruption for malformed bytes.
  static Result<IndexBlock> decode(ByteSpan bytes);

  // Returns the entries from first_index up to, but excluding, end_index or the end.
  [[nodiscard]] IndexEntries unpack_entries(size_t first_index = 0,
                                            size_t end_index = SIZE_MAX) const;
  // Returns the first_key of the last entry.
  [[nodiscard]] const LayerKey& get_last_start_key() const { return last_start_key_; }
  [[nodiscard]] size_t get_memory_bytes() const;
  // Returns the last entry that starts at or before (key, lsn); the first one does.
  [[nodiscard]] Match find_entry(const LayerKey& key, Lsn lsn) const;
  // Starts to load what find_entry and the filter read first into the CPU's cache.
  void prefetch_lookup(uint64_t key_hash) const;
  // Both have false positives, and are for leaves only.
  [[nodiscard]] bool may_have_key(uint64_t key_hash) const { return test_filter(key_hash, false); }
  [[nodiscard]] bool may_have_base(uint64_t key_hash) const { return test_filter(key_hash, true); }
  [[nodiscard]] std::vector<uint64_t> copy_filter_words() const;

 private:
  // A Bloom filter in which all bits of one key share a cache line.
  struct alignas(64) FilterLine {
    std::array<uint64_t, 8> words{};
  };

  [[nodiscard]] bool test_filter(uint64_t key_hash, bool is_base_item) const;

  void pack_entries(std::span<const IndexEntry> entries);
  [[nodiscard]] ByteReader make_group_reader(size_t group_index) const;

  // Each group of entries has its first one in group_starts_, and the others in packed_entries_
  // from its group_offsets_ on. In a root, which every lookup searches, each entry is a group.
  uint32_t entry_count_ = 0;
  uint32_t group_size_ = 1;
  LayerKey last_start_key_;
  std::vector<IndexEntry> group_starts_;
  std::vector<uint32_t> group_offsets_;
  std::vector<uint8_t> packed_entries_;
  std::vector<FilterLine> filter_;
};

// As IndexBlock::may_have_key, for its copy_filter_words. Returns true if filter_words is empty.
[[nodiscard]] bool may_filter_have_key(std::span<const uint64_t> filter_words, uint64_t key_hash);

// Appends pieces, in the order of key and LSN, to one data block.
class DataBlockWriter {
 public:
  void append(Bytes& output, const KeyedPiece& item);

 private:
  LayerKey previous_key_ = kMaxLayerKey;
  Lsn previous_lsn_;
  std::optional<uint32_t> previous_digest_;  // The after digest of the previous piece.
};

// Returns the pieces of one stored data block, or of several consecutive ones. Thread-safe.
Result<Buffer> decompress_blocks(const Buffer& blocks);

// Reads a result of decompress_blocks.
class DataBlockReader {
 public:
  explicit DataBlockReader(ByteSpan bytes = {}) : reader_(bytes) {}

  // Returns false at the end or on malformed bytes. item holds the result of the previous call.
  // Its payload borrows from the block.
  bool read(KeyedPiece& item);
  [[nodiscard]] bool has_failed() const { return reader_.has_failed(); }

 private:
  ByteReader reader_;
};

[[nodiscard]] inline Failure make_malformed_block_error() {
  return make_error(ErrorCode::kCorruption, "malformed block with a valid CRC in a layer file");
}

}  // namespace pagestore::storage
