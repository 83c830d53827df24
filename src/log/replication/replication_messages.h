// Requests between log workers. Types 150 to 199. Each batches items of many databases.
//
// A request with a recipient fails with kFenced if that node has another disk.
#pragma once

#include "log/log_state.h"
#include "net/rpc.h"
#include "protocol/log_delegation.h"

namespace pagestore {

enum class ReplicaOutcome : uint8_t {
  kAccepted,
  kNoReplica,
  kNewerEpoch,
  kMismatch,  // Another instance, or the entry before the item's entries is missing.
};

// Identifies one uninterrupted life of a replica's log. A restart, or any loss of entries, starts
// another instance, which is recovering.
enum class InstanceId : uint64_t { kNone = 0 };

// Makes each replica refuse older epochs, and describe its log.
struct FenceRequest {
  static constexpr uint16_t kType = 150;
  struct Item {
    DatabaseId database_id = DatabaseId::kNone;
    uint64_t epoch = 0;
    uint64_t election_id = 0;  // Random, because a rolled-back etcd can grant an epoch again.
  };
  struct Vote {
    ReplicaOutcome outcome = ReplicaOutcome::kNoReplica;
    InstanceId instance_id = InstanceId::kNone;
    bool is_recovering = true;
    bool is_incomplete = true;
    LogOutline outline;
    Voters voters;  // At the end of the log.
  };
  using Response = std::vector<Vote>;

  LogMember recipient;
  std::vector<Item> items;
};

// Answered when the entries are synced.
struct ReplicateRequest {
  static constexpr uint16_t kType = 161;
  struct Item {
    DatabaseId database_id = DatabaseId::kNone;
    uint64_t epoch = 0;
    // kNone in a handshake, which is answered with kMismatch.
    InstanceId instance_id = InstanceId::kNone;
    // The leader's last index at the handshake with that instance.
    uint64_t recovery_index = 0;
    uint64_t commit_index = 0;
    uint64_t archived_index = 0;
    LogPosition previous;
    // The state at previous, if the leader's journal starts there.
    std::optional<StateChange> snapshot;
    std::vector<StoredEntry> entries;
    LogDelegation delegation;
    bool needs_durable_end = false;  // The reply waits until the durable end covers the log.
  };
  struct Reply {
    ReplicaOutcome outcome = ReplicaOutcome::kNoReplica;
    InstanceId instance_id = InstanceId::kNone;
    bool is_recovering = true;
    LogOutline outline;  // Only with kMismatch.
    uint64_t archived_index = 0;
    uint64_t handling_us = 0;        // From the request's arrival to this reply.
    bool has_journal_space = false;  // It is a quarter below the limits of a leader.
    bool has_durable_end = false;    // It covers previous and the item's entries.
    // Nothing at the follower waits for commits of this log.
    Since<9, bool> accepts_late_commit_index;
  };
  using Response = std::vector<Reply>;

  LogMember recipient;
  std::vector<Item> items;
};

// From recovering replicas to their leader, which cannot notice a restart while a log is idle.
struct RequestHandshakeRequest {
  static constexpr uint16_t kType = 152;
  struct Item {
    DatabaseId database_id = DatabaseId::kNone;
    InstanceId instance_id = InstanceId::kNone;
  };
  using Response = EmptyResponse;

  LogMember sender;
  std::vector<Item> items;
};

// From a candidate to the fenced replica whose log it adopts.
struct FetchLogRequest {
  static constexpr uint16_t kType = 163;
  struct Response {
    std::optional<StateChange> snapshot;  // In place of entries that have left the journal.
    std::vector<StoredEntry> entries;
  };

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t epoch = 0;
  InstanceId instance_id = InstanceId::kNone;
  uint64_t first_index = 0;
};

// Asks for the payload of an entry that the sender cannot read. Returns kNotFound only if the
// replica's log does not contain that entry.
struct FetchPayloadRequest {
  static constexpr uint16_t kType = 154;
  using Response = Buffer;

  DatabaseId database_id = DatabaseId::kNone;
  LogPosition position;
};

}  // namespace pagestore
