// Finds the pages that must be replaced before a primary starts. See postgres/page-repairs.md.
#pragma once

#include "cli/restore_content.h"
#include "postgres/page_repair.h"

namespace pagestore {

enum class RepairScope : uint8_t {
  kDataDirectory,
  kLog,  // Also the repairs that only standbys of the log need.
};

// Uses content.state_forks. After any prefix of the result is applied, another call completes it.
// A page that fails with kCorruption is skipped with a warning, since no server can read it either.
Task<Result<std::vector<postgres::PageRepair>>> read_page_repairs(SnapshotReader& reader,
                                                                  const RestoreContent& content,
                                                                  RepairScope scope);

// Overwrites the pages in forks that have been written. Does not sync.
Status write_page_repairs(const postgres::DataDirectoryWriter& writer,
                          std::span<const postgres::PageRepair> repairs, bool has_checksums);

}  // namespace pagestore
