// The budget that the in-memory layers of one worker's stores share. See journal/memory-budget.md.
#pragma once

#include <map>

#include "runtime/memory_account.h"
#include "storage/snapshot_tracker.h"
#include "storage/storage_metrics.h"
#include "storage/storage_options.h"

namespace pagestore::storage {

class StoreState;

// As the buffer fills, the stores first flush early, then the secondaries that cannot flush drop
// their tails, and only then do the primaries slow their writers.
class WriteBuffer {
 public:
  WriteBuffer(Scheduler& scheduler, MemoryAccount& account, const StorageOptions& options,
              StorageMetrics& metrics, SnapshotTracker& snapshots)
      : scheduler_(scheduler),
        options_(options),
        metrics_(metrics),
        snapshots_(snapshots),
        memory_(account),
        drop_timer_(scheduler) {}

  // store.get_buffered_bytes() has changed from previous_bytes.
  void update_store(StoreState& store, size_t previous_bytes);
  // Each store counts all of its in-memory layers. These two subtract the repeated counts of a
  // frozen layer. The first is not called for the store that has created the layer. The second
  // retires it with its last holder.
  void add_layer_holder(const MemoryLayer& layer);
  void remove_layer_holder(std::shared_ptr<const MemoryLayer> layer);

  // Call after the active layer of store has grown.
  void relieve_pressure(const StoreState& store);

  [[nodiscard]] bool is_nearly_full() const {
    return get_charged_bytes() > options_.write_buffer_bytes / 4 * 3;
  }
  [[nodiscard]] bool is_full() const { return get_charged_bytes() > options_.write_buffer_bytes; }
  // Returns true if store holds at least half of the mean share.
  [[nodiscard]] bool has_large_share(const StoreState& store) const;
  // Returns 0 up to write_buffer_bytes, and 1 from kMaxWriteBufferExcess above that.
  [[nodiscard]] double get_pressure() const;

 private:
  // Retired layers beyond their own budget take up to half of this one, so they never stop ingest.
  [[nodiscard]] size_t get_retired_bytes() const {
    return std::min(snapshots_.get_excess_bytes(), options_.write_buffer_bytes / 2);
  }
  [[nodiscard]] size_t get_charged_bytes() const { return used_bytes_ + get_retired_bytes(); }
  void add_bytes(int64_t increase);
  void freeze_layers();
  void drop_secondary_tails();

  Scheduler& scheduler_;
  const StorageOptions& options_;
  StorageMetrics& metrics_;
  SnapshotTracker& snapshots_;
  std::map<uint64_t, StoreState*> stores_;  // Those with in-memory layers, by store ID.
  size_t used_bytes_ = 0;
  MemoryAccount::Reservation memory_;  // Also has the retired layers.
  // The bytes that each further holder of a layer counts again.
  std::multimap<const MemoryLayer*, int64_t> repeated_bytes_;
  TimePoint next_freeze_time_;
  TimePoint next_drop_time_;
  Timer drop_timer_;
};

}  // namespace pagestore::storage
