// The execution of one START_REPLICATION command.
#pragma once

#include "wal_server/wal_server.h"

namespace pagestore::wal_server {

// A client is disconnected after this time without a message.
constexpr Duration kClientTimeout = 1min;

// Sends the WAL from start_lsn on the timeline of log_end, the log's cursor. Succeeds when the
// client has ended the stream.
Task<Status> stream_wal(Scheduler& scheduler, Database& database, Connection& connection,
                        const ServerOptions& options, postgres::WalCursor log_end, Lsn start_lsn);

}  // namespace pagestore::wal_server
