#include "cli/orphaned_directories.h"

#include "base/log.h"
#include "postgres/shared_catalog.h"
#include "postgres/state/state_file.h"
#include "postgres/state/state_pages.h"

namespace pagestore {
namespace {

constexpr size_t kTablespaceOffset = 92;  // Of dattablespace.

struct DatabaseRow {
  postgres::heap::TupleHeader header{};
  uint32_t oid = 0;
  uint32_t tablespace_oid = 0;
};

// The default tablespaces, by the OID of the database.
using DatabaseTablespaces = std::map<uint32_t, std::set<uint32_t>>;

Task<Result<std::vector<PageData>>> read_present_pages(SnapshotReader& reader,
                                                       std::vector<PageKey> keys) {
  std::vector<PageData> pages;
  for (std::span<const PageKey> rest = keys; !rest.empty();) {
    const std::span<const PageKey> batch = rest.first(std::min(rest.size(), kMaxPagesPerRead));
    rest = rest.subspan(batch.size());
    CO_ASSIGN_OR_RETURN(auto batch_pages, co_await reader.get_pages(batch));
    std::ranges::move(batch_pages, std::back_inserter(pages));
  }
  if (std::ranges::all_of(pages, &PageData::is_present)) co_return pages;
  co_return make_error(ErrorCode::kCorruption, "key={} or a later one is absent", keys.front());
}

// Returns every version of each row.
Task<Result<std::vector<DatabaseRow>>> read_database_rows(SnapshotReader& reader) {
  CO_ASSIGN_OR_RETURN(auto pages,
                      co_await read_shared_relation(reader, postgres::kDatabaseCatalogOid));
  CO_ASSIGN_OR_RETURN(const auto index_pages,
                      co_await read_shared_relation(reader, postgres::kDatabaseOidIndexOid));
  for (const Page& index_page : index_pages) {
    if (postgres::has_dangling_entry(index_page, pages))
      co_return make_error(ErrorCode::kCorruption, "pg_database lacks a row that its index has");
  }
  std::vector<DatabaseRow> rows;
  for (Page& page : pages) {
    for (const auto& [header, data] : postgres::list_catalog_tuples(page)) {
      if (data.size() < kTablespaceOffset + sizeof(uint32_t)) continue;
      rows.push_back(
          {header, load<uint32_t>(data.data()), load<uint32_t>(&data[kTablespaceOffset])});
    }
  }
  co_return rows;
}

// Uses a superset of the visible rows.
Task<Result<DatabaseTablespaces>> read_database_tablespaces(SnapshotReader& reader) {
  CO_ASSIGN_OR_RETURN(const auto rows, co_await read_database_rows(reader));
  // The first pass collects the pages of pg_xact that the hint bits do not replace.
  std::map<PageKey, Buffer> status_pages;
  for (const DatabaseRow& row : rows) {
    std::ignore = postgres::is_row_visible(
        [&](uint32_t id) {
          status_pages.try_emplace(postgres::get_status_key(id));
          return true;
        },
        row.header);
  }
  for (auto& [key, page] : status_pages) {
    const std::vector keys{key};
    CO_ASSIGN_OR_RETURN(const auto pages, co_await read_present_pages(reader, keys));
    page = pages.front().bytes;
  }
  const auto is_committed = [&](uint32_t id) {
    return postgres::get_status(status_pages.at(postgres::get_status_key(id)), id) ==
           postgres::TransactionStatus::kCommitted;
  };
  DatabaseTablespaces tablespaces;
  for (const auto& [header, oid, tablespace_oid] : rows) {
    if ((header.infomask & postgres::heap::kXmaxIsMulti) != 0 ||
        postgres::is_row_visible(is_committed, header)) {
      tablespaces[oid].insert(tablespace_oid);
    }
  }
  co_return tablespaces;
}

// A move fails if its destination has a relation, but later statements can have added some.
std::set<DirectoryId> list_abandoned_copies(const DatabaseTablespaces& tablespaces,
                                            const ClassCatalogs& catalogs) {
  std::set<DirectoryId> directories;
  for (const auto& [directory, copied_catalog] : catalogs) {
    const auto database = tablespaces.find(directory.database_oid);
    if (database == tablespaces.end() || database->second.size() != 1 ||
        database->second.contains(directory.tablespace_oid))
      continue;
    const auto catalog = catalogs.find({*database->second.begin(), directory.database_oid});
    if (catalog == catalogs.end() || catalog->second.rows.empty()) continue;
    if (std::ranges::none_of(catalog->second.rows, [&](const postgres::ClassRow& row) {
          return row.fork_id.relation.directory == directory;
        })) {
      log_info("abandoned_database_copy_omitted",
               {{"oid", directory.database_oid}, {"tablespace_oid", directory.tablespace_oid}});
      directories.insert(directory);
    }
  }
  return directories;
}

}  // namespace

Task<Result<std::vector<Page>>> read_shared_relation(SnapshotReader& reader, uint32_t oid) {
  const std::vector<PageKey> map_keys{
      {postgres::make_relation_map_id(postgres::kSharedCatalogDirectory)}};
  CO_ASSIGN_OR_RETURN(const auto map_pages, co_await read_present_pages(reader, map_keys));
  CO_ASSIGN_OR_RETURN(const Buffer map, postgres::decode_state_file(map_pages.front().bytes));
  const auto fork_id = postgres::find_shared_catalog(map, oid);
  if (!fork_id) co_return make_error(ErrorCode::kCorruption, "the relation map lacks oid={}", oid);
  CO_ASSIGN_OR_RETURN(const ForkSize size, co_await reader.get_size(*fork_id));
  std::vector<PageKey> keys;
  while (keys.size() < size.block_count) keys.push_back(make_page_key(*fork_id, keys.size()));
  CO_ASSIGN_OR_RETURN(const auto stored_pages,
                      co_await read_present_pages(reader, std::move(keys)));
  std::vector<Page> pages;
  pages.reserve(stored_pages.size());
  for (const PageData& page : stored_pages) pages.push_back(load<Page>(page.bytes.data()));
  co_return pages;
}

Task<Result<OrphanedDirectories>> read_orphaned_directories(SnapshotReader& reader,
                                                            const RestoreContent& content,
                                                            const ClassCatalogs& catalogs) {
  OrphanedDirectories result;
  const Result<DatabaseTablespaces> live_databases = co_await read_database_tablespaces(reader);
  if (!live_databases && live_databases.error().code != ErrorCode::kCorruption)
    co_return Failure(live_databases.error());
  if (!live_databases) log_warning("databases_not_checked", {{"error", live_databases.error()}});
  if (!live_databases || live_databases->empty()) co_return result;
  result.abandoned_copies = list_abandoned_copies(*live_databases, catalogs);
  std::vector<DirectoryId>& directories = result.of_dropped_databases;
  std::set<uint32_t> orphaned_oids;
  for (const ForkListing& fork : content.state_forks) {
    const auto& [directory, relation_number] = fork.fork_id.relation;
    if (directory.tablespace_oid != 0 && directory.database_oid != 0 && relation_number == 0 &&
        !live_databases->contains(directory.database_oid)) {
      orphaned_oids.insert(directory.database_oid);
      directories.push_back(directory);
    }
  }
  if (orphaned_oids.empty()) co_return result;
  // The directories in other tablespaces are first, because a later start finds only these.
  CO_ASSIGN_OR_RETURN(const auto fork_ids,
                      co_await reader.list_fork_ids(postgres::ForkScope::kRelations));
  for (const ForkId& fork_id : fork_ids) {
    const DirectoryId& directory = fork_id.relation.directory;
    if (orphaned_oids.contains(directory.database_oid) &&
        std::ranges::count(directories, directory) == 0) {
      directories.insert(directories.begin(), directory);
    }
  }
  for (const uint32_t oid : orphaned_oids) log_info("orphaned_database_dropped", {{"oid", oid}});
  co_return result;
}

}  // namespace pagestore
