// The auditor's request to shard servers. Types 330 to 339.
#pragma once

#include <string>

#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

// The store's value of key at last_lsn differs from a replay of the log from first_lsn onwards.
struct AuditFinding {
  PageKey key;
  Lsn first_lsn;
  Lsn last_lsn;
  std::string cause;
};

// Quarantines the key. Returns kUnavailable if the shard is not attached at this worker.
struct ReportAuditFindingRequest {
  static constexpr uint16_t kType = 330;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  ShardId shard_id = ShardId::kNone;
  AuditFinding finding;
};

}  // namespace pagestore
