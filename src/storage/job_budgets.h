#pragma once

#include "storage/read/device_read_budget.h"
#include "storage/read/read_context.h"

namespace pagestore::storage {

// Limits the concurrency, and so the memory, of the background jobs of one worker's stores.
struct JobBudgets {
  static constexpr size_t kConcurrentReadBackCount = 4;
  static constexpr size_t kConcurrentMergeCount = 4;

  Runtime& runtime;
  const StorageOptions& options;

  Semaphore flush_permits{runtime, 4};
  // Until then, flushes hardly wait for the bases of images, because such a wait has timed out.
  TimePoint slow_bases_end_time{};
  // Separate, so that merges of many gigabytes never delay those of new layers.
  Semaphore small_merge_permits{runtime, kConcurrentMergeCount / 2};
  Semaphore large_merge_permits{runtime, kConcurrentMergeCount / 2};
  size_t running_merge_count = 0;  // The holders of either.
  // For unpublished layers. In an outage, compactions hold their permits while they wait to upload.
  Semaphore local_merge_permits{runtime, 2};
  Semaphore orphan_rewrite_permits{runtime, 2};
  MutexTable<uint64_t> upload_mutexes{runtime};  // By LayerFile::get_id.

  // Of the slot groups whose heap pages are being replayed.
  StoreKeyMutexes slot_group_mutexes{runtime};
  // Each is held for one batch of heap pages. A background batch holds both.
  Semaphore fsm_replay_permits{runtime, 4};
  Semaphore background_replay_permits{runtime, 1};
  // Every replay of heap pages is charged to both. Optional work waits for the first, and the
  // preparation of retention for the second. See journal/long-run-collapse.md.
  DeviceReadBudget fsm_replay_budget{};
  DeviceReadBudget retention_budget{1000, 256};
  // Held by a preparation of retention that adds images while the write buffer is nearly full.
  Semaphore retention_image_permits{runtime, 2};

  // Of all Verifiers.
  DeviceReadBudget verification_budget{};
  size_t queued_verification_count = 0;
  TimePoint next_verification_time{};
  Semaphore evidence_scan_permits{runtime, 2};

  Semaphore repair_permits{runtime, 2};
  Semaphore read_back_permits{runtime, kConcurrentReadBackCount};
};

}  // namespace pagestore::storage
