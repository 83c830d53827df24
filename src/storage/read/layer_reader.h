// Point lookups and scans of one stored layer.
#pragma once

#include "storage/version/layer_set.h"

namespace pagestore::storage {

struct KeyQuery {
  LayerKey key;
  uint64_t key_hash = 0;
  Lsn after_lsn;
  Lsn lsn;
  // If not 0, read_layer may omit the older pieces once it has more than this many.
  size_t max_piece_count = 0;
  DatabaseId database_id = DatabaseId::kNone;  // Whose share of the cache holds the blocks.
};

enum class ProbeResult : uint8_t {
  kAbsent,
  kDeltas,   // The layer probably has deltas and no base, or its index is not cached.
  kHasBase,  // The layer probably has a base piece.
};

// Valid until the index cache next changes.
struct LayerProbe {
  ProbeResult result = ProbeResult::kAbsent;
  // Null if the key is absent, or its index leaf is not cached.
  LayerFile* file = nullptr;
  const IndexBlockPtr* leaf = nullptr;
};

// Consults the cached index only.
[[nodiscard]] LayerProbe probe_layer(StorageContext& context, const Layer& layer,
                                     const KeyQuery& query);

// Returns the block with the query's newest piece, and those before it that continue the chain.
[[nodiscard]] std::span<const IndexEntry> find_blocks(const IndexBlock& leaf,
                                                      const KeyQuery& query);

struct LayerVersions {
  std::vector<Piece> pieces;  // Newest first.
  std::vector<Buffer> buffers;
  uint32_t block_read_count = 0;
};

// Returns the key's pieces in (after_lsn, lsn] from the last base piece among them onwards.
// first_leaf is that of probe_layer, or null.
Task<Result<LayerVersions>> read_layer(StorageContext& context, const Layer& layer, KeyQuery query,
                                       IndexBlockPtr first_leaf = nullptr);

// Visits, in order, the data blocks of a layer that can hold selected keys.
class LayerScanner {
 public:
  LayerScanner(StorageContext& context, LayerPtr layer, KeySelection selection)
      : context_(context), layer_(std::move(layer)), selection_(selection) {}

  // Returns about scan_read_bytes of verified, compressed blocks, or nothing at the end.
  Task<Result<Buffer>> read_next_blocks();
  // Brings the remaining blocks into the disk cache, until that is nearly full.
  Task<Status> prefetch_blocks();

 private:
  // Returns the entries of the next adjacent blocks, which belong to get_file().
  Task<Result<std::span<const IndexEntry>>> find_next_blocks();
  // Returns false if no leaf remains.
  Task<Result<bool>> load_next_leaf();
  [[nodiscard]] LayerFile& get_file() const { return *layer_->files[next_file_index_ - 1]; }

  StorageContext& context_;
  LayerPtr layer_;
  KeySelection selection_;
  size_t next_file_index_ = 0;
  IndexBlockPtr root_;
  std::span<const IndexEntry> remaining_leaves_;
  IndexBlockPtr leaf_;
  std::span<const IndexEntry> remaining_blocks_;
};

// Brings the indexes and the blocks of range into the caches, within the disk budget.
Task<Status> prefetch_layer_set(StorageContext& context, std::vector<StoredLayerEntry> layers,
                                HashRange range);

}  // namespace pagestore::storage
