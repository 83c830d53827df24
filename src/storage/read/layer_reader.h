// Point lookups and scans of one stored layer.
#pragma once

#include "storage/read/miss_queue.h"
#include "storage/read/read_context.h"
#include "storage/version/layer_set.h"

namespace pagestore::storage {

// One read of a block occupies the device for as long as a merge of this many bytes does. See
// journal/cold-reads.md.
constexpr uint32_t kDeviceReadCostBytes = 6 * kKiB;
// A read of blocks that takes less has come from the kernel's cache.
constexpr Duration kMinDeviceReadDuration = 40us;

struct KeyQuery {
  LayerKey key;
  uint64_t key_hash = 0;
  Lsn after_lsn;
  Lsn lsn;
  // If not 0, read_layer may omit the older pieces once it has more than this many.
  size_t max_piece_count = 0;
  DatabaseId database_id = DatabaseId::kNone;  // Whose share of the cache holds the blocks.
  // If not null, read_layer charges its memory here, and returns no pieces after a refusal.
  ChainBudget::Account* account = nullptr;
  MissQueue* miss_queue = nullptr;  // If not null, counts the reads of local blocks.
};

// Valid until the index cache next changes.
struct LeafLookup {
  LayerFile* file = nullptr;            // Null if no file of the layer can have the key.
  const IndexBlockPtr* leaf = nullptr;  // Null also if missing_index is not cached.
  BlockReference missing_index;

  [[nodiscard]] bool may_have_key(const KeyQuery& query) const {
    return file != nullptr && (leaf == nullptr || (*leaf)->may_have_key(query.key_hash));
  }
};

[[nodiscard]] LeafLookup find_cached_leaf(ReadContext& context, const Layer& layer,
                                          const KeyQuery& query);
// Returns a root or a leaf, and caches it.
Task<Result<IndexBlockPtr>> load_index(ReadContext& context, LayerFile& file, BlockReference block,
                                       ReadPattern pattern = ReadPattern::kPoint);

// Returns true if pieces that query needs can precede the block of entry.
[[nodiscard]] inline bool continues_chain(const IndexEntry& entry, const KeyQuery& query) {
  return entry.is_continuation != 0 && entry.first_key == query.key &&
         entry.first_lsn - 1 > query.after_lsn;
}

// Consecutive entries of a leaf.
struct LeafEntries {
  size_t first_index = 0;
  IndexEntries entries;

  [[nodiscard]] size_t get_end_index() const { return first_index + entries.size(); }
};

// Returns the block with the query's newest piece, and those before it that continue the chain.
[[nodiscard]] LeafEntries find_blocks(const IndexBlock& leaf, const KeyQuery& query);

// Finds keys in a result of decompress_blocks. A search for a higher key than the previous one
// continues where that ended.
class PieceCursor {
 public:
  PieceCursor() = default;
  explicit PieceCursor(Buffer content) : content_(std::move(content)) {}

  // Appends, newest first, the pieces that read_layer returns.
  Status extract_pieces(const KeyQuery& query, std::vector<Piece>& pieces);
  [[nodiscard]] Buffer take_content() { return std::move(content_); }

 private:
  Buffer content_;
  DataBlockReader reader_;
  LayerKey previous_key_ = kMaxLayerKey;
  KeyedPiece item_;
  bool has_item_ = false;
};

struct LayerVersions {
  std::vector<Piece> pieces;  // Newest first.
  std::vector<Buffer> buffers;
  uint32_t block_read_count = 0;
  uint32_t device_read_count = 0;  // Those of them that the kernel's cache has not answered.
  uint32_t cost_bytes = 0;         // In the unit of Layer::merge_savings_bytes.
};

// Returns the key's pieces in (after_lsn, lsn] from the last base piece among them onwards.
// first_leaf is that of find_cached_leaf, or null.
Task<Result<LayerVersions>> read_layer(ReadContext& context, const Layer& layer, KeyQuery query,
                                       IndexBlockPtr first_leaf = nullptr);

// Visits, in order, the data blocks of a layer that can hold selected keys.
class LayerScanner {
 public:
  LayerScanner(ReadContext& context, LayerPtr layer, KeySelection selection,
               IoClass io_class = IoClass::kRead)
      : context_(context), layer_(std::move(layer)), selection_(selection), io_class_(io_class) {}

  // Replaces scan_read_bytes for the following reads.
  void set_read_bytes(size_t byte_count) { read_bytes_ = byte_count; }
  // Returns about scan_read_bytes of verified, compressed blocks, or nothing at the end.
  Task<Result<Buffer>> read_next_blocks();
  // Brings the remaining blocks into the disk cache, until that is nearly full.
  Task<Status> prefetch_blocks();

 private:
  Task<Result<Buffer>> read_stored_blocks();
  // Returns the entries of the next adjacent blocks, which belong to get_file().
  Task<Result<std::span<const IndexEntry>>> find_next_blocks();
  // Requests the selected blocks from entries on. Returns the bytes of the new requests.
  uint64_t start_read_ahead(std::span<const IndexEntry> entries);
  // Returns false if no leaf remains.
  Task<Result<bool>> load_next_leaf();
  [[nodiscard]] LayerFile& get_file() const { return *layer_->files[next_file_index_ - 1]; }

  ReadContext& context_;
  LayerPtr layer_;
  KeySelection selection_;
  IoClass io_class_;
  size_t read_bytes_ = context_.options.scan_read_bytes;
  size_t next_file_index_ = 0;
  std::shared_ptr<const IndexEntries> root_entries_;
  bool reads_from_store_ = false;
  std::span<const IndexEntry> remaining_leaves_;
  IndexBlockPtr leaf_;
  std::shared_ptr<const IndexEntries> leaf_entries_;
  std::span<const IndexEntry> remaining_blocks_;
};

// Brings the indexes and the blocks of range into the caches, until the disk budget ends.
// `layers` are newest first.
Task<Status> prefetch_layer_set(ReadContext& context, std::vector<StoredLayerEntry> layers,
                                HashRange range);

}  // namespace pagestore::storage
