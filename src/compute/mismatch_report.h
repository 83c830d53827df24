// Gives the store the written pages that its replay has not reproduced.
#pragma once

#include "client/writer.h"
#include "compute/cache/cache_context.h"
#include "compute/compute.h"
#include "compute/files/file_tree.h"

namespace pagestore::compute {

// Call it after the server has exited. Appends an image of each page of a main fork that has an
// unexplained residual and still differs. The image replaces the page, and the store's verification
// quarantines the versions that it contradicts. Has no effect unless the log ends with a shutdown
// checkpoint: only then is each written page whole, and the newest version.
Task<Status> append_mismatched_pages(const ComputeContext& context, const CacheContext& cache,
                                     const FileTree& tree, Writer& writer);

}  // namespace pagestore::compute
