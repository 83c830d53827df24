#pragma once

#include "controller/term_context.h"

namespace pagestore {

// Asks the primary of each shard whose manifest is damaged or missing to replace it, and waits
// briefly for that. A primary that has the manifest in memory would not notice before its scrub.
Task<Status> repair_manifests(const TermContext& context, DatabaseId database_id);

}  // namespace pagestore
