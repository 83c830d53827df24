#include "node/resource_budget.h"

#include <algorithm>

namespace pagestore {
namespace {

constexpr size_t kMinReserveBytes = 128 * kMiB;
// Of a log replica's index, for each entry that the leader may have in its journal.
constexpr size_t kIndexedEntryBytes = 456;
constexpr size_t kMinJournalSegmentCount = 8;

void lower_limit(size_t& limit, size_t maximum) { limit = std::min(limit, maximum); }

}  // namespace

void set_shard_budgets(const WorkerResources& resources, ShardWorkerOptions& options) {
  const size_t memory_bytes = resources.memory_bytes;
  // For flushes, merges, coroutine frames, network buffers and the allocator.
  const size_t reserve_bytes = std::clamp(kMinReserveBytes, memory_bytes / 5, memory_bytes / 2);
  const size_t share_bytes = (memory_bytes - reserve_bytes) / 16;
  StorageOptions& storage = options.storage;
  storage.fsm_index_bytes = share_bytes / 4 * 3;
  storage.memory_bytes = storage.page_cache_bytes = 13 * share_bytes - storage.fsm_index_bytes;
  storage.block_cache_bytes = 3 * share_bytes;
  storage.write_buffer_bytes = 5 * share_bytes;
  storage.read_buffer_bytes = reserve_bytes / 8;
  storage.chain_buffer_bytes = reserve_bytes / 8;
  // About 8 merges can run at once, and each holds several steps of input and output.
  lower_limit(storage.merge_step_bytes, reserve_bytes / 256);
  lower_limit(storage.flush_threshold_bytes, storage.write_buffer_bytes / 4);
  lower_limit(storage.max_fetch_count, reserve_bytes / 8 / storage.fetch_chunk_bytes);

  storage.disk_cache_bytes = resources.disk_cache_bytes.value_or(resources.disk_bytes / 4 * 3);
  // A merge of unpublished layers needs as much again.
  storage.max_unpublished_bytes = resources.disk_bytes / 20 * 9;
}

void set_log_budgets(const WorkerResources& resources, LogOptions& log, StreamOptions& streams) {
  const size_t memory_bytes = resources.memory_bytes;
  log.max_entry_count = memory_bytes / 4 / kIndexedEntryBytes;
  lower_limit(log.max_waiting_append_bytes, memory_bytes / 8);
  lower_limit(log.cache_bytes, memory_bytes / 16);
  lower_limit(log.max_unsynced_bytes, memory_bytes / 16);
  lower_limit(log.max_uncommitted_bytes, memory_bytes / 32);
  lower_limit(log.max_announced_bytes, memory_bytes / 16);
  lower_limit(log.max_large_reply_bytes, memory_bytes / 8);
  lower_limit(log.replication_window_bytes, memory_bytes / 64);
  // Each of at least 8 uploads holds its entries and their compressed copy.
  lower_limit(log.archive_object_bytes, memory_bytes / 128);
  lower_limit(log.transferred_object_count, memory_bytes / 16 / log.archive_object_bytes);
  lower_limit(streams.max_queued_bytes, memory_bytes / 32);
  lower_limit(streams.max_catch_up_bytes, memory_bytes / 32);
  lower_limit(streams.catch_up_step_bytes, memory_bytes / 2048);

  // A follower accepts a quarter more.
  log.max_journal_bytes =
      std::max<uint64_t>(resources.disk_bytes / 4 * 3, kMinJournalSegmentCount * log.segment_bytes);
  lower_limit(log.retained_journal_bytes, log.max_journal_bytes / 4);
}

}  // namespace pagestore
