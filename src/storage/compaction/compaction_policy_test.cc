#include "storage/compaction/compaction_policy.h"

#include <gtest/gtest.h>

namespace pagestore::storage {
namespace {

const StorageOptions kOptions;
const double kFlushBytes = kOptions.flush_threshold_bytes;

TEST(CompactionPolicyTest, BoundsWriteAmplificationAndLayerCount) {
  constexpr int kFlushCount = 1000;
  std::vector<LayerSummary> layers;
  double written_bytes = 0;
  for (int count = 0; count < kFlushCount; ++count) {
    layers.push_back({.history_bytes = kFlushBytes});
    written_bytes += kFlushBytes;
    while (const auto window = choose_merge_window(layers, kOptions)) {
      LayerSummary& merged = layers[window->begin_index];
      for (size_t index = window->begin_index + 1; index < window->end_index; ++index) {
        merged.history_bytes += layers[index].history_bytes;
      }
      written_bytes += merged.history_bytes;
      layers.erase(layers.begin() + window->begin_index + 1, layers.begin() + window->end_index);
    }
    ASSERT_LE(layers.size(), kOptions.max_layer_count);
  }
  EXPECT_LE(written_bytes, 4 * kFlushCount * kFlushBytes);
}

TEST(CompactionPolicyTest, MergesOldestLayersOnceHalfHasExpired) {
  std::vector<LayerSummary> layers{
      {.live_bytes = 10 * kFlushBytes},
      {.history_bytes = 12 * kFlushBytes, .expired_bytes = 10 * kFlushBytes},
      {.history_bytes = kFlushBytes}};
  EXPECT_EQ(choose_merge_window(layers, kOptions), std::nullopt);
  layers[1].expired_bytes = 11 * kFlushBytes;
  EXPECT_EQ(choose_merge_window(layers, kOptions), (MergeWindow{0, 2}));
  layers[0].is_available = false;
  EXPECT_EQ(choose_merge_window(layers, kOptions), std::nullopt);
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

TEST(CompactionPolicyTest, MergeTakesAQuarterOfTheAgeOfItsInputsUnlessThatIsTooSlow) {
  EXPECT_EQ(choose_merge_rate(1e9, 20s, kOptions), 2e8);
  EXPECT_EQ(choose_merge_rate(1e9, 1h, kOptions), kOptions.min_merge_bytes_per_second);
  EXPECT_GT(choose_merge_rate(1e9, -5s, kOptions), 1e12);  // The clock has gone backwards.
}

}  // namespace
}  // namespace pagestore::storage
