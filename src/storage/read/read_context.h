#pragma once

#include "storage/cache/cache_context.h"
#include "storage/read/chain_budget.h"
#include "storage/read/mutex_table.h"
#include "storage/read/recent_reads.h"
#include "storage/snapshot_tracker.h"

namespace pagestore::storage {

using StoreKeyMutexes = MutexTable<std::pair<uint64_t, PageKey>>;  // By store ID and key.

// What the reads of one worker share.
class ReadContext : public CacheContext {
 public:
  using CacheContext::CacheContext;

  // Of the cached value that is probably read after the next one. It is only ever prefetched.
  const char* next_value_address = nullptr;
  // Of the keys whose long chains or truncations are being replayed.
  StoreKeyMutexes replay_mutexes{runtime};
  ChainBudget chain_budget{runtime, memory, options.chain_buffer_bytes,
                           [this] { return should_renew_chain_permit(); }};
  size_t hedged_chain_count = 0;  // Calls of VersionReader::gather_at_once in progress.
  Semaphore prefetch_permits{runtime, 1};
  RecentReads recent_reads;
  SnapshotTracker snapshots{runtime, options.write_buffer_bytes / 2};
  // Bounds the time for which background work on the event loop delays a read.
  TimeSlicer background_slicer{runtime, 15us};

 private:
  // Holders that lack only CPU time finish by themselves. Those that wait for a read may not.
  [[nodiscard]] bool should_renew_chain_permit() const {
    return options.is_under_memory_pressure() && disk_cache.get_fetch_count() == 0 &&
           disk_cache.get_pending_io_duration() < ChainBudget::kPermitLifetime;
  }
};

}  // namespace pagestore::storage
