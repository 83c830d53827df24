#include "storage/read/cache_roller.h"

#include "storage/read/version_reader.h"

namespace pagestore::storage {
namespace {

constexpr uint32_t kMaxUnchangedFlushCount = 32;
constexpr size_t kPagesPerOffloadedCall = 64;
// Limits the work in proportion to that of the flush.
constexpr size_t kFlushBytesPerKey = 2 * kKiB;

struct RollJob {
  PageKey key;
  Chain chain;
  ValuePtr value;  // The result. A read reports a failure.
};

Task<> run_jobs(Runtime& runtime, VersionReader& reader, std::shared_ptr<MemoryLayer> layer,
                std::vector<RollJob> jobs) {
  jobs = co_await run_offloaded(runtime, [jobs = std::move(jobs), payload_owner = layer]() mutable {
    for (RollJob& job : jobs) job.value = replay_chain(job.key, job.chain).value_or(nullptr);
    return std::move(jobs);
  });
  for (RollJob& job : jobs) {
    // The end of a quarantine erases a page.
    if (!job.value || !reader.is_cached(job.key, job.chain.base_value)) continue;
    reader.cache_value(job.key,
                       {std::move(job.value), job.chain.pieces.back().lsn, layer->get_max_lsn()});
  }
}

}  // namespace

void CacheRoller::add_key(const PageKey& key, const StorageOptions& options) {
  if (unchanged_counts_.size() < options.flush_threshold_bytes / kFlushBytesPerKey) {
    unchanged_counts_[key] = 0;
  }
}

Task<> CacheRoller::roll_pages(ReadContext& context, VersionReader& reader,
                               const LayerSet& layers) {
  const std::shared_ptr<MemoryLayer>& layer = layers.memory_layers.front().layer;
  const Lsn lsn = layer->get_max_lsn();
  std::vector<RollJob> jobs;
  for (auto next = unchanged_counts_.begin(); next != unchanged_counts_.end();) {
    const PageKey key = next->first;
    std::optional<Chain> chain = reader.extend_cached_value(layers, key, lsn);
    if (chain && !chain->pieces.empty()) {
      next->second = 0;
      jobs.push_back({key, std::move(*chain)});
    } else if (!chain || ++next->second == kMaxUnchangedFlushCount) {
      unchanged_counts_.erase(next);
    }
    if (jobs.size() == kPagesPerOffloadedCall) {
      co_await run_jobs(context.runtime, reader, layer, std::exchange(jobs, {}));
    }
    co_await context.background_slicer.wait_for_turn();
    next = unchanged_counts_.upper_bound(key);
  }
  if (!jobs.empty()) co_await run_jobs(context.runtime, reader, layer, std::move(jobs));
}

}  // namespace pagestore::storage
