// Keeps a writer that selects its database by name from appending the WAL that a branch has undone.
#pragma once

#include "client/client.h"

namespace pagestore {

// Returns the error for a source that continues the timeline of cursor, or nullopt if the log is
// not that of a branch at its branch point.
[[nodiscard]] std::optional<Error> make_branch_refusal(const Database& database,
                                                       const postgres::WalCursor& cursor);

// Returns refusal, unless a controller shows that database is a recovered one, not a branch.
Task<Status> check_branch_origin(Client& client, const Database& database, Error refusal);

}  // namespace pagestore
