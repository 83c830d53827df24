// Reads the catalogs pg_tablespace and pg_database. In a backup with a tablespace_map, such as one
// in tar format, PostgreSQL omits in-place tablespaces, and only these catalogs show that.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/page_key.h"
#include "base/result.h"
#include "postgres/redo/heap_format.h"

namespace pagestore::postgres {

constexpr uint32_t kFirstUserOid = 16384;
constexpr DirectoryId kSharedCatalogDirectory{.tablespace_oid = 1664};  // global
constexpr uint32_t kTablespaceCatalogOid = 1213;
constexpr uint32_t kDatabaseCatalogOid = 1262;
constexpr uint32_t kDatabaseOidIndexOid = 2672;

struct CatalogRow {
  std::string name;
  bool has_uncommitted_drop = false;  // DROP removes the directory before its commit.
  std::string other_columns;          // The bytes after the name.
};
using CatalogRows = std::map<uint32_t, CatalogRow>;  // By OID.

// Returns the relation numbers in the content of any pg_filenode.map, by the catalogs' OIDs.
[[nodiscard]] std::map<uint32_t, uint32_t> parse_relation_map(ByteSpan relation_map);
// Returns nullopt if relation_map, the content of global/pg_filenode.map, does not name the
// catalog.
[[nodiscard]] std::optional<ForkId> find_shared_catalog(ByteSpan relation_map,
                                                        uint32_t catalog_oid);
// The same for pg_tablespace of the data directory.
[[nodiscard]] std::optional<ForkId> find_tablespace_catalog(const std::filesystem::path& directory);

struct CatalogTuple {
  heap::TupleHeader header{};
  ByteSpan data;  // Borrows from the page.
};

// Returns every version of every row in a page of any catalog.
[[nodiscard]] std::vector<CatalogTuple> list_catalog_tuples(Page& page);

// Returns true if a page of a catalog's B-tree has an entry for a line pointer that catalog_pages
// lack, which shows that the catalog has lost rows.
[[nodiscard]] bool has_dangling_entry(Page index_page, std::span<Page> catalog_pages);

using CommitPredicate = std::function<bool(uint32_t transaction_id)>;
[[nodiscard]] bool has_committed_insertion(const CommitPredicate& is_committed,
                                           const heap::TupleHeader& header);
[[nodiscard]] bool is_row_visible(const CommitPredicate& is_committed,
                                  const heap::TupleHeader& header);

// Returns the committed rows in page of either catalog.
[[nodiscard]] CatalogRows parse_catalog_rows(Page page, const CommitPredicate& is_committed);
// Returns the rows of users' tablespaces that are committed according to pg_xact of directory.
[[nodiscard]] CatalogRows read_tablespace_rows(const std::filesystem::path& directory, Page page);

// Returns true if DROP DATABASE has started for this row of pg_database.
[[nodiscard]] bool is_invalid_database(const CatalogRow& row);

[[nodiscard]] std::string describe_missing_tablespace(uint32_t oid, std::string_view name);
[[nodiscard]] std::string describe_missing_database(uint32_t oid, std::string_view name);

}  // namespace pagestore::postgres
