// The release of archived entries, by the log's leader or, if that fails, by the controller.
#pragma once

#include "log/archive.h"
#include "protocol/log_messages.h"

namespace pagestore {

// Commits a first index, unless the log has a higher one. Returns the log's first index.
using FirstIndexCommitter = absl::AnyInvocable<Task<Result<uint64_t>>(uint64_t)>;

// Returns the first index after the release that request allows now, in a log that starts at
// first_index.
Task<Result<uint64_t>> find_release_end(Archive& archive, ReleaseLogRequest request,
                                        uint64_t first_index);

// Removes the whole objects that request allows, after committing the new first index, and those
// below the present first_index. The objects below swept_index are gone; 0 lists everything, which
// also finds what a crash left behind. Returns the swept_index for the next call.
Task<Result<uint64_t>> release_archive(Archive& archive, ReleaseLogRequest request,
                                       uint64_t first_index, uint64_t swept_index,
                                       FirstIndexCommitter commit_first_index);

}  // namespace pagestore
