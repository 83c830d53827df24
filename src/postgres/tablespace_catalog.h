// Reads the catalog pg_tablespace of a base backup. In a backup with a tablespace_map, such as one
// in tar format, PostgreSQL omits in-place tablespaces, and only that catalog shows them.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/lsn.h"
#include "base/page_key.h"
#include "base/result.h"

namespace pagestore::postgres {

constexpr uint32_t kFirstUserOid = 16384;
constexpr DirectoryId kTablespaceCatalogDirectory{.tablespace_oid = 1664};  // global

struct TablespaceRow {
  std::string name;
  Lsn page_lsn;
  bool has_uncommitted_drop = false;  // DROP TABLESPACE removes the directory before its commit.
};
using TablespaceRows = std::map<uint32_t, TablespaceRow>;  // By OID.

// Returns nullopt if the relation map in directory does not name the catalog.
[[nodiscard]] std::optional<ForkId> find_tablespace_catalog(const std::filesystem::path& directory);
// The same for the content of that map.
[[nodiscard]] std::optional<ForkId> find_mapped_tablespace_catalog(ByteSpan relation_map);

// Returns the rows of users' tablespaces in page of the catalog that are committed according to
// pg_xact of directory.
[[nodiscard]] TablespaceRows read_tablespace_rows(const std::filesystem::path& directory,
                                                  Page page);
// The same for another copy of pg_xact.
using CommitPredicate = std::function<bool(uint32_t transaction_id)>;
[[nodiscard]] TablespaceRows parse_tablespace_rows(Page page, const CommitPredicate& is_committed);

[[nodiscard]] Failure make_missing_tablespace_error(uint32_t oid, std::string_view name);

}  // namespace pagestore::postgres
