#pragma once

#include <absl/container/flat_hash_map.h>

#include "runtime/scheduler.h"
#include "sharding/shard_map.h"

namespace pagestore {

// Decides which shards this client reads so often that two replicas should share the keys. See
// journal/hot-shard-reads.md.
class ReadSharing {
 public:
  // Counts one read. Returns true if the shard's reads are shared.
  [[nodiscard]] bool count_read(const ShardInfo& shard, TimePoint now) {
    const auto [entry, is_new] = windows_.try_emplace(shard.id, Window{now});
    Window& window = entry->second;
    // The pages of a split child are cached where its parent's were read.
    if (const auto parent = is_new ? windows_.find(shard.parent_id) : windows_.end();
        parent != windows_.end()) {
      window.is_shared = parent->second.is_shared;
    }
    const Duration duration = now - window.start_time;
    if (++window.read_count == kWindowReadCount || duration > kStopDuration) {
      window = {now, 0, duration <= (window.is_shared ? kStopDuration : kStartDuration)};
    }
    return window.is_shared;
  }

  // Returns 0 or 1. Unlike a range of stripes, this divides any load, and leaves the primary an
  // unbiased sample for the cut of a split.
  [[nodiscard]] static size_t get_partition(const PageKey& key) {
    return compute_stripe_hash(key, 1) % 2;
  }

  // Returns true for the keys that a client reads at the primary although the secondary is nearer.
  // They are the primary's sample for the cut of a split.
  [[nodiscard]] static bool is_sampled(const PageKey& key) {
    return compute_stripe_hash(key, 1) % 16 == 0;
  }

 private:
  // Sharing starts at 12,000 reads a second, and stops below 6,000.
  static constexpr uint32_t kWindowReadCount = 6000;
  static constexpr Duration kStartDuration = 500ms;
  static constexpr Duration kStopDuration = 1s;

  struct Window {
    TimePoint start_time;
    uint32_t read_count = 0;
    bool is_shared = false;
  };

  absl::flat_hash_map<ShardId, Window> windows_;
};

}  // namespace pagestore
