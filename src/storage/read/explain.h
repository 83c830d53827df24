#pragma once

#include "storage/read/version_reader.h"

namespace pagestore::storage {

// Returns the barrier or base and the deltas that make up key at lsn, oldest first.
Task<Result<std::vector<VersionDescription>>> describe_versions(VersionReader& reader,
                                                                const LayerSet& layers, PageKey key,
                                                                Lsn lsn);

}  // namespace pagestore::storage
