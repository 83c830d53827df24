// The creation of a branch, and the findings that related databases share.
#pragma once

#include "protocol/branch_point.h"
#include "protocol/controller_messages.h"
#include "protocol/finding.h"

namespace pagestore {

// To the active controller. Returns like a CreateDatabaseRequest.
struct CreateBranchRequest {
  static constexpr uint16_t kType = 86;
  using Response = DatabaseRoute;

  uint64_t request_token = 0;  // Random. A repetition succeeds instead of kAlreadyExists.
  std::string name;
  DatabaseId parent_id = DatabaseId::kNone;
  // The branch has the records that end at or below lsn. Default: all that are acknowledged.
  std::optional<Lsn> lsn;
  std::optional<uint64_t> retention_seconds;  // Default: that of the parent.
};

// From the controller to the log's leader. Every finding up to the branch point that the log
// commits after the response has LogFinding::is_shared.
struct PrepareBranchRequest {
  static constexpr uint16_t kType = 141;
  struct Response {
    std::optional<BranchPoint> point;  // Absent if the retained log starts above lsn.
    ShardMap map;
    uint64_t last_finding_index = 0;
  };

  DatabaseId database_id = DatabaseId::kNone;
  std::optional<Lsn> lsn;  // As in CreateBranchRequest.
};

// From a shard worker to the active controller. Returns when every other database that has one of
// the failed versions has them in a committed finding.
struct ShareFindingRequest {
  static constexpr uint16_t kType = 87;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  LogFinding finding;
};

// To the active controller. Succeeds if the database already has new_name.
struct RenameDatabaseRequest {
  static constexpr uint16_t kType = 88;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  std::string new_name;
};

}  // namespace pagestore
