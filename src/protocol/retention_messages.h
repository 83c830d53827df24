// Requests for a database's retention window and leases, which the active controller answers.
#pragma once

#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

struct RetentionStatus {
  struct Lease {
    Lsn lsn;
    uint64_t expiry_unix_time_ms = 0;
    std::string holder;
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

// The holders of the short leases of running processes. Each has its own limit on the number of
// LSNs.
constexpr const char* kCommandLeaseHolder = "command";
constexpr const char* kPrimaryLeaseHolder = "compute";
constexpr const char* kReplicaLeaseHolder = "compute-replica";
constexpr const char* kWalServerLeaseHolder = "wal-serve";
constexpr size_t kMaxLeaseHolderBytes = 128;
constexpr Duration kMaxLeaseRenewalInterval = 5min;

// Keeps the retention LSN at or below lsn for duration_seconds, independently of other holders.
// Returns kLsnTooOld if it is too late.
struct LeaseLsnRequest {
  static constexpr uint16_t kType = 54;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  Lsn lsn;
  uint64_t duration_seconds = 0;
  std::string holder;       // Printable ASCII, at most kMaxLeaseHolderBytes.
  bool is_renewed = false;  // The holder repeats the request within kMaxLeaseRenewalInterval.
};

// Ends the lease of lsn and holder. If that is being renewed, it ends when the renewals cease.
// Succeeds if there is none.
struct ReleaseLeaseRequest {
  static constexpr uint16_t kType = 82;
  using Response = RetentionStatus;

  DatabaseId database_id = DatabaseId::kNone;
  Lsn lsn;
  std::string holder;
};

}  // namespace pagestore
