// A day of one store's merges under the real policy, with flushes of equal size and instant merges.
// Prints the figures of journal/merge-policy.md.
#include <gtest/gtest.h>

#include "storage/compaction/compaction_policy.h"

namespace pagestore::storage {
namespace {

// A shard of 2 TB that receives 120 MB/s of log.
constexpr double kShardBytes = 2e12;
constexpr double kPieceBytesPerDay = 120e6 * 86400;

struct DayOfMerges {
  double rewrite_count = 0;  // Of each flushed byte.
  double mean_layer_count = 0;
  double max_merge_bytes = 0;
};

DayOfMerges model_day(const MergeLimits& limits, int partition_count, double flush_bytes) {
  const auto flush_count = static_cast<int>(kPieceBytesPerDay / partition_count / flush_bytes);
  std::vector<LayerStatistics> layers{{.live_bytes = kShardBytes / partition_count}};
  DayOfMerges day;
  for (int index = 0; index < flush_count; ++index) {
    layers.push_back({.history_bytes = flush_bytes});
    while (const std::optional<MergeWindow> window = choose_merge_window(layers, limits)) {
      LayerStatistics& output = layers[window->begin_index];
      for (size_t input = window->begin_index + 1; input < window->end_index; ++input) {
        output.history_bytes += layers[input].history_bytes;
      }
      day.rewrite_count += output.get_byte_count() / flush_bytes / flush_count;
      day.max_merge_bytes = std::max(day.max_merge_bytes, output.get_byte_count());
      layers.erase(layers.begin() + window->begin_index + 1, layers.begin() + window->end_index);
    }
    day.mean_layer_count += static_cast<double>(layers.size()) / flush_count;
  }
  fmt::print(
      "fanout={} max_layer_count={} partition_count={} flush_mb={}: rewrite_count={:.2f} "
      "mean_layer_count={:.0f} max_merge_gb={:.0f}\n",
      limits.fanout, limits.max_layer_count, partition_count, flush_bytes / 1e6, day.rewrite_count,
      day.mean_layer_count, day.max_merge_bytes / 1e9);
  return day;
}

TEST(MergeModelTest, DefaultsBoundTheRewritesAndTheSizeOfEachMerge) {
  const MergeLimits limits = choose_merge_limits({});
  for (const auto& [partition_count, flush_bytes] : {std::pair{1, 90e6}, {8, 90e6}, {8, 20e6}}) {
    const DayOfMerges day = model_day(limits, partition_count, flush_bytes);
    EXPECT_LE(day.rewrite_count, 4.5);
    EXPECT_LE(day.max_merge_bytes, limits.max_merge_bytes);
    const double max_final_count = 4 * kPieceBytesPerDay / partition_count / limits.max_merge_bytes;
    EXPECT_LE(day.mean_layer_count, (limits.max_layer_count + max_final_count) / 2);
  }
}

TEST(MergeModelTest, ALowLayerLimitActsAsALowerFanout) {
  EXPECT_LE(model_day(choose_merge_limits({.max_layer_count = 12}), 8, 90e6).rewrite_count, 5);
}

}  // namespace
}  // namespace pagestore::storage
