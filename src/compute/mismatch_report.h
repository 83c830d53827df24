// Gives the store the written pages that its replay has not reproduced.
#pragma once

#include "client/writer.h"
#include "compute/cache/page_cache.h"
#include "compute/compute.h"
#include "compute/files/file_tree.h"

namespace pagestore::compute {

// Quarantines the page's versions since start_lsn, at which the server has started.
Task<Status> report_mismatch(const ComputeContext& context, Lsn start_lsn, Mismatch mismatch);

// Call it after the server has exited. Appends an image of each written page of a main fork that
// the store refuses, or that has an unexplained residual and still differs. The image replaces the
// page, and the store's verification quarantines the versions that it contradicts. Has no effect
// unless the log ends with a shutdown checkpoint: only then is each written page whole, and the
// newest version.
Task<Status> append_mismatched_pages(const ComputeContext& context, PageCache& page_cache,
                                     const FileTree& tree, Writer& writer);

}  // namespace pagestore::compute
