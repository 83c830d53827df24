// The sorted union of the layers that a flush or compaction reads. Performs no I/O.
#pragma once

#include <deque>

#include "storage/fsm/fsm_entry_lister.h"
#include "storage/version/layer_set.h"

namespace pagestore::storage {

// Stands for every version of key, except its images up to kept_image_lsn.
struct OmittedKey {
  PageKey key;
  Lsn kept_image_lsn;
};

class MergeInput {
 public:
  enum class ReadResult : uint8_t { kPiece, kNeedsBlocks, kEnd };

  MergeInput(HashRange range, uint32_t stripe_size_pages)
      : selection_{range}, stripe_size_pages_(stripe_size_pages) {}

  // Adds a source, whose pieces up to covered_lsn are skipped, as are those of the sorted
  // omitted_keys. Sources are numbered from 0.
  void add_stored_source(Lsn covered_lsn, std::vector<OmittedKey> omitted_keys) {
    sources_.emplace_back().covered_lsn = covered_lsn;
    sources_.back().omitted_keys = std::move(omitted_keys);
  }
  // Also skips the last source's pieces that are outside range or above last_lsn.
  void limit_last_source(HashRange range, Lsn last_lsn) {
    sources_.back().range = range;
    sources_.back().last_lsn = last_lsn;
  }
  // Adds a source that receives the blocks of a layer's pages, and yields their FSM entries.
  void add_fsm_entry_source(Lsn covered_lsn) {
    add_stored_source(covered_lsn, {});
    sources_.back().entry_lister.emplace(stripe_size_pages_);
  }
  void add_memory_source(const MemoryLayerEntry& entry);

  // Returns true if the source has more blocks, and has queued none or less than target_bytes.
  [[nodiscard]] bool needs_blocks(size_t source_index, size_t target_bytes) const {
    const Source& source = sources_[source_index];
    return !source.has_all_blocks && source.queued_bytes < std::max<size_t>(1, target_bytes);
  }
  // Empty blocks mark the end of the source.
  void add_blocks(size_t source_index, Buffer blocks);

  // Of several pieces with the same key and LSN, returns one, and an image if there is one. The
  // payload stays valid until release_buffers.
  ReadResult read(KeyedPiece& item);
  void release_buffers();
  // Returns kCorruption if a source was malformed.
  Status get_status() const;

 private:
  struct Source {
    Lsn covered_lsn;
    Lsn last_lsn = kMaxLsn;
    HashRange range{0, UINT32_MAX};
    std::vector<OmittedKey> omitted_keys;
    KeyedPiece head;
    bool has_head = false;
    bool has_all_blocks = false;
    bool is_malformed = false;
    std::deque<Buffer> queued_blocks;
    size_t queued_bytes = 0;
    Buffer current_blocks;
    DataBlockReader reader;
    std::optional<FsmEntryLister> entry_lister;
    KeyedPiece listed_piece;  // The reader decodes each piece relative to the previous one.
    std::shared_ptr<const MemoryLayer> memory_layer;
    std::optional<MemoryLayer::Cursor> cursor;
  };

  // Sets source.head to its next selected piece, if it has none and blocks are left.
  void load_head(Source& source);
  // Sets first_ and second_. Returns kPiece if first_ is not null.
  ReadResult find_first_sources();
  bool read_from_source(Source& source);
  bool read_stored_piece(Source& source, KeyedPiece& item);
  bool read_listed_entry(Source& source);

  KeySelection selection_;
  uint32_t stripe_size_pages_;
  std::deque<Source> sources_;
  // The two sources with the lowest heads. Most pieces have the source of the previous one.
  Source* first_ = nullptr;
  Source* second_ = nullptr;
  std::vector<Buffer> consumed_buffers_;
  LayerKey previous_key_ = kMaxLayerKey;
  Lsn previous_lsn_;
};

}  // namespace pagestore::storage
