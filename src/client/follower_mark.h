// The mark of a log that a follower of a live server has written, and no compute since. It is one
// of the log's ComputeFiles, so a branch does not inherit it.
#pragma once

#include "client/database.h"

namespace pagestore {

[[nodiscard]] bool has_follower_mark(const ComputeFiles& files);

// Adds or removes the mark, and returns the files. Returns kFenced unless writer_epoch is the last.
Task<Result<ComputeFiles>> set_follower_mark(Database& database, uint64_t writer_epoch,
                                             ComputeFiles files, bool is_marked);

}  // namespace pagestore
