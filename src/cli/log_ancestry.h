#pragma once

#include "cli/client_command.h"
#include "client/database.h"
#include "wal_source/proven_wal_reader.h"

namespace pagestore {

// For a source that is_behind_cursor. Fails if the log's entry at the source's end has other
// records or is on another timeline, and if the log does not have that entry.
Task<Status> check_log_ancestry(ClientContext& context, Database& database,
                                wal_source::ProvenWalReader& source);

}  // namespace pagestore
