// The timeline on which the computes of a copy, or of a database with a source, write.
#pragma once

#include "protocol/route.h"

namespace pagestore {

// Returns current_timeline if that is a result for the same
// database, and otherwise a higher one. Two databases of a cluster get the same result only if
// their IDs differ by a multiple of 1,048,573.
Result<uint32_t> select_own_timeline(std::string_view cluster_uuid, DatabaseId database_id,
                                     uint32_t current_timeline);

// Returns true for each result of select_own_timeline. No server uses the timeline before it.
[[nodiscard]] bool follows_unused_timeline(uint32_t timeline);

// Returns true if a compute of that database has started timeline.
[[nodiscard]] bool is_own_timeline(std::string_view cluster_uuid, DatabaseId database_id,
                                   uint32_t timeline);

}  // namespace pagestore
