// Keeps a writer that selects its database by name from appending the WAL that a branch has undone.
#pragma once

#include "client/client.h"

namespace pagestore {

enum class GuardedBranches : uint8_t { kNone, kWithReusedName, kAll };

// Returns the error for a source that continues the timeline of cursor, or nullopt if the log is
// not that of a branch at its branch point, or branches is kNone.
[[nodiscard]] std::optional<Error> make_branch_refusal(const Database& database,
                                                       const postgres::WalCursor& cursor,
                                                       GuardedBranches branches);

// Returns refusal, unless a controller shows that database is not one of branches.
Task<Status> check_branch_origin(Client& client, const Database& database, GuardedBranches branches,
                                 Error refusal);

}  // namespace pagestore
