// Records that a server outside the cluster writes a database's WAL, so that its first compute
// makes the checks of a move-in (compute/startup/move_in.h).
#pragma once

#include "client/client.h"

namespace pagestore {

// Until version 9 is active, one of these files among the log's ComputeFiles takes the place of
// SourceState::kPresent. A compute of release 0.4.0 needs a shutdown checkpoint only for the first.
constexpr std::string_view kFollowerMarkPath = "pagestore_followed";
constexpr std::string_view kSourceMarkPath = "pagestore_source";

// Returns true for either mark. active_writer_epoch is that of a WalPosition from before the caller
// has opened a writer.
[[nodiscard]] bool has_source_mark(const ComputeFiles& files, uint64_t active_writer_epoch);

// Returns true for a branch that was created under version 9. It needs no SourceState::kPresent:
// its first compute leaves the parent's timeline at once, so any other WAL after its branch point
// has a source. A recovered database never has SourceState::kNone.
[[nodiscard]] inline bool shows_source_in_log(const DatabaseRoute& route) {
  return route.import_state->source == SourceState::kNone && route.branch_lsn != Lsn{};
}

// Precedes the first append of the writer with writer_epoch. Needs a controller unless the route
// already has the source, or shows_source_in_log.
Task<Status> record_source(Client& client, Database& database, uint64_t writer_epoch,
                           std::string_view mark_path = kSourceMarkPath);

}  // namespace pagestore
