// Serves the committed WAL of a database by PostgreSQL's physical replication protocol.
#pragma once

#include "client/retention_lease.h"
#include "wal_server/authentication.h"

namespace pagestore::wal_server {

struct ServerOptions {
  AccessPolicy access;
  postgres::WalCursor start_cursor;  // If bound, for LogReader::omit_records_before.
  // Between two requests for the progress of a client that has not replayed all WAL.
  Duration feedback_interval = 10s;

  // The functions may be empty.
  // With this one, hot_standby_feedback goes to the log.
  std::function<uint32_t()> get_cluster_version;
  // Is called to retain the WAL that a connected client would request after a restart.
  std::function<LeaseRequester(const Database&)> make_lease_requester;
  // Opens an ancestor of a branch, whose log has the WAL before the branch point.
  std::function<Task<Result<std::unique_ptr<Database>>>(DatabaseId)> open_ancestor;
  std::function<void(Lsn replayed_lsn)> on_feedback;
  // The log has answered a request that was sent at request_time.
  std::function<void(TimePoint request_time)> on_log_response;
  // The log will never have the WAL that a client needs next.
  std::function<void(const Error&)> on_missing_wal;
};

// Accepts connections until it is cancelled, which closes them.
Task<> serve_wal(SystemRuntime& runtime, Database& database, Descriptor listener,
                 ServerOptions options);

}  // namespace pagestore::wal_server
