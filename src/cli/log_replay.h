#pragma once

#include "client/database.h"
#include "postgres/reference_replayer.h"

namespace pagestore {

struct LogReplayOptions {
  uint64_t first_index = 1;
  uint64_t last_index = 0;  // Must be committed.
  Lsn base_lsn;  // The end of an entry. If it is not 0, the replayer holds the pages at this LSN.
  Lsn until_lsn;
};

// Applies the raw log of database to replayer, and shows progress. Must not be cancelled.
Task<Status> replay_log(Runtime& runtime, Database& database, LogReplayOptions options,
                        reference::ReferenceReplayer& replayer);

}  // namespace pagestore
