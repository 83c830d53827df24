#include "tests/simulation/cost_model.h"

#include "storage/storage_metrics.h"

namespace pagestore::simulation {

// The nanoseconds are rounded from profiles of the main job.
CostModel make_shard_cost_model(double slowdown) {
  const storage::StorageMetrics metrics;
  const std::vector<std::pair<const Counter*, double>> nanoseconds_by_counter{
      {&get_counter("shard_read_keys_total", ""), 1500},  // Also of a refused read.
      {&metrics.cache_hits, 4000},
      {&metrics.cache_updates, 6000},
      {&metrics.cache_misses, 8000},
      {&metrics.block_reads, 8000},
      {&metrics.replayed_pieces, 150},
      {&metrics.ingest_images, 5000},
      {&metrics.ingested_bytes, 2}};
  return [nanoseconds_by_counter, slowdown] {
    // Whole numbers for each unit keep a difference independent of the counters' earlier values.
    Duration total{};
    for (const auto& [counter, nanoseconds] : nanoseconds_by_counter) {
      total += Duration(std::llround(nanoseconds * slowdown)) * std::llround(counter->Value());
    }
    return total;
  };
}

}  // namespace pagestore::simulation
