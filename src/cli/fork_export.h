// Copies relation forks from the store into a data directory.
#pragma once

#include <set>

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

// Returns the unlogged relations that have a main fork among forks, which are sorted.
[[nodiscard]] std::set<RelationId> list_saved_relations(std::span<const ForkListing> forks);

// Keeps only the init fork of each unlogged relation that is not in saved_relations.
void remove_unlogged_content(std::vector<ForkListing>& forks,
                             const std::set<RelationId>& saved_relations);

// Creates the files of forks as holes.
Status create_forks(const postgres::DataDirectoryWriter& writer,
                    std::span<const ForkListing> forks);

// Writes forks, which are sorted. As at the end of recovery, an unlogged relation outside
// saved_relations gets only its init fork, and a copy of that as its main fork. Computes
// pd_checksum if checksums is present. Does not sync.
Task<Status> export_forks(SnapshotReader& reader, const postgres::DataDirectoryWriter& writer,
                          std::vector<ForkListing> forks, std::optional<ChecksumOptions> checksums,
                          const std::set<RelationId>& saved_relations);

}  // namespace pagestore
