#pragma once

#include "base/compression.h"
#include "integrity/scrub_options.h"
#include "runtime/scheduler.h"

namespace pagestore {

// When the network counts as the limit of replication; see link_meter.h.
struct LinkLimitOptions {
  Duration window_duration = 150ms;
  double min_busy_fraction = 0.5;
  // Below this rate, a busy link only shows jitter.
  double min_bytes_per_second = 4e6;
  // How long after the last limited window leaders compress.
  Duration relief_duration = 30s;
};

// When a follower relieves the leader of a log; see delegation_rule.h.
struct DelegationOptions {
  double min_bytes_per_second = 4e6;
  // The rate is measured over this time. A delegate that lags for as long is replaced.
  Duration window_duration = 1s;
  // The delegation lasts this long after the last such window. It is also the shortest time between
  // the appointments of two delegates.
  Duration min_duration = 30s;
};

// When a journal's disk counts as the limit of commits; see disk_meter.h.
struct DiskLimitOptions {
  Duration window_duration = 500ms;  // Longer than the stalls of a disk with spare time.
  double min_busy_fraction = 0.9;
  // Of payloads. Below this rate, the number of writes keeps a disk busy, and not their size.
  double min_bytes_per_second = 24e6;
  // How long after the last limited window writers compress.
  Duration relief_duration = 2s;
};

// Only reads of entries of this size wait for LogOptions::max_large_reply_bytes.
constexpr size_t kMinLargePayloadBytes = 4 * kMiB;

// Sizes and timeouts of one log worker. The defaults suit production.
struct LogOptions {
  // Size of one journal segment; a multiple of 4 KiB.
  size_t segment_bytes = 8 * kMiB;
  // Size limit of one journal write.
  size_t max_frame_bytes = kMiB;
  size_t max_concurrent_writes = 4;
  // The durable end covers a frame this long after its sync, unless a commit needs that earlier.
  Duration durable_end_delay = 10ms;
  // Up to half of these are written ahead of need; the others are recycled segments.
  size_t max_spare_segment_count = 8;
  // The journal keeps at least this much recent history before it recycles segments. It covers
  // StorageOptions::max_unflushed_log_bytes, so a new replica does not read the archive.
  size_t retained_journal_bytes = 1536 * kMiB;
  // Appends wait while the journal is larger than this, or indexes more entries than this.
  size_t max_journal_bytes = 4 * kGiB;
  size_t max_entry_count = 4'000'000;
  // Bytes on their way to the worker's disk. The appends of a log wait while it has more of them
  // than four times what is left of this.
  size_t max_unsynced_bytes = 128 * kMiB;
  // Appends to one log wait while it has more uncommitted bytes than this.
  size_t max_uncommitted_bytes = 64 * kMiB;
  // A serving shard may lag by this much, or by ShardCredit::kMaxLagDuration if that is more.
  // Below the 8 MiB between two reports of a shard, a throttled writer waits for the last to
  // expire.
  uint64_t min_shard_lag_bytes = 24 * kMiB;
  // Uncommitted entries, over all logs, that stay in memory to be routed ahead of their commit.
  size_t max_announced_bytes = 256 * kMiB;
  // Reads of large entries by clients wait while such replies of this size are built or unsent.
  // Fetches of large entries from the archive have the same limit.
  size_t max_large_reply_bytes = 512 * kMiB;
  // The appends that wait in the worker. Those of a log are refused while it holds more than four
  // times what is left of this.
  size_t max_waiting_append_bytes = 512 * kMiB;
  // A chunk in parts that would be larger with its raw WAL is stored without it.
  size_t max_bytes_with_raw_wal = SIZE_MAX;
  // Recent entries that stay in memory, over all logs. They cover 3 s of a busy log, so that a
  // brief lag of a shard or the archiver adds no disk reads; see journal/read-back-on-one-disk.md.
  size_t cache_bytes = 512 * kMiB;
  // Larger appends are validated on another thread; see journal/leader-thread.md.
  size_t max_inline_append_bytes = 16 * kKiB;
  // Larger reads are checksummed and decompressed on the thread pool.
  size_t max_inline_bytes = 512 * kKiB;

  // Target size of one archive object.
  size_t archive_object_bytes = 16 * kMiB;
  // The archive's uploads, and its read-backs, each hold the bytes of this many whole objects.
  size_t transferred_object_count = 16;
  [[nodiscard]] size_t get_archive_transfer_bytes() const {
    return transferred_object_count * archive_object_bytes;
  }
  Compression archive_compression = Compression::kZstd;  // See journal/layer-compression.md.
  // An archive directory holds this many consecutive entries. Part of the stored format.
  uint64_t archive_directory_entry_count = 65536;
  // A committed tail is copied forward in the journal instead of archived while it is below a
  // limit, which falls from the first size to the second as such copies fill the journal.
  size_t max_copied_tail_bytes = kMiB;
  size_t min_copied_tail_bytes = 16 * kKiB;
  // A committed record is archived within this time, however slow its log is.
  Duration max_archive_delay = 5min;
  // After the worker has left a log, its entries are erased from the disk unless the journal has
  // overwritten them within this time. It is also the minimum interval between two erasures.
  Duration erasure_delay = 1min;

  // Target size of one replication request, and the limit of unanswered bytes to one peer.
  size_t max_batch_bytes = kMiB;
  size_t replication_window_bytes = 16 * kMiB;
  // Timeout of a small request to a peer. A large one gets more time.
  Duration peer_timeout = 1s;
  // A candidate whose election makes no progress for this long asks for another one.
  Duration election_timeout = 3s;
  // How long a client's request waits for an election, for capacity or for its commit.
  Duration request_timeout = 5s;
  // A disk that completes no write for this long counts as failing.
  Duration disk_stall_timeout = 10s;

  LinkLimitOptions link_limit;
  DelegationOptions delegation;
  DiskLimitOptions disk_limit;
  ScrubOptions scrub;
};

// Returns sizes so small that a test with a few hundred kilobytes of log recycles segments,
// archives, evicts and catches up.
[[nodiscard]] inline LogOptions make_tiny_log_options() {
  return {.segment_bytes = 64 * kKiB,
          .max_frame_bytes = 16 * kKiB,
          .max_spare_segment_count = 2,
          .retained_journal_bytes = 128 * kKiB,
          .max_journal_bytes = 16 * kMiB,
          .max_unsynced_bytes = 256 * kKiB,
          .max_uncommitted_bytes = 128 * kKiB,
          .cache_bytes = 32 * kKiB,
          .max_inline_append_bytes = 4 * kKiB,
          .max_inline_bytes = 4 * kKiB,
          .archive_object_bytes = 32 * kKiB,
          .archive_directory_entry_count = 64,
          .max_copied_tail_bytes = 2 * kKiB,
          .max_batch_bytes = 8 * kKiB,
          .replication_window_bytes = 64 * kKiB};
}

}  // namespace pagestore
