// The stored versions of many keys, with one device read for each run of adjacent blocks.
#pragma once

#include "storage/read/layer_reader.h"

namespace pagestore::storage {

// Covers the common case only: local blocks, and chains that one find_blocks of each layer spans.
// The other keys, and all failures, are left to read_layer.
class BlockRuns {
 public:
  BlockRuns(ReadContext& context, LayerSetPtr layers, std::vector<KeyQuery> queries)
      : context_(context), layers_(std::move(layers)), queries_(std::move(queries)) {}

  Task<> load_blocks();
  // As load_blocks, in turns of the background_slicer, and mostly on other threads. Reads
  // nothing if account refuses the blocks. Returns the number of reads that the device has served.
  Task<size_t> load_blocks_in_background(ChainBudget::Account& account, IoClass io_class);
  // Adds the stored pieces of a query to chain. Returns false if the chain can need others. The
  // payloads are valid until the next call. A block is decoded once if the calls are in key order.
  // May run on any thread.
  [[nodiscard]] bool collect_versions(size_t query_index, Chain& chain);

  // Returns false if collect_versions adds nothing for this query.
  [[nodiscard]] bool has_stored_versions(size_t query_index) const {
    return !plans_[query_index].parts.empty();
  }
  [[nodiscard]] const LayerSet& get_layers() const { return *layers_; }
  [[nodiscard]] const KeyQuery& get_query(size_t query_index) const {
    return queries_[query_index];
  }

 private:
  // Consecutive blocks of one index leaf.
  struct Run {
    const StoredLayerEntry* entry = nullptr;
    LayerFile* file = nullptr;
    IndexBlockPtr leaf;
    size_t first_index = 0;  // Of the leaf's entries.
    size_t end_index = 0;
    BlockExtent extent;
    IndexEntries blocks;  // Those entries, from the end of plan_runs on.
    Buffer stored;        // Empty unless they have been read. Unverified if is_background_.
    // The blocks that were decoded last.
    const IndexEntry* decoded_block = nullptr;
    size_t decoded_block_count = 0;
    PieceCursor cursor;

    // Returns false if next_blocks are not close behind those of the run.
    bool try_extend(const LeafEntries& next_blocks);
  };
  struct RunPart {
    size_t run_index = 0;
    size_t first_block_index = 0;  // Into Run::blocks.
    size_t block_count = 0;
  };
  struct KeyPlan {
    absl::InlinedVector<RunPart, 4> parts;  // Newest layer first.
    Lsn after_lsn;                          // They have every stored piece above it.
    bool has_base = false;                  // Probably.
  };
  using MissingIndexes = std::vector<std::pair<LayerFile*, BlockReference>>;

  void plan_layer(const StoredLayerEntry& entry, std::span<const size_t> sorted_indexes,
                  MissingIndexes& missing_indexes);
  Task<> plan_runs();
  Task<Status> read_run(Run& run);
  // runs belong to one file.
  Task<Status> read_runs_in_background(std::span<Run* const> runs, size_t& device_read_count);

  ReadContext& context_;
  LayerSetPtr layers_;
  std::vector<KeyQuery> queries_;
  std::vector<KeyPlan> plans_;  // One for each query.
  std::vector<Run> runs_;
  bool is_background_ = false;
  IoClass io_class_ = IoClass::kRead;
  std::vector<Piece> pieces_;  // Scratch space of collect_versions.
};

}  // namespace pagestore::storage
