// Tells the standbys, through the log's leader, which pages the writer has in its cache.
#pragma once

#include "client/database.h"
#include "compute/files/file_tree.h"

namespace pagestore::compute {

// Lists the whole cache once, in parts. tree outlives the call.
Task<> share_cached_pages(Scheduler& scheduler, Database& database, const FileTree& tree,
                          uint64_t first_list_id);

}  // namespace pagestore::compute
