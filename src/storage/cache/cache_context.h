#pragma once

#include <set>

#include "integrity/finding_log.h"
#include "storage/cache/cache.h"
#include "storage/cache/cache_sizer.h"
#include "storage/cache/disk_cache.h"
#include "storage/cache/manifest_cache.h"
#include "storage/value.h"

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

  // make_shared has put the reference counts just before the value.
  void prefetch_release() const {
    if (value) __builtin_prefetch(reinterpret_cast<const char*>(value.get()) - 16, 1);
  }
};

using IndexBlockPtr = std::shared_ptr<const IndexBlock>;

// The caches of one worker, and the I/O that fills them.
class CacheContext {
 public:
  CacheContext(Runtime& runtime, ObjectStore& object_store, StorageOptions options);

  // Destroys object on the thread pool once its other references are gone.
  void retire(std::shared_ptr<const void> object);
  // Soon releases the retired objects and the local files that have no reference.
  void schedule_cleanup();
  // Gives the caches the capacities of the CacheSizer. Call it before work that allocates memory.
  void trim_caches();

  Runtime& runtime;
  ObjectStore& object_store;
  const StorageOptions options;
  MemoryAccount memory{runtime, options.memory_bytes};
  StorageMetrics metrics;
  FindingLog findings{runtime};
  DiskCache disk_cache;
  ManifestCache manifest_cache{runtime, object_store, disk_cache,
                               options.cache_directory + "-manifests"};
  Cache<IndexCacheKey, IndexBlockPtr> index_cache;
  Cache<PageCacheKey, CachedValue> page_cache;
  uint64_t page_use_count = 0;  // Reads that have found a version of their key in it.
  // The IDs under which stores cache pages. Split children share one, as their keys are disjoint.
  std::multiset<uint64_t> used_cache_ids;
  uint64_t last_cache_id = 0;
  Semaphore large_barrier_file_permits{runtime, 4};
  Semaphore exclusive_barrier_file_mutex{runtime, 1};

 private:
  void run_cleanup();

  std::vector<std::shared_ptr<const void>> retired_objects_;
  CacheSizer cache_sizer_{memory, options};
  bool is_cleanup_scheduled_ = false;
  Timer cleanup_timer_;
};

}  // namespace pagestore::storage
