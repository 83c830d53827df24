// The interface between the log replicas of a worker and the consumer of their entries.
#pragma once

#include <vector>

#include "protocol/log_delegation.h"
#include "protocol/log_messages.h"
#include "protocol/stream_messages.h"

namespace pagestore {

// Reads of one class must not wait for those of a later one.
enum class LogReadClass : uint8_t { kRecent, kOld, kArchived };

struct LogReadEstimate {
  LogReadClass read_class = LogReadClass::kRecent;
  size_t byte_count = 0;
};

class LogSource {
 public:
  virtual ~LogSource() = default;

  // Returns the state after the last entry that this replica knows to be committed, or nullptr if
  // the worker has no such replica yet. Valid until the caller returns to the event loop.
  [[nodiscard]] virtual const LogStatus* find_status(DatabaseId database_id) = 0;

  // Returns what the leader has last told this replica.
  [[nodiscard]] virtual LogDelegation get_delegation(DatabaseId /*database_id*/) { return {}; }

  // Returns the bytes of the committed entries above after_index that the journal holds.
  [[nodiscard]] virtual uint64_t count_journal_bytes(DatabaseId database_id,
                                                     uint64_t after_index) = 0;

  // Returns the last index that has left the journal. find_status must not be nullptr.
  [[nodiscard]] virtual uint64_t get_trimmed_index(DatabaseId /*database_id*/) { return 0; }

  // Describes a call of read_entries with these arguments.
  [[nodiscard]] virtual LogReadEstimate estimate_read(DatabaseId /*database_id*/,
                                                      uint64_t /*first_index*/, size_t max_bytes) {
    return {.byte_count = max_bytes};
  }

  // Returns consecutive committed entries from first_index, from memory, the journal or the
  // archive: about max_bytes, and at least one unless first_index is above the commit position.
  // Returns kLsnTooOld if first_index has been released.
  virtual Task<Result<std::vector<LogEntryPtr>>> read_entries(DatabaseId database_id,
                                                              uint64_t first_index,
                                                              size_t max_bytes) = 0;

  // If this replica leads the log, a shard's report grants or withholds the credit of its writer.
  virtual void apply_progress(uint64_t channel_id, const StreamProgress& report) = 0;
  // Ends the effect of the reports of shard_id, or of all shards, on that channel.
  virtual void remove_progress(DatabaseId database_id, uint64_t channel_id,
                               std::optional<ShardId> shard_id) = 0;
};

class LogObserver {
 public:
  virtual ~LogObserver() = default;

  // The leader, or its delegate, has started to write entry, which may
  // never be committed. Work done here overlaps with the wait for the disks.
  virtual void on_append(DatabaseId database_id, const LogEntryPtr& entry) = 0;
  // Replaces on_append while the worker holds LogOptions::max_announced_bytes. The observer must
  // not keep entry or anything of its size.
  virtual void on_unretained_append(DatabaseId /*database_id*/, const LogEntry& /*entry*/) {}

  // The commit position of a replica has advanced, and find_status reflects it. entries are the
  // consecutive newly committed entries that end at it; older ones that are not in memory may be
  // left out. The leader calls this before it sends the acknowledgements.
  virtual void on_commit(DatabaseId database_id, const std::vector<LogEntryPtr>& entries) = 0;

  // If this returns false, on_commit gets no entries, which saves their verification and decoding.
  [[nodiscard]] virtual bool needs_entries(DatabaseId /*database_id*/) { return true; }

  // LogSource::get_trimmed_index has advanced.
  virtual void on_trim(DatabaseId /*database_id*/) {}

  // The worker no longer has a replica of this log.
  virtual void on_remove(DatabaseId database_id) = 0;
};

}  // namespace pagestore
