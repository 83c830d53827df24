#pragma once

#include "storage/read/version_reader.h"

namespace pagestore::storage {

// Returns the barrier or base and the deltas that make up key at lsn, oldest first. value_read
// reads that version. It is run only to find out whether a quarantine refuses it.
Task<Result<std::vector<VersionDescription>>> describe_versions(VersionReader& reader,
                                                                const LayerSet& layers, PageKey key,
                                                                Lsn lsn,
                                                                Task<Result<ValuePtr>> value_read);

}  // namespace pagestore::storage
