// Keeps a writer that selects its database by name from appending the WAL that a branch has undone.
#pragma once

#include "client/client.h"

namespace pagestore {

enum class GuardedBranches : uint8_t { kNone, kWithReusedName, kAll };

// Returns the error for a source that continues the timeline of cursor, or nullopt if the log is
// not that of such a branch at its branch point. Only such a log needs a controller.
Task<Result<std::optional<Error>>> read_branch_refusal(Client& client, const Database& database,
                                                       postgres::WalCursor cursor,
                                                       GuardedBranches branches);

}  // namespace pagestore
