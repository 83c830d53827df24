// The mark of a log that a follower of a live server has written, and no compute since. It is one
// of the log's ComputeFiles, so a branch does not inherit it. Its content is the writer epoch of
// the follower, or of the `wal append` that has continued it.
#pragma once

#include "client/database.h"

namespace pagestore {

constexpr std::string_view kFollowerMarkPath = "pagestore_followed";

// Returns false also if a later writer has appended: a compute of release 0.3.0 leaves the mark.
// active_writer_epoch is that of a WalPosition from before the caller has opened a writer.
[[nodiscard]] bool has_follower_mark(const ComputeFiles& files, uint64_t active_writer_epoch);

// Returns kFenced unless writer_epoch is the last.
Task<Status> save_follower_mark(Database& database, uint64_t writer_epoch);

// An empty file that marks a log whose timeline a server outside the cluster can continue. A
// follower's mark implies it.
constexpr std::string_view kSourceMarkPath = "pagestore_source";

[[nodiscard]] bool has_source_mark(const ComputeFiles& files);
// Returns kFenced unless writer_epoch is the last.
Task<Status> save_source_mark(Database& database, uint64_t writer_epoch);

}  // namespace pagestore
