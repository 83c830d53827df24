#include "storage/read/read_ahead.h"

#include <algorithm>

namespace pagestore::storage {
namespace {

// Reading this many unneeded bytes costs less than a second device read.
constexpr size_t kMaxGapBytes = 8 * kKiB;
constexpr size_t kMaxExtentBytes = 192 * kKiB;

// Consecutive blocks of one index leaf.
struct BlockRun {
  LayerFile* file = nullptr;
  IndexBlockPtr leaf;
  std::span<const IndexEntry> blocks;
  size_t key_count = 0;

  // Returns false if next_blocks, which follow those of the run, are too far away.
  bool try_extend(const IndexBlockPtr& next_leaf, std::span<const IndexEntry> next_blocks) {
    if (next_leaf != leaf) return false;
    const BlockExtent extent = get_block_extent(blocks);
    const BlockExtent addition = get_block_extent(next_blocks);
    if (addition.offset < extent.offset || addition.offset > extent.get_end() + kMaxGapBytes ||
        addition.get_end() - extent.offset > kMaxExtentBytes) {
      return false;
    }
    blocks = {blocks.data(), std::max(&blocks.back(), &next_blocks.back()) + 1};
    ++key_count;
    return true;
  }
};

std::vector<BlockRun> plan_runs(StorageContext& context, const LayerSet& layers,
                                std::vector<KeyQuery> queries) {
  std::ranges::sort(queries, {}, &KeyQuery::key);
  std::vector<BlockRun> runs;
  for (auto entry = layers.layers.rbegin(); entry != layers.layers.rend(); ++entry) {
    // A key that has a base in this layer needs no older one.
    std::erase_if(queries, [&](const KeyQuery& query) {
      if (!entry->overlaps(query.after_lsn, query.lsn)) return false;
      const LayerProbe probe = probe_layer(context, *entry->layer, query);
      if (probe.leaf == nullptr) return false;
      const std::span<const IndexEntry> blocks = find_blocks(**probe.leaf, query);
      if (runs.empty() || !runs.back().try_extend(*probe.leaf, blocks)) {
        runs.push_back({probe.file, *probe.leaf, blocks, 1});
      }
      return probe.result == ProbeResult::kHasBase;
    });
  }
  std::erase_if(runs, [&](const BlockRun& run) {
    return run.key_count == 1 || !context.disk_cache.has_blocks(*run.file, run.blocks);
  });
  return runs;
}

// Removes its extents from the context on destruction.
struct ExtentRegistration {
  explicit ExtentRegistration(ReadAheadExtents& all_extents) : extents(all_extents) {}
  ExtentRegistration(const ExtentRegistration&) = delete;
  ~ExtentRegistration() {
    for (const auto entry : entries) extents.erase(entry);
  }

  ReadAheadExtents& extents;
  std::vector<ReadAheadExtents::iterator> entries;
};

}  // namespace

Task<std::shared_ptr<void>> read_blocks_ahead(StorageContext& context, LayerSetPtr layers,
                                              std::vector<KeyQuery> queries) {
  const std::vector<BlockRun> runs = plan_runs(context, *layers, std::move(queries));
  if (runs.empty()) co_return nullptr;
  context.metrics.block_reads.Increment(runs.size());
  std::vector<Task<Result<Buffer>>> reads;
  reads.reserve(runs.size());
  for (const BlockRun& run : runs) {
    reads.push_back(context.disk_cache.read_blocks(*run.file, run.blocks, ReadPattern::kPoint));
  }
  auto results = co_await wait_for_all(context.runtime, std::move(reads));
  const auto registration = std::make_shared<ExtentRegistration>(context.read_ahead_extents);
  for (size_t index = 0; index < runs.size(); ++index) {
    if (!results[index]) continue;
    const std::pair start(runs[index].file->get_id(), runs[index].blocks.front().block.offset);
    registration->entries.push_back(
        context.read_ahead_extents.emplace(start, std::move(*results[index])));
  }
  co_return registration;
}

Buffer find_read_ahead_blocks(const StorageContext& context, const LayerFile& file,
                              std::span<const IndexEntry> blocks) {
  // Neighbouring requests can share their first and last blocks.
  constexpr int kMaxCandidateCount = 3;
  const BlockExtent extent = get_block_extent(blocks);
  const ReadAheadExtents& extents = context.read_ahead_extents;
  auto entry = extents.upper_bound({file.get_id(), extent.offset});
  for (int count = 0; count < kMaxCandidateCount && entry != extents.begin(); ++count) {
    const auto& [start, bytes] = *--entry;
    if (start.first == file.get_id() && extent.get_end() <= start.second + bytes.size()) {
      return bytes.get_slice(extent.offset - start.second, extent.byte_count);
    }
  }
  return {};
}

}  // namespace pagestore::storage
