// The requests with which a shard replica obtains a read lease. Types 230 to 239.
#pragma once

#include "net/rpc.h"
#include "protocol/log_entry.h"

namespace pagestore {

// To any log worker, which answers from memory and changes nothing. The sender decides from the
// replies of several workers whether it has a lease; see shard/findings/lease_renewer.h.
struct ReadLeaseRequest {
  static constexpr uint16_t kType = 230;
  // The default value stands for a log of which the worker has no replica.
  struct Reply {
    bool is_recovering = true;
    // All three describe the end of the replica's log, committed or not.
    LogPosition last_position;
    LogPosition last_finding;
    std::vector<LogMember> voters;  // Without addresses.
    Since<8, Lsn> commit_lsn;       // As far as the replica knows.
  };
  struct Response {
    LogMember sender;
    std::vector<Reply> replies;
  };

  std::vector<DatabaseId> database_ids;
};

// To any log replica. Returns kNotFound if its log has no FindingEntry at position.
struct ReadFindingRequest {
  static constexpr uint16_t kType = 231;
  struct Response {
    FindingEntry entry;
    bool is_committed = false;  // As far as the replica knows.
  };

  DatabaseId database_id = DatabaseId::kNone;
  LogPosition position;
};

// From a sealed shard to the primary of a later one, which replays its log and checks the evidence
// up to lsn, or up to its end if that is lower.
struct CheckEvidenceRequest {
  static constexpr uint16_t kType = 232;
  struct Response {
    ShardMap map;
    // The failures that are not final. Every other one is covered by the sender's grant.
    LogFinding pending_finding;
    // Only without keys: some evidence cannot be checked yet, so each read has to name its keys.
    bool is_partial = false;
    bool has_lost_evidence = false;  // The cause of is_partial is damage that nothing can repair.
  };

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  Lsn lsn;
  std::vector<PageKey> keys;  // Empty selects all. Those of other shards are ignored.
  // Only without keys: the sender needs only the failures of the versions up to shared_lsn. A shard
  // that has those, and cannot ingest more, reads the log up to commit_index without storing it.
  Lsn shared_lsn = kMaxLsn;
  uint64_t commit_index = 0;
};

}  // namespace pagestore
