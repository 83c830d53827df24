#pragma once

#include "client/database.h"
#include "wal_source/proven_wal_reader.h"

namespace pagestore {

// For a source that is_behind_cursor. Fails if the log's entry at the source's end has other
// records or is on another timeline. If that entry is released or may not be read, a source on an
// older timeline fails, and any other gets a warning.
Task<Status> check_log_ancestry(Database& database, wal_source::ProvenWalReader& source);

}  // namespace pagestore
