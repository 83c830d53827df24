// Copies relation forks from the store into a data directory.
#pragma once

#include "cli/snapshot_reader.h"
#include "postgres/data_directory.h"

namespace pagestore {

enum class PageChecksums : uint8_t { kAsStored, kComputed };

// Writes forks, which are sorted. As at the end of recovery, an unlogged relation gets only its
// init fork, and a copy of that as its main fork. Does not sync.
Task<Status> export_forks(SnapshotReader& reader, const postgres::DataDirectoryWriter& writer,
                          std::vector<ForkListing> forks, PageChecksums checksums);

}  // namespace pagestore
