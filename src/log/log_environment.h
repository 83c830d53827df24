#pragma once

#include <deque>
#include <set>

#include "base/test_hook.h"
#include "integrity/finding_log.h"
#include "log/archive/archive.h"
#include "log/journal/journal.h"
#include "log/log_source.h"
#include "metadata/worker_context.h"
#include "runtime/byte_semaphore.h"

namespace pagestore {

class ArchivePipeline;
class Replica;

// Keeps the most recently inserted payloads alive. Their users hold weak references.
class PayloadCache {
 public:
  explicit PayloadCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  std::shared_ptr<const Buffer> insert(Buffer payload) {
    used_bytes_ += payload.size() + kOverheadBytes;
    auto inserted = payloads_.emplace_back(std::make_shared<const Buffer>(std::move(payload)));
    for (; used_bytes_ > capacity_bytes_; payloads_.pop_front()) {
      used_bytes_ -= payloads_.front()->size() + kOverheadBytes;
    }
    return inserted;
  }

 private:
  static constexpr size_t kOverheadBytes = 256;

  size_t capacity_bytes_;
  size_t used_bytes_ = 0;
  std::deque<std::shared_ptr<const Buffer>> payloads_;
};

// Rules that tests remove to prove that their checkers notice.
struct LogDefects {
  LogDefects();

  bool acknowledges_before_sync;
  bool votes_while_recovering;
  bool skips_previous_entry_check;
  bool commits_without_own_epoch;
  bool commits_without_durable_end;
  bool ignores_writer_fencing;
};

// Allows one staged chunk of a worker to be large.
struct BulkPermit {
  TimePoint expiry_time;  // From then on, another log may revoke it.
  Callback revoke;
};

// What all replicas of one worker share.
struct LogEnvironment {
  LogEnvironment(WorkerContext& worker_context, const LogOptions& log_options)
      : context(worker_context),
        runtime(context.runtime),
        options(log_options),
        self{{context.node.name, context.worker_index}, context.node.disk_uuid},
        journal(runtime, context.data_directory + "/journal", context.node.disk_uuid, options),
        archive(runtime, context.object_store, options),
        cache(options.cache_bytes) {}

  // Returns the timeout of a request to a peer that waits behind byte_count bytes.
  [[nodiscard]] Duration get_peer_timeout(size_t byte_count) const {
    constexpr Duration kTimePerByte = 100ns;  // 10 MB/s.
    return options.peer_timeout + kTimePerByte * static_cast<int64_t>(byte_count);
  }

  // While this holds, the worker's leaders compress entries, and busy ones delegate all streams.
  [[nodiscard]] bool is_link_limited() const { return runtime.get_time() < link_relief_end_time; }
  void mark_link_limited() {
    link_relief_end_time = runtime.get_time() + options.link_limit.relief_duration;
  }

  static constexpr size_t kMaxConcurrentCatchUpReads = 4;
  static constexpr size_t kMaxConcurrentArchiveReads = 32;

  WorkerContext& context;
  Runtime& runtime;
  const LogOptions options;
  const LogDefects defects;
  const LogMember self;  // Without an address.
  LogObserver* observer = nullptr;
  // Called when a replica needs a handshake with its leader.
  absl::AnyInvocable<void(DatabaseId)> on_new_instance;
  // Called when the worker has ceased to be a member of a log, also by its deletion.
  absl::AnyInvocable<void(DatabaseId)> on_log_left;
  // Implements ArchiveVerifier::request_trim.
  absl::AnyInvocable<void(DatabaseId, LogPosition, bool has_io_error)> on_lost_entry;
  // Declared before the members that can own a replica.
  ByteSemaphore announced_bytes{runtime, options.max_announced_bytes};
  ByteSemaphore large_reply_bytes{runtime, options.max_large_reply_bytes};
  FindingLog findings{runtime};
  Journal journal;
  Archive archive;
  PayloadCache cache;
  ByteSemaphore upload_bytes{runtime, options.get_archive_transfer_bytes()};
  // After the restart of a shard server, thousands of cursors would otherwise queue their disk
  // reads and their routing ahead of the appends.
  Semaphore catch_up_permits{runtime, kMaxConcurrentCatchUpReads};
  // For recent entries. A serving shard that changes its source fails its reads after 5 s, and so
  // must not wait behind those cursors.
  Semaphore recent_catch_up_permits{runtime, kMaxConcurrentCatchUpReads};
  Semaphore archive_read_permits{runtime, kMaxConcurrentArchiveReads};
  size_t entry_count = 0;  // In the journal, over all logs, as SlotIndex counts them.
  size_t waiting_append_bytes = 0;
  TimePoint link_relief_end_time = TimePoint::min();
  // The highest rate of replication to one peer since is_link_limited became true; 0 if unknown.
  double peak_peer_bytes_per_second = 0;
  std::optional<bool> shares_disk_with_archive;  // Set before the first backlog is archived.
  std::set<const Replica*> archiving_replicas;   // See start_archiving_backlog.
  std::weak_ptr<BulkPermit> bulk_permit;         // Held by at most one staged chunk.
  // Every task of the replicas. Each holds shared references to the objects that it uses.
  TaskGroup tasks;
};

}  // namespace pagestore
