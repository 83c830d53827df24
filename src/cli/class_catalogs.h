// Compares the store's relations with pg_class, for the statements that have not ended normally.
#pragma once

#include <map>

#include "cli/restore_content.h"
#include "compute/skipped_transactions.h"
#include "postgres/database_catalog.h"

namespace pagestore {

struct ClassCatalog {
  std::vector<postgres::ClassRow> rows;  // Every version.
  std::vector<RelationId> mapped_relations;
};

// By the directory of the relation map. An interrupted move leaves a database with two.
using ClassCatalogs = std::map<DirectoryId, ClassCatalog>;

// Both omit a database with several catalogs, and return nothing if a page or size that they need
// is corrupt.

// Returns the init forks that visible rows name and the store lacks. PostgreSQL logs the first fork
// of an unlogged index at the end of its build, which a concurrent build may never reach.
Task<Result<std::vector<ForkId>>> read_missing_init_forks(SnapshotReader& reader,
                                                          const ClassCatalogs& catalogs);

// Returns the existing relations that some rows name, if none of those has been inserted by a
// committed or prepared transaction. No page of catalogs may have been skipped.
Task<Result<std::vector<compute::AbortedRelation>>> read_aborted_relations(
    SnapshotReader& reader, const RestoreContent& content, const ClassCatalogs& catalogs,
    std::span<const uint32_t> prepared_ids);

// Adds the result of read_missing_init_forks to content.relation_forks, without pages.
Task<Status> add_missing_init_forks(SnapshotReader& reader, const ClassCatalogs& catalogs,
                                    RestoreContent& content);

}  // namespace pagestore
