// Reports of failed verifications to shard and log servers. Types 330 to 339.
#pragma once

#include "net/rpc.h"
#include "protocol/log_entry.h"

namespace pagestore {

// Quarantines the key. Returns kUnavailable if the shard is not attached at this worker.
struct ReportAuditFindingRequest {
  static constexpr uint16_t kType = 330;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  AuditFinding finding;
};

// To the log's leader. Returns when the finding is a committed entry.
struct AppendFindingRequest {
  static constexpr uint16_t kType = 333;
  using Response = bool;  // LogFinding::is_shared of the entry.

  DatabaseId database_id = DatabaseId::kNone;
  LogFinding finding;
};

}  // namespace pagestore
