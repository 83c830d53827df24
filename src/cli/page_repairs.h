// Finds the pages that must be replaced before a primary starts. See postgres/page-repairs.md.
#pragma once

#include <set>

#include "cli/class_catalogs.h"
#include "cli/restore_content.h"
#include "postgres/page_repair.h"

namespace pagestore {

enum class RepairScope : uint8_t {
  kDataDirectory,
  kLog,  // Also the repairs that only standbys of the log need.
};

// Uses content.state_forks. After any prefix of the result is applied, another call completes it.
// A page or size that fails with kCorruption is skipped with a warning, and added to
// unchecked_keys. If that is null, the call fails instead, unless content.relation_forks lacks its
// fork. catalogs receives the rows that have been read.
Task<Result<std::vector<postgres::PageRepair>>> read_page_repairs(SnapshotReader& reader,
                                                                  const RestoreContent& content,
                                                                  RepairScope scope,
                                                                  std::set<PageKey>* unchecked_keys,
                                                                  ClassCatalogs& catalogs);

// Overwrites the pages in forks that have been written. Does not sync.
Status write_page_repairs(const postgres::DataDirectoryWriter& writer,
                          std::span<const postgres::PageRepair> repairs,
                          const RestoreContent& content);

}  // namespace pagestore
