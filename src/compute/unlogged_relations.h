// Gives the store the unlogged relations of a server that has shut down cleanly.
#pragma once

#include "client/writer.h"
#include "compute/files/mounted_directory.h"

namespace pagestore::compute {

// Returns the unlogged relations whose forks can differ from the store's.
Task<Result<std::vector<RelationId>>> list_unlogged_relations(MountedDirectory& directory);

// Appends the truncations and images that make the store's forks of relations equal those of
// directory. Takes and returns the end of the log.
Task<Result<postgres::WalCursor>> append_unlogged_relations(MountedDirectory& directory,
                                                            std::vector<RelationId> relations,
                                                            Writer& writer,
                                                            postgres::WalCursor log_end,
                                                            uint32_t cluster_version);

}  // namespace pagestore::compute
