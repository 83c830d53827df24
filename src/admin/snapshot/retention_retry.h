// Operations that start at the oldest retained LSN, which can advance until they have leased it.
#pragma once

#include "admin/snapshot/snapshot_reader.h"

namespace pagestore {

constexpr int kMaxRetentionAttemptCount = 10;

// A lease outlasts its command, so repeated commands that each leased the retention LSN would stop
// retention. A command leases it only after retention has advanced during its first attempt.
[[nodiscard]] inline SnapshotReader::Lease choose_retention_lease(bool is_first_attempt) {
  return is_first_attempt ? SnapshotReader::Lease::kNone : SnapshotReader::Lease::kOwn;
}

// Awaits operation(retention_lsn, lease), and again if it fails with kLsnTooOld and that LSN has
// advanced.
template <typename Operation,
          typename ResultTask = std::invoke_result_t<Operation, Lsn, SnapshotReader::Lease>>
ResultTask run_from_retention_lsn(AdminSession& session, const Database& database,
                                  Operation operation) {
  Lsn retention_lsn = database.get_route().retention_lsn;
  for (int attempt_count = 1;; ++attempt_count) {
    auto result = co_await operation(retention_lsn, choose_retention_lease(attempt_count == 1));
    if (result || result.error().code != ErrorCode::kLsnTooOld ||
        attempt_count == kMaxRetentionAttemptCount)
      co_return result;
    const auto route = co_await session.client.call_controller(
        GetRouteRequest{database.get_route().name, database.get_route().database_id});
    if (!route || route->retention_lsn <= retention_lsn) co_return result;
    retention_lsn = route->retention_lsn;
  }
}

}  // namespace pagestore
