#pragma once

#include "node/cluster_layout.h"

namespace pagestore {

// Starts those of the named nodes that are not running, and returns when all of them are ready and
// the active controller, if there is one, sees the servers among them as up. With
// requires_controller there must be one. Saves layout, whose ports change where they are taken.
// After a failure, the processes that this call started are stopped again.
Status start_nodes(ClusterLayout& layout, const std::vector<std::string>& node_names,
                   bool requires_controller);

}  // namespace pagestore
