// Copies relation forks from the store into a data directory.
#pragma once

#include "admin/snapshot/snapshot_reader.h"
#include "postgres/data_directory.h"

namespace pagestore {

struct ChecksumOptions {
  // Sets pd_checksum in consecutive pages.
  void set_checksums(const PageKey& first_key, MutableByteSpan pages) const;

  // A page with a lower pd_lsn is as in the base backup. It keeps its checksum, so that damage
  // which an import of version 0.1.0 accepted stays detectable.
  Lsn backup_lsn;
};

// Keeps only the init fork of each unlogged relation.
void remove_unlogged_content(std::vector<ForkListing>& forks);

// Creates the files of forks as holes.
Status create_forks(const postgres::DataDirectoryWriter& writer,
                    std::span<const ForkListing> forks);

// Writes forks, which are sorted. As at the end of recovery, an unlogged relation gets only its
// init fork, and a copy of that as its main fork. Computes pd_checksum if checksums is present.
// Does not sync.
Task<Status> export_forks(SnapshotReader& reader, const postgres::DataDirectoryWriter& writer,
                          std::vector<ForkListing> forks, std::optional<ChecksumOptions> checksums);

}  // namespace pagestore
