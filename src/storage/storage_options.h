#pragma once

#include <string>

#include "base/compression.h"
#include "runtime/scheduler.h"

namespace pagestore {

// In-memory layers may exceed write_buffer_bytes by this fraction while the writers slow down.
constexpr double kMaxWriteBufferExcess = 0.25;

// The settings of one worker. Its shards share the budgets.
struct StorageOptions {
  std::string cache_directory;
  size_t page_cache_bytes = 256 * kMiB;
  size_t block_cache_bytes = 128 * kMiB;  // Index blocks with their filters.
  size_t fsm_index_bytes = 64 * kMiB;     // Outlines of heap pages.
  size_t write_buffer_bytes = 256 * kMiB;
  size_t reply_buffer_bytes = 64 * kMiB;  // Replies of several pages that are being built or sent.
  size_t chain_buffer_bytes = 64 * kMiB;  // Blocks and pieces that reads are gathering.
  // Requests whose reads have started. Below the limit of one connection, which would stop reading.
  size_t max_running_read_count = 8192;
  // Returns true while the process is about to exceed its memory budget.
  bool (*is_under_memory_pressure)() = [] { return false; };
  uint64_t disk_cache_bytes = 32 * kGiB;
  size_t flush_threshold_bytes = 128 * kMiB;  // Of one shard's in-memory layer.
  Duration max_flush_age = 60s;
  // A flush costs the same requests at any size, so the shards of a slow log flush by age only once
  // for this much log, or after 60 times max_flush_age. 0 disables that
  // (journal/slow-databases.md).
  uint64_t log_bytes_per_aged_flush = 6 * kMiB;
  // A shard also flushes after half to all of this much of its database's log, all of which a
  // replica that replaces it has to read.
  uint64_t max_unflushed_log_bytes = 1 * kGiB;

  // Flushes pause while this many bytes of local layer files await publication.
  uint64_t max_unpublished_bytes = 4 * kGiB;
  // Caches layers even if the object store is on the file system of cache_directory, which gives
  // repair a second copy of the blocks that have been read. It is off because that doubles the
  // bytes on the disk (journal/layer-writes.md); turn it on to test the cache on one machine.
  bool copies_local_objects = false;
  size_t max_open_file_count = 512;
  // Bypasses the kernel's cache for layer files, which bounds the memory in use. It is off because
  // reads of new layers then wait behind flushes (journal/storage-layers.md); turn it on if the
  // kernel's cache must stay free. fetch_chunk_bytes must be a multiple of kDirectIoAlignment.
  bool uses_direct_io = false;
  // The unit in which a point read and a scan fetch a layer file from the object store. The second
  // is a multiple of the first.
  size_t fetch_chunk_bytes = 128 * kKiB;
  size_t scan_fetch_bytes = 2 * kMiB;
  size_t max_fetch_count = 1024;  // In progress. Point reads that need more fail with kOverloaded.
  size_t scan_read_bytes = 128 * kKiB;  // Of one local read of a scan.

  // A data block ends before the next key or base piece once it has target_block_bytes, and before
  // any piece once it has max_block_bytes, both before compression.
  size_t target_block_bytes = 4 * kKiB;
  size_t max_block_bytes = 16 * kKiB;
  // zstd saves a further fifth to half of the bytes. It is off because it decodes five times as
  // slowly (journal/layer-compression.md); turn it on if stored bytes cost more than cold reads.
  Compression layer_compression = Compression::kLz4;
  size_t index_leaf_entry_count = 128;
  size_t target_file_bytes = 256 * kMiB;
  size_t merge_step_bytes = 1 * kMiB;  // Of pieces that one offloaded step of a merge encodes.

  // A key gets an image after this many deltas. See journal/storage-images.md.
  size_t image_delta_count = 256;
  // The same for an FSM page or size. See journal/fsm-entries.md.
  size_t dependent_image_piece_count = 1024;
  // A miss with more pieces takes the key's lock and a permit, and gathers them in steps.
  size_t first_attempt_piece_count = 1024;
  size_t chain_step_piece_count = 512;       // That a long read gathers in one step. At least 1.
  Duration dependent_image_interval = 40ms;  // Between two rounds of such images in one shard.

  // The lowest rate of the background verifier; at least 1. It is raised to the rate that checks
  // the worker's backlog in verification_backlog_duration. See journal/verification-cursor.md.
  uint32_t verified_versions_per_second = 256;
  Duration verification_backlog_duration = 100ms;
  // Beyond this backlog, a scan of the stored layers replaces the index of their images in memory.
  size_t max_indexed_image_count = 65536;

  size_t compaction_fanout = 8;
  // Beyond it, fewer than compaction_fanout layers are merged too. It excludes the layers above a
  // quarter of max_merge_bytes, which only retention rewrites.
  size_t max_layer_count = 32;
  uint64_t max_merge_bytes = 128 * kGiB;  // Of pieces, unless the merge drops expired history.
  // A merge of more pieces than this many times flush_threshold_bytes writes a summary layer, and
  // keeps its inputs. See journal/summary-layers.md.
  size_t max_plain_merge_flush_count = 8;
  // A merge is spread over a quarter of the age of its oldest input, but reads at least this fast.
  size_t min_merge_bytes_per_second = 48 * kMiB;
  // The longest time for which the pages of dropped relations outlast the retention LSN.
  Duration barrier_reclaim_interval = 24h;

  // How long a read waits for the repair of a layer or manifest that it needs.
  Duration repair_wait = 2s;
  // After this long, blocks without a copy are given up as lost, so that compaction and retention
  // continue. Until then, a missing object may merely be an object store that is not mounted.
  Duration repair_timeout = 1h;
  // The limit for reading back layers before their last other source is deleted.
  size_t read_back_bytes_per_second = 400 * kMiB;
  // Between two rebuilds of a shard's quarantined keys, each of which rewrites layers.
  Duration key_rebuild_interval = 1min;

  Duration pointer_poll_interval = 100ms;  // Of a secondary that is short of memory.
  Duration flush_timeout = 60s;
  Duration idle_timeout = 5min;  // Until an unused shard releases its manifest.
};

}  // namespace pagestore
