// Requests for a database's retention window and leases, which the active controller answers.
#pragma once

#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

struct RetentionStatus {
  struct Lease {
    Lsn lsn;
    uint64_t expiry_unix_time_ms = 0;
  };

  uint64_t retention_seconds = 0;
  Lsn retention_lsn;
  std::vector<Lease> leases;  // The unexpired ones, by ascending LSN.
};

struct GetRetentionRequest {
  static constexpr uint16_t kType = 80;
  using Response = RetentionStatus;

  DatabaseId database_id = DatabaseId::kNone;
};

// A longer window does not keep history that has already left the previous one.
struct SetRetentionRequest {
  static constexpr uint16_t kType = 81;
  using Response = RetentionStatus;

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t retention_seconds = 0;
};

// Ends the lease of lsn for all its holders. Succeeds if there is none.
struct ReleaseLeaseRequest {
  static constexpr uint16_t kType = 82;
  using Response = RetentionStatus;

  DatabaseId database_id = DatabaseId::kNone;
  Lsn lsn;
};

}  // namespace pagestore
