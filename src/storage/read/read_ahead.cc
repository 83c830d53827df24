#include "storage/read/read_ahead.h"

#include <algorithm>
#include <numeric>

#include "runtime/concurrency.h"
#include "storage/read/layer_visibility.h"

namespace pagestore::storage {
namespace {

// Reading this many unneeded bytes costs less than a second device read.
constexpr size_t kMaxGapBytes = 8 * kKiB;
constexpr size_t kMaxRunsPerBackgroundRead = 16;
// Fewer reads cost the event loop less than waking a thread for them.
constexpr size_t kMinRunsPerBackgroundRead = 4;
constexpr size_t kMaxConcurrentBackgroundReadCount = 32;
constexpr size_t kMaxExtentBytes = 240 * kKiB;
constexpr size_t kMaxConcurrentReadCount = 64;
constexpr int kIndexDepth = 2;

Task<Status> cache_index(ReadContext& context, LayerFile& file, BlockReference block) {
  const IndexEntry entry{.block = block};
  if (context.disk_cache.has_blocks(file, {&entry, 1})) {
    CO_RETURN_IF_ERROR(co_await load_index(context, file, block));
  }
  co_return {};
}

}  // namespace

bool BlockRuns::Run::try_extend(const LeafEntries& next_blocks) {
  const BlockExtent addition = get_block_extent(next_blocks.entries);
  if (addition.offset < extent.offset || addition.offset > extent.get_end() + kMaxGapBytes ||
      addition.get_end() - extent.offset > kMaxExtentBytes) {
    return false;
  }
  end_index = std::max(end_index, next_blocks.get_end_index());
  extent.byte_count = std::max(extent.get_end(), addition.get_end()) - extent.offset;
  return true;
}

void BlockRuns::plan_layer(const StoredLayerEntry& entry, std::span<const size_t> sorted_indexes,
                           MissingIndexes& missing_indexes) {
  const Lsn max_lsn = entry.layer->info.max_lsn;
  LeafLookup lookup;
  for (const size_t index : sorted_indexes) {
    const KeyQuery query = limit_to_visible_versions(queries_[index], *entry.layer);
    KeyPlan& plan = plans_[index];
    if (!entry.overlaps(query.key.get_class(), query.after_lsn, query.lsn)) continue;
    if (plan.has_base) {
      plan.after_lsn = std::max(plan.after_lsn, max_lsn);
      continue;
    }
    if (lookup.leaf == nullptr || query.key >= (*lookup.leaf)->get_last_start_key()) {
      lookup = find_cached_leaf(context_, *entry.layer, query);
    }
    if (lookup.file == nullptr) continue;
    if (lookup.leaf == nullptr) {
      plan.after_lsn = std::max(plan.after_lsn, max_lsn);
      if (missing_indexes.empty() || missing_indexes.back().first != lookup.file ||
          missing_indexes.back().second.offset != lookup.missing_index.offset) {
        missing_indexes.emplace_back(lookup.file, lookup.missing_index);
      }
      continue;
    }
    const IndexBlockPtr& leaf = *lookup.leaf;
    if (!leaf->may_have_key(query.key_hash)) continue;
    const LeafEntries blocks = find_blocks(*leaf, query);
    if (runs_.empty() || runs_.back().leaf != leaf || !runs_.back().try_extend(blocks)) {
      runs_.push_back({&entry, lookup.file, leaf, blocks.first_index, blocks.get_end_index(),
                       get_block_extent(blocks.entries)});
    }
    plan.parts.push_back(
        {runs_.size() - 1, blocks.first_index - runs_.back().first_index, blocks.entries.size()});
    // A background job often needs the very version that the layer's base has replaced.
    plan.has_base =
        leaf->may_have_base(query.key_hash) && (!is_background_ || query.lsn >= max_lsn);
    if (continues_chain(blocks.entries.front(), query)) {
      plan.after_lsn = std::max(plan.after_lsn, blocks.entries.front().first_lsn - 1);
    }
  }
}

Task<> BlockRuns::plan_runs() {
  std::vector<size_t> sorted_indexes(queries_.size());
  std::iota(sorted_indexes.begin(), sorted_indexes.end(), 0);
  // plan_layer only advances from one index leaf to the next, and a key can span several.
  std::ranges::sort(sorted_indexes, {}, [&](size_t index) {
    return std::tie(queries_[index].key, queries_[index].lsn);
  });
  const auto first_page = std::ranges::partition_point(sorted_indexes, [&](size_t index) {
    return queries_[index].key.get_class() < KeyClass::kPage;
  });
  const std::array<std::span<const size_t>, 2> groups{
      {{sorted_indexes.begin(), first_page}, {first_page, sorted_indexes.end()}}};
  Lsn min_lsn = kMaxLsn;
  for (const KeyQuery& query : queries_) {
    if (query.after_lsn < query.lsn) min_lsn = std::min(min_lsn, query.lsn);
  }
  for (int depth = 0;; ++depth) {
    runs_.clear();
    plans_.clear();
    plans_.reserve(queries_.size());
    for (const KeyQuery& query : queries_) plans_.push_back({.after_lsn = query.after_lsn});
    MissingIndexes missing_indexes;
    for (const std::span<const size_t> indexes : groups) {
      if (indexes.empty()) continue;
      const KeyClass key_class = queries_[indexes.front()].key.get_class();
      for (const StoredLayerEntry& entry : layers_->select_layers(key_class, min_lsn)) {
        if (is_background_) co_await context_.background_slicer.wait_for_turn();
        plan_layer(entry, indexes, missing_indexes);
      }
    }
    if (missing_indexes.empty() || depth == kIndexDepth) break;
    (void)co_await run_concurrently(context_.runtime, missing_indexes.size(),
                                    kMaxConcurrentReadCount, [&](size_t index) {
                                      return cache_index(context_, *missing_indexes[index].first,
                                                         missing_indexes[index].second);
                                    });
  }
  for (Run& run : runs_) run.blocks = run.leaf->unpack_entries(run.first_index, run.end_index);
}

Task<Status> BlockRuns::read_run(Run& run) {
  if (!context_.disk_cache.has_blocks(*run.file, run.blocks)) co_return {};
  context_.metrics.block_reads.Increment();
  CO_ASSIGN_OR_RETURN(run.stored, co_await context_.disk_cache.read_blocks(
                                      *run.file, run.blocks, ReadPattern::kPoint, io_class_));
  co_return {};
}

Task<> BlockRuns::load_blocks() {
  co_await plan_runs();
  if (runs_.empty()) co_return;
  (void)co_await run_concurrently(context_.runtime, runs_.size(), kMaxConcurrentReadCount,
                                  [this](size_t index) { return read_run(runs_[index]); });
}

Task<Status> BlockRuns::read_runs_in_background(std::span<Run* const> runs,
                                                size_t& device_read_count) {
  if (runs.size() == 1) {
    co_await context_.background_slicer.wait_for_turn();
    const TimePoint start_time = context_.runtime.get_time();
    if (co_await read_run(*runs.front()) &&
        (context_.options.uses_direct_io ||
         context_.runtime.get_time() - start_time >= kMinDeviceReadDuration)) {
      ++device_read_count;
    }
    co_return {};
  }
  std::vector<BlockExtent> extents;
  for (const Run* const run : runs) extents.push_back(run->extent);
  context_.metrics.block_reads.Increment(static_cast<double>(runs.size()));
  Result<RangeContents> contents = co_await context_.disk_cache.read_unverified(
      *runs.front()->file, std::move(extents), io_class_);
  if (!contents) co_return {};
  device_read_count += contents->device_read_count;
  for (size_t index = 0; index < runs.size(); ++index) {
    runs[index]->stored = std::move(contents->buffers[index]);
  }
  co_return {};
}

Task<size_t> BlockRuns::load_blocks_in_background(ChainBudget::Account& account, IoClass io_class) {
  is_background_ = true;
  io_class_ = io_class;
  co_await plan_runs();
  size_t byte_count = 0;
  std::vector<std::vector<Run*>> groups;
  for (Run& run : runs_) {
    if (!context_.disk_cache.has_blocks(*run.file, run.blocks)) continue;
    byte_count += run.extent.byte_count;
    if (groups.empty() || groups.back().front()->file != run.file ||
        groups.back().size() == kMaxRunsPerBackgroundRead) {
      groups.emplace_back();
    }
    groups.back().push_back(&run);
  }
  // Each wait for a read takes an iteration of the event loop, so these do not follow each other.
  for (size_t index = 0, count = groups.size(); index < count; ++index) {
    while (groups[index].size() > 1 && groups[index].size() < kMinRunsPerBackgroundRead) {
      groups.push_back({groups[index].back()});
      groups[index].pop_back();
    }
  }
  size_t device_read_count = 0;
  if (groups.empty() || !account.charge_bytes(byte_count)) co_return 0;
  (void)co_await run_concurrently(
      context_.runtime, groups.size(), kMaxConcurrentBackgroundReadCount,
      [&](size_t index) { return read_runs_in_background(groups[index], device_read_count); });
  co_return device_read_count;
}

bool BlockRuns::collect_versions(size_t query_index, Chain& chain) {
  KeyQuery query = queries_[query_index];
  for (const auto& [run_index, first_block_index, block_count] : plans_[query_index].parts) {
    Run& run = runs_[run_index];
    const auto blocks = std::span(run.blocks).subspan(first_block_index, block_count);
    if (!run.entry->overlaps(chain.after_lsn, query.lsn)) continue;
    if (run.stored.empty()) return false;
    if (run.decoded_block != blocks.data() || run.decoded_block_count != blocks.size()) {
      const BlockExtent extent = get_block_extent(blocks);
      const size_t offset = extent.offset - run.extent.offset;
      if (offset + extent.byte_count > run.stored.size()) return false;
      const Buffer stored = run.stored.get_slice(offset, extent.byte_count);
      if (is_background_ && !are_blocks_intact(blocks, stored)) return false;
      Result<Buffer> content = decompress_blocks(stored);
      if (!content) return false;
      run.cursor = PieceCursor(std::move(*content));
      run.decoded_block = blocks.data();
      run.decoded_block_count = blocks.size();
    }
    query.after_lsn = std::max(chain.after_lsn, run.entry->covered_lsn);
    pieces_.clear();
    if (!run.cursor.extract_pieces(limit_to_visible_versions(query, *run.entry->layer), pieces_))
      return false;
    for (const Piece& piece : pieces_) chain.add_piece(piece);
  }
  return chain.after_lsn >= plans_[query_index].after_lsn && !chain.is_partial;
}

}  // namespace pagestore::storage
