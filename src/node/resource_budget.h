// Derives the limits of a server's workers from its memory and its disk. See
// journal/memory-budget.md.
#pragma once

#include "node/role_worker.h"

namespace pagestore {

constexpr uint64_t kMinWorkerMemoryMib = 128;
constexpr uint64_t kMinDefaultWorkerMemoryMib = 512;
constexpr uint64_t kMaxBudgetMib = uint64_t{1} << 30;

// One worker's part of a server's resources.
struct WorkerResources {
  size_t memory_bytes = 0;
  uint64_t disk_bytes = 0;                   // Of measure_usable_disk_bytes.
  std::optional<uint64_t> disk_cache_bytes;  // Default: a part of disk_bytes.
};

void set_shard_budgets(const WorkerResources& resources, ShardWorkerOptions& options);
void set_log_budgets(const WorkerResources& resources, LogOptions& log, StreamOptions& streams);

}  // namespace pagestore
