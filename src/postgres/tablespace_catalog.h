// Reads the catalog pg_tablespace of a base backup. In a backup with a tablespace_map, such as one
// in tar format, PostgreSQL omits in-place tablespaces, and only that catalog shows them.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/lsn.h"
#include "base/page_key.h"

namespace pagestore::postgres {

struct MissingTablespace {
  std::string name;
  Lsn page_lsn;  // Of the catalog page with its row.
};
using MissingTablespaces = std::map<uint32_t, MissingTablespace>;  // By OID.

// Returns nullopt if the relation map in directory does not name the catalog.
[[nodiscard]] std::optional<ForkId> find_tablespace_catalog(const std::filesystem::path& directory);

// Returns the tablespaces that have a committed row in page of the catalog, but no entry in
// pg_tblspc of directory.
[[nodiscard]] MissingTablespaces find_missing_tablespaces(const std::filesystem::path& directory,
                                                          Page page);

}  // namespace pagestore::postgres
