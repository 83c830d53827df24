#include "cli/partial_tablespaces.h"

#include "base/quote.h"
#include "cli/orphaned_directories.h"
#include "cli/restore_state.h"
#include "postgres/shared_catalog.h"
#include "postgres/state/state_keys.h"

namespace pagestore {
namespace {

Task<Result<postgres::CatalogRows>> read_committed_tablespaces(SnapshotReader& reader) {
  CO_ASSIGN_OR_RETURN(auto pages,
                      co_await read_shared_relation(reader, postgres::kTablespaceCatalogOid));
  std::set<uint32_t> ids;
  const postgres::CommitPredicate collect_id = [&](uint32_t id) {
    ids.insert(id);
    return true;
  };
  for (const Page& page : pages) std::ignore = postgres::parse_catalog_rows(page, collect_id);
  CO_ASSIGN_OR_RETURN(const auto committed_ids,
                      co_await read_committed_ids(reader, std::move(ids)));
  const postgres::CommitPredicate is_committed = [&](uint32_t id) {
    return committed_ids.contains(id);
  };
  postgres::CatalogRows rows;
  for (const Page& page : pages) rows.merge(postgres::parse_catalog_rows(page, is_committed));
  co_return rows;
}

}  // namespace

Task<Status> check_no_partial_tablespace(SnapshotReader& reader, const RestoreContent& content,
                                         std::span<const ForkId> fork_ids) {
  std::set<RelationId> state_relations;
  for (const ForkListing& fork : content.state_forks) state_relations.insert(fork.fork_id.relation);
  std::optional<postgres::CatalogRows> rows;
  for (const ForkId& fork_id : fork_ids) {
    const uint32_t oid = fork_id.relation.directory.tablespace_oid;
    if (oid < postgres::kFirstUserOid ||
        state_relations.contains(make_state_relation(postgres::StateKind::kTablespace, oid))) {
      continue;
    }
    // A dropped tablespace can keep the forks that its server has removed without a record.
    if (!rows) {
      CO_ASSIGN_OR_RETURN(rows, co_await read_committed_tablespaces(reader));
    }
    const auto row = rows->find(oid);
    if (row == rows->end() || row->second.has_uncommitted_drop) continue;
    CO_ASSIGN_OR_RETURN(const ForkSize size, co_await reader.get_size(fork_id));
    if (!size.exists) continue;
    co_return make_error(
        ErrorCode::kInvalidArgument,
        "the base backup lacked pg_tblspc/{} of the tablespace {}, so fork={} has only the changes "
        "after that backup. Import the source again; `export` still writes the stored files",
        oid, quote_text(row->second.name), fork_id);
  }
  co_return {};
}

Task<Status> check_no_partial_tablespace(SnapshotReader& reader, const RestoreContent& content) {
  std::vector<ForkId> fork_ids;
  fork_ids.reserve(content.relation_forks.size());
  for (const ForkListing& fork : content.relation_forks) fork_ids.push_back(fork.fork_id);
  co_return co_await check_no_partial_tablespace(reader, content, fork_ids);
}

}  // namespace pagestore
