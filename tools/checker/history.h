// What the clients of one database sent and got back.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/log_entry.h"
#include "runtime/scheduler.h"

namespace pagestore::checker {

struct AppendEvent {
  WalChunk chunk;
  postgres::WalCursor end_cursor;
  TimePoint send_time;
  std::optional<Lsn> acknowledged_lsn;
  std::optional<ErrorCode> error_code;
};

// One successful open_writer call, and the appends of that writer in order.
struct WriterSession {
  postgres::WalCursor initial_cursor;
  std::vector<AppendEvent> appends;
};

// The digest of a masked page, or the block count of a fork; absent if the fork does not exist.
using KeyValueDigest = std::optional<uint32_t>;

struct ReadEvent {
  PageKey key;
  Lsn lsn;
  // The shard that was asked directly, or kNone for a read through the client library.
  ShardId shard_id = ShardId::kNone;
  TimePoint end_time;
  Result<KeyValueDigest> result;
  Duration duration{};
  Lsn not_modified_since;  // The hint, which may be wrong; 0 for none.
};

struct ListingEvent {
  Lsn lsn;
  std::vector<ForkId> fork_ids;
};

struct LeaseEvent {
  Lsn lsn;
  TimePoint expiry_time;  // The earliest that the clocks allow.
  // It protects the reads that end after this. That is every read, because the retention LSN only
  // rises, unless the lease was granted after a recovery of the metadata, which can lower it.
  TimePoint start_time = TimePoint::min();
};

// A call of the client library that an available cluster answers: an append, the opening of a
// writer, or a read or listing at an acknowledged LSN.
struct CallEvent {
  const char* operation = "";
  TimePoint start_time;
  std::optional<Duration> duration;  // Until it returned or was abandoned.
  Status status;

  // kFenced and kLsnTooOld are answers, and other checks judge the permanent errors.
  [[nodiscard]] bool has_failed() const { return !status && is_transient(status.error().code); }
};

struct History {
  // Returns the index for finish_call.
  size_t start_call(const char* operation, TimePoint time) {
    calls.push_back({operation, time});
    return calls.size() - 1;
  }
  template <typename T>
  void finish_call(size_t index, TimePoint time, const Result<T>& result) {
    calls[index].duration = time - calls[index].start_time;
    if (!result) calls[index].status = Failure(result.error());
  }

  // The base backup and the cursor at its end; empty and unbound if the database started empty.
  ImportChunk base_backup;
  postgres::WalCursor base_cursor;
  // From this time on, the object store may hold damaged objects, and reads may fail for good.
  TimePoint object_damage_time = TimePoint::max();
  // A read may be refused as too old only if the log had passed its LSN this long before.
  Duration guaranteed_retention{};
  // No read may take longer, retries included.
  Duration max_read_duration = Duration::max();
  // If set, every fault leaves a healthy replica or is short: each call must succeed in this time.
  std::optional<Duration> availability_limit;
  std::vector<CallEvent> calls;
  Lsn acknowledged_lsn;  // The highest so far.
  // In the order of their opening. Each was opened after its predecessor's open call had returned.
  std::vector<WriterSession> sessions;
  std::vector<ReadEvent> reads;
  std::vector<ListingEvent> listings;
  std::vector<LeaseEvent> leases;
  // Every distinct map that a client has seen.
  std::vector<ShardMap> maps;
  // Read from the log after all other events. Ownership is checked only if it is present.
  std::optional<ShardMap> final_map;
  // WAL entries read back from log replicas.
  std::vector<WalChunk> stored_chunks;
};

// Returns the final map, with the retired shards that a client has seen sealed or aborted.
[[nodiscard]] ShardMap make_complete_map(const History& history);

struct MapChangeCounts {
  size_t split_count = 0;
  size_t aborted_split_count = 0;
  size_t division_count = 0;
  uint64_t rejoin_count = 0;
  uint64_t merge_count = 0;
};
// Omits the changes whose shards were retired before any client saw their last state.
[[nodiscard]] MapChangeCounts count_map_changes(const History& history);

struct Violation {
  std::string promise;  // "P1" to "P6", "retention", "availability" or "recovery".
  std::string description;
};

// Compares history with a reference replay of the log that it implies. See README.md.
[[nodiscard]] std::vector<Violation> check_history(const History& history);

}  // namespace pagestore::checker
