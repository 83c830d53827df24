// The release of archived entries, by the log's leader or, if that fails, by the controller.
#pragma once

#include "log/archive/archive.h"
#include "protocol/log_messages.h"

namespace pagestore {

// Commits a first index, unless the log has a higher one. Returns the log's first index.
using FirstIndexCommitter = absl::AnyInvocable<Task<Result<uint64_t>>(uint64_t)>;

struct ReleaseRange {
  uint64_t first_index = 0;  // Below the log's if an interrupted release has left its objects.
  uint64_t end_index = 0;    // The log's first index after the release.
};

// Returns the entries whose objects request allows to remove now, in a log that starts at
// first_index.
Task<Result<ReleaseRange>> find_release_range(Archive& archive, ReleaseLogRequest request,
                                              uint64_t first_index);

// Returns the lowest index from which objects, in the order of a listing, have every entry below
// end_index.
[[nodiscard]] uint64_t find_archived_start(std::span<const Archive::ObjectRange> objects,
                                           uint64_t end_index);

// Removes the whole objects that request allows, after committing the new first index, and those
// below the present first_index. The objects below swept_index are gone; 0 lists everything, which
// also finds what a crash left behind. Returns the swept_index for the next call.
Task<Result<uint64_t>> release_archive(Archive& archive, ReleaseLogRequest request,
                                       uint64_t first_index, uint64_t swept_index,
                                       FirstIndexCommitter commit_first_index);

}  // namespace pagestore
