// Why the leader of a log delays its writer.
#pragma once

#include <array>
#include <string_view>

#include "sharding/shard_map.h"

namespace pagestore {

// The consumer that withholds its credit. New values are added at the end.
enum class ThrottleCause : uint8_t {
  kNone,
  kReplication,         // Too many of the log's entries are not on a majority's disks yet.
  kJournalWrites,       // Too many are not on the leader's disk yet.
  kJournalSpace,        // The leader's journal or its disk is full.
  kArchive,             // Uploads to a store on the journal's disk are behind.
  kShardLag,            // A shard has not ingested enough of the log.
  kShardLoad,           // The event loop of a shard is saturated.
  kShardWritePressure,  // The flushes or merges of a shard are behind.
  kRateLimit,           // The database's max_log_bytes_per_second.
};

struct WriterThrottle {
  ThrottleCause cause = ThrottleCause::kNone;
  ShardId shard_id = ShardId::kNone;  // Set for the three causes that concern a shard.
  // Since the first of the delays that have followed each other within a second.
  uint64_t duration_ms = 0;
};

[[nodiscard]] constexpr std::string_view get_cause_name(ThrottleCause cause) {
  constexpr std::array<std::string_view, 9> kNames{
      "none",      "replication", "journal_writes",       "journal_space", "archive",
      "shard_lag", "shard_load",  "shard_write_pressure", "rate_limit"};
  const auto index = static_cast<size_t>(cause);
  return index < kNames.size() ? kNames[index] : "unknown";
}

}  // namespace pagestore
