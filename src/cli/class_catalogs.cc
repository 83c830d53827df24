#include "cli/class_catalogs.h"

#include "base/log.h"
#include "cli/restore_state.h"
#include "postgres/shared_catalog.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

using compute::AbortedRelation;
using postgres::ClassRow;

constexpr size_t kConcurrentSizeReadCount = 16;

std::vector<const ClassRow*> list_rows_of_sole_catalogs(const ClassCatalogs& catalogs) {
  std::map<uint32_t, size_t> catalog_counts;
  for (const auto& [directory, catalog] : catalogs) ++catalog_counts[directory.database_oid];
  std::vector<const ClassRow*> rows;
  for (const auto& [directory, catalog] : catalogs) {
    if (catalog_counts[directory.database_oid] > 1) continue;
    for (const ClassRow& row : catalog.rows) {
      // The rows of shared catalogs do not name their directory.
      const uint32_t tablespace_oid = row.fork_id.relation.directory.tablespace_oid;
      if (tablespace_oid != postgres::kSharedCatalogDirectory.tablespace_oid) rows.push_back(&row);
    }
  }
  return rows;
}

Task<Status> clear_row_unless_matching(SnapshotReader& reader, const ClassRow*& row,
                                       bool should_exist) {
  CO_ASSIGN_OR_RETURN(const ForkSize size, co_await reader.get_size(row->fork_id));
  if (size.exists != should_exist) row = nullptr;
  co_return {};
}

// Keeps the rows whose fork exists, or those whose fork does not.
Task<Status> filter_by_existence(SnapshotReader& reader, std::vector<const ClassRow*>& rows,
                                 bool keeps_existing) {
  const auto check_row = [&](size_t index) {
    return clear_row_unless_matching(reader, rows[index], keeps_existing);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(reader.get_scheduler(), rows.size(),
                                               kConcurrentSizeReadCount, check_row));
  std::erase(rows, nullptr);
  co_return {};
}

template <typename T>
Result<std::vector<T>> ignore_corruption(Result<std::vector<T>> result) {
  if (result || result.error().code != ErrorCode::kCorruption) return result;
  log_warning("relations_not_checked", {{"error", result.error()}});
  return std::vector<T>();
}

Task<Result<std::vector<ForkId>>> find_missing_init_forks(SnapshotReader& reader,
                                                          const ClassCatalogs& catalogs) {
  std::vector<const ClassRow*> rows = list_rows_of_sole_catalogs(catalogs);
  std::erase_if(rows, [](const ClassRow* row) { return row->fork_id.fork != Fork::kInit; });
  CO_RETURN_IF_ERROR(co_await filter_by_existence(reader, rows, /*keeps_existing=*/false));
  std::set<uint32_t> ids;
  for (const ClassRow* row : rows) ids.insert({row->header.xmin, row->header.xmax});
  CO_ASSIGN_OR_RETURN(const auto committed_ids,
                      co_await read_committed_ids(reader, std::move(ids)));
  const postgres::CommitPredicate is_committed = [&](uint32_t id) {
    return committed_ids.contains(id);
  };
  std::vector<ForkId> fork_ids;
  for (const ClassRow* row : rows) {
    if (postgres::is_row_visible(is_committed, row->header)) fork_ids.push_back(row->fork_id);
  }
  co_return fork_ids;
}

Task<Result<std::vector<AbortedRelation>>> find_aborted_relations(
    SnapshotReader& reader, const RestoreContent& content, const ClassCatalogs& catalogs,
    std::span<const uint32_t> prepared_ids) {
  std::vector<const ClassRow*> rows = list_rows_of_sole_catalogs(catalogs);
  // An ID outside of pg_xact proves no abort.
  const auto has_status = [&](uint32_t id) {
    const uint32_t oldest_id = content.state.checkpoint.oldest_transaction.id;
    return id - oldest_id <
           static_cast<uint32_t>(get_unused_transaction_id(content.state)) - oldest_id;
  };
  std::set<uint32_t> ids;
  const postgres::CommitPredicate collect_id = [&](uint32_t id) {
    if (has_status(id)) ids.insert(id);
    return true;
  };
  for (const ClassRow* row : rows)
    std::ignore = postgres::has_committed_insertion(collect_id, row->header);
  std::set<uint32_t> unknown_ids;
  CO_ASSIGN_OR_RETURN(auto live_ids,
                      co_await read_committed_ids(reader, std::move(ids), &unknown_ids));
  live_ids.merge(unknown_ids);
  live_ids.insert(prepared_ids.begin(), prepared_ids.end());
  const postgres::CommitPredicate is_live = [&](uint32_t id) {
    return !has_status(id) || live_ids.contains(id);
  };

  // The rewrite of a mapped catalog takes effect with its relation map, before its commit.
  std::set<RelationId> excluded_relations;
  for (const auto& [directory, catalog] : catalogs)
    excluded_relations.insert(catalog.mapped_relations.begin(), catalog.mapped_relations.end());
  for (const ClassRow* row : rows) {
    if (row->header.xmin == 0 || postgres::has_committed_insertion(is_live, row->header))
      excluded_relations.insert(row->fork_id.relation);
  }
  std::vector<const ClassRow*> aborted_rows;
  for (const ClassRow* row : rows) {
    if (excluded_relations.insert(row->fork_id.relation).second) aborted_rows.push_back(row);
  }
  CO_RETURN_IF_ERROR(co_await filter_by_existence(reader, aborted_rows, /*keeps_existing=*/true));
  std::vector<AbortedRelation> relations;
  for (const ClassRow* row : aborted_rows) {
    log_info("aborted_relation_dropped",
             {{"fork", row->fork_id}, {"transaction_id", row->header.xmin}});
    relations.push_back({row->header.xmin, row->fork_id.relation});
  }
  co_return relations;
}

}  // namespace

Task<Result<std::vector<ForkId>>> read_missing_init_forks(SnapshotReader& reader,
                                                          const ClassCatalogs& catalogs) {
  co_return ignore_corruption(co_await find_missing_init_forks(reader, catalogs));
}

Task<Result<std::vector<AbortedRelation>>> read_aborted_relations(
    SnapshotReader& reader, const RestoreContent& content, const ClassCatalogs& catalogs,
    std::span<const uint32_t> prepared_ids) {
  co_return ignore_corruption(
      co_await find_aborted_relations(reader, content, catalogs, prepared_ids));
}

Task<Status> add_missing_init_forks(SnapshotReader& reader, const ClassCatalogs& catalogs,
                                    RestoreContent& content) {
  CO_ASSIGN_OR_RETURN(const auto fork_ids, co_await read_missing_init_forks(reader, catalogs));
  for (const ForkId& fork_id : fork_ids) content.relation_forks.push_back({fork_id, 0});
  std::ranges::sort(content.relation_forks, {}, &ForkListing::fork_id);
  co_return {};
}

}  // namespace pagestore
