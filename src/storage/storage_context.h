#pragma once

#include <absl/container/flat_hash_set.h>

#include "integrity/finding_log.h"
#include "integrity/scrub_pacer.h"
#include "storage/cache/cache.h"
#include "storage/cache/cache_trimmer.h"
#include "storage/cache/disk_cache.h"
#include "storage/cache/manifest_cache.h"
#include "storage/fsm/fsm_resolver.h"
#include "storage/read/chain_budget.h"
#include "storage/read/device_read_budget.h"
#include "storage/read/mutex_table.h"
#include "storage/read/recent_reads.h"
#include "storage/value.h"
#include "storage/write_buffer.h"

namespace pagestore::storage {

struct IndexCacheKey {
  uint64_t file_id = 0;
  uint32_t offset = 0;

  [[nodiscard]] uint64_t get_hash() const { return mix_bits(mix_bits(file_id << 32 | offset)); }
  friend bool operator==(const IndexCacheKey&, const IndexCacheKey&) = default;
};

// Names a key of a store, or blocks of deltas in a layer file. One such block serves dozens of
// pages, so the two compete for the same memory.
struct PageCacheKey {
  uint64_t hash = 0;  // Of the other fields.
  uint64_t cache_id = 0;
  PageKey key;
  uint64_t file_id = 0;
  BlockExtent blocks;  // Empty for a key of a store.

  [[nodiscard]] uint64_t get_hash() const { return hash; }
  friend bool operator==(const PageCacheKey&, const PageCacheKey&) = default;
};

// The value of a key at every LSN from first_lsn to last_lsn.
struct CachedValue {
  ValuePtr value;
  Lsn first_lsn;
  Lsn last_lsn;
  std::shared_ptr<const Bytes> blocks;  // Instead of the other fields, as they are stored.
};

using IndexBlockPtr = std::shared_ptr<const IndexBlock>;

// What the shards of one worker share.
class StorageContext {
 public:
  static constexpr size_t kConcurrentReadBackCount = 4;

  StorageContext(Runtime& runtime, ObjectStore& object_store, StorageOptions options);

  // Destroys object on the thread pool once its other references are gone.
  void retire(std::shared_ptr<const void> object);
  // Soon releases the retired objects and the local files that have no reference.
  void schedule_cleanup();
  // Applies CacheTrimmer. Call it before work that allocates memory.
  void trim_caches();

  Runtime& runtime;
  ObjectStore& object_store;
  const StorageOptions options;
  StorageMetrics metrics;
  FindingLog findings{runtime};
  DiskCache disk_cache;
  ManifestCache manifest_cache{runtime, object_store, disk_cache,
                               options.cache_directory + "-manifests"};
  Cache<IndexCacheKey, IndexBlockPtr> index_cache;
  Cache<PageCacheKey, CachedValue> page_cache;
  uint64_t page_use_count = 0;  // Reads that have found a version of their key in it.
  FsmResolver fsm_resolver{runtime, options.fsm_index_bytes};
  // Of the cached value that is probably read after the next one. It is only ever prefetched.
  const char* next_value_address = nullptr;
  Semaphore flush_permits;
  // Separate, so that merges of many gigabytes never delay those of new layers.
  Semaphore small_merge_permits;
  Semaphore large_merge_permits;
  size_t waiting_merge_count = 0;  // For either. Merges do not pause while any waits.
  // For unpublished layers. In an outage, compactions hold their permits while they wait to upload.
  Semaphore local_merge_permits{runtime, 2};
  Semaphore orphan_rewrite_permits{runtime, 2};
  Semaphore large_barrier_file_permits{runtime, 4};
  Semaphore exclusive_barrier_file_mutex{runtime, 1};
  Semaphore prefetch_permits;
  MutexTable<uint64_t> upload_mutexes{runtime};  // By LayerFile::get_id.
  // By store ID: of the keys whose long chains or truncations are being replayed, and of the slot
  // groups whose heap pages are.
  using StoreKeyMutexes = MutexTable<std::pair<uint64_t, PageKey>>;
  StoreKeyMutexes replay_mutexes{runtime};
  StoreKeyMutexes slot_group_mutexes{runtime};
  ChainBudget chain_budget{runtime, options.chain_buffer_bytes,
                           [this] { return should_renew_chain_permit(); }};
  // Each is held for one batch of heap pages. A background batch holds both.
  Semaphore fsm_replay_permits{runtime, 4};
  Semaphore background_replay_permits{runtime, 1};
  DeviceReadBudget fsm_replay_budget;
  DeviceReadBudget verification_budget;
  RecentReads recent_reads;
  Semaphore repair_permits{runtime, 2};
  Semaphore read_back_permits{runtime, kConcurrentReadBackCount};
  ScrubPacer read_back_pacer{runtime, options.read_back_bytes_per_second};
  TimeSlicer background_slicer{runtime, 15us};
  // The IDs under which stores cache pages. Split children share one, as their keys are disjoint.
  std::multiset<uint64_t> used_cache_ids;
  uint64_t last_cache_id = 0;
  SnapshotTracker snapshots{runtime, options.write_buffer_bytes / 2};
  WriteBuffer write_buffer{runtime, options, metrics, snapshots};
  // Until then, flushes hardly wait for the bases of images, because such a wait has timed out.
  TimePoint slow_bases_end_time;
  // Of all Verifiers.
  size_t queued_verification_count = 0;
  TimePoint next_verification_time;
  Semaphore evidence_scan_permits{runtime, 2};

 private:
  [[nodiscard]] bool should_renew_chain_permit() const;
  void run_cleanup();

  std::vector<std::shared_ptr<const void>> retired_objects_;
  CacheTrimmer cache_trimmer_{options.page_cache_bytes + options.block_cache_bytes};
  bool is_cleanup_scheduled_ = false;
  Timer cleanup_timer_;
};

}  // namespace pagestore::storage
