#include "storage/compaction/compaction_policy.h"

#include <gtest/gtest.h>

#include "storage/compaction/merge_planner.h"

namespace pagestore::storage {
namespace {

const StorageOptions kOptions;
const MergeLimits kLimits = choose_merge_limits(kOptions);
const double kFlushBytes = kOptions.flush_threshold_bytes;

TEST(CompactionPolicyTest, BoundsWriteAmplificationAndLayerCount) {
  constexpr int kFlushCount = 1000;
  std::vector<LayerStatistics> layers;
  double written_bytes = 0;
  for (int count = 0; count < kFlushCount; ++count) {
    layers.push_back({.history_bytes = kFlushBytes});
    written_bytes += kFlushBytes;
    while (const auto window = choose_merge_window(layers, kLimits)) {
      LayerStatistics& merged = layers[window->begin_index];
      for (size_t index = window->begin_index + 1; index < window->end_index; ++index) {
        merged.history_bytes += layers[index].history_bytes;
      }
      written_bytes += merged.history_bytes;
      layers.erase(layers.begin() + window->begin_index + 1, layers.begin() + window->end_index);
    }
    ASSERT_LE(layers.size(), kLimits.max_layer_count);
  }
  EXPECT_LE(written_bytes, 4 * kFlushCount * kFlushBytes);
}

TEST(CompactionPolicyTest, MergesOldestLayersOnceHalfHasExpired) {
  std::vector<LayerStatistics> layers{
      {.live_bytes = 10 * kFlushBytes},
      {.history_bytes = 12 * kFlushBytes, .expired_bytes = 10 * kFlushBytes},
      {.history_bytes = kFlushBytes}};
  EXPECT_EQ(choose_retention_window(layers), std::nullopt);
  layers[1].expired_bytes = 11 * kFlushBytes;
  EXPECT_EQ(choose_retention_window(layers), (MergeWindow{0, 2}));
  layers[0].is_available = false;
  EXPECT_EQ(choose_retention_window(layers), std::nullopt);
}

TEST(CompactionPolicyTest, CutoffStopsAtCopyThatIsNotMaterialized) {
  LayerSet layers{.memory_layers = {{std::make_shared<MemoryLayer>(LogPosition{})}}};
  for (const uint64_t lsn : {100, 200}) {
    layers.memory_layers[0].layer->add_barrier({.kind = PieceKind::kCopyDirectory, .lsn = {lsn}});
  }
  EXPECT_EQ(compute_cutoff_lsn(layers, {99}), Lsn{99});
  EXPECT_EQ(compute_cutoff_lsn(layers, {400}), Lsn{100});
  layers.materialized_copies = {{{100}, {300}}};
  EXPECT_EQ(compute_cutoff_lsn(layers, {400}), Lsn{100});
  layers.materialized_copies.push_back({{200}, {300}});
  EXPECT_EQ(compute_cutoff_lsn(layers, {299}), Lsn{100});
  EXPECT_EQ(compute_cutoff_lsn(layers, {400}), Lsn{400});
}

TEST(MergePlannerTest, MergesTheLongestWindowThatReadsHavePaidFor) {
  std::vector<LayerStatistics> layers{
      {.history_bytes = 1e10, .merge_savings_bytes = 1e9, .end_index = 1},
      {.history_bytes = 4e8, .merge_savings_bytes = 1e8, .end_index = 2},
      {.history_bytes = 1e8, .merge_savings_bytes = 1e8, .end_index = 3},
      {.history_bytes = 1e8, .end_index = 4},
      {.is_available = false, .history_bytes = 1e8, .end_index = 5}};
  EXPECT_EQ(MergePlanner().take_window(layers, kLimits), std::nullopt);
  layers[2].merge_savings_bytes = 3e8;
  EXPECT_EQ(MergePlanner().take_window(layers, kLimits), (MergeWindow{2, 4}));
  layers[1].merge_savings_bytes = 4e8;
  EXPECT_EQ(MergePlanner().take_window(layers, kLimits), (MergeWindow{1, 4}));
}

TEST(CompactionPolicyTest, UnlimitedReadsCauseLimitedRewrites) {
  constexpr uint64_t kFlushCount = 1000;
  MergePlanner planner;
  std::vector<LayerStatistics> layers;
  double merged_bytes = 0;
  for (uint64_t index = 1; index <= kFlushCount; ++index) {
    for (LayerStatistics& layer : layers) layer.merge_savings_bytes = 1e15;
    layers.push_back({.history_bytes = kFlushBytes, .end_index = index});
    while (const std::optional<MergeWindow> window = planner.take_window(layers, kLimits)) {
      LayerStatistics output{.end_index = layers[window->end_index - 1].end_index};
      for (size_t input = window->begin_index; input < window->end_index; ++input) {
        output.history_bytes += layers[input].history_bytes;
      }
      layers.erase(layers.begin() + window->begin_index + 1, layers.begin() + window->end_index);
      layers[window->begin_index] = output;
      merged_bytes += output.history_bytes;
    }
    EXPECT_LE(layers.size(), kLimits.max_layer_count);
  }
  EXPECT_GE(merged_bytes, (MergePlanner::kMaxRewriteCount - 1) * kFlushCount * kFlushBytes);
  EXPECT_LE(merged_bytes, (MergePlanner::kMaxRewriteCount + 1) * kFlushCount * kFlushBytes);
}

}  // namespace
}  // namespace pagestore::storage
