#include "storage/compaction/merge_planner.h"

#include "storage/read/layer_reader.h"

namespace pagestore::storage {
namespace {

// The fixed cost of a merge, in device reads: two objects and an etcd transaction.
constexpr double kReadsPerPublication = 256;
constexpr size_t kMaxWindowLength = 32;

// Returns the newest, and then longest, window whose merge costs less than reads have spent on its
// layers being separate.
std::optional<MergeWindow> choose_read_window(std::span<const LayerSummary> layers) {
  std::optional<MergeWindow> window;
  for (size_t index = layers.size(); index > 0 && !window;) {
    const size_t end_index = index--;
    if (!layers[index].is_available) continue;
    double balance_bytes =
        -layers[index].get_byte_count() - kReadsPerPublication * kDeviceReadCostBytes;
    while (index > 0 && layers[index - 1].is_available && end_index - index < kMaxWindowLength) {
      const LayerSummary& layer = layers[--index];
      balance_bytes += layer.merge_savings_bytes - layer.get_byte_count();
      if (balance_bytes > 0) window = {index, end_index};
    }
  }
  return window;
}

}  // namespace

std::optional<MergeWindow> MergePlanner::take_window(std::span<const LayerSummary> layers,
                                                     const MergeLimits& limits) {
  double total_bytes = 0;
  for (const LayerSummary& layer : layers) {
    total_bytes += layer.get_byte_count();
    if (layer.end_index <= credited_index_) continue;
    credited_index_ = layer.end_index;
    credit_bytes_ += kMaxRewriteCount * layer.get_byte_count();
  }
  credit_bytes_ = std::min(credit_bytes_, total_bytes);
  std::optional<MergeWindow> window = choose_merge_window(layers, limits);
  if (!window && credit_bytes_ > 0) window = choose_read_window(layers);
  if (!window) return std::nullopt;
  for (size_t index = window->begin_index; index < window->end_index; ++index) {
    credit_bytes_ -= layers[index].get_byte_count();
  }
  return window;
}

}  // namespace pagestore::storage
