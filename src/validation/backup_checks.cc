#include "validation/backup_checks.h"

#include "postgres/state/backup_slru_check.h"
#include "postgres/state/restored_directory.h"
#include "postgres/state/slru_segments.h"
#include "postgres/state/tablespace_check.h"

namespace pagestore {
namespace {

using postgres::CatalogRows;
using postgres::StateKind;

constexpr uint32_t kDefaultTablespaceOid = 1663;

class BackupChecker {
 public:
  BackupChecker(Database& database, Lsn lsn) : database_(database), lsn_(lsn) {}

  Task<Result<BackupDefect>> find_slru_defect(Buffer control_page);
  Task<Result<BackupDefect>> find_tablespace_defect();

 private:
  Task<Result<BackupDefect>> find_database_defect(CatalogRows tablespaces);
  Task<Result<uint32_t>> read_oldest_member_offset(postgres::ControlState state);
  // Returns nullopt if relation is absent.
  Task<Result<std::optional<Buffer>>> read_state_file(RelationId relation);
  Task<Result<CatalogRows>> read_catalog(uint32_t catalog_oid);
  Task<Result<CatalogRows>> read_committed_rows(Buffer catalog_page);

  Database& database_;
  const Lsn lsn_;
  std::map<PageKey, Buffer> status_pages_;
};

Task<Result<std::optional<Buffer>>> BackupChecker::read_state_file(RelationId relation) {
  Bytes pages;
  for (PageKey key{relation};
       pages.empty() || load<uint64_t>(pages.data()) > pages.size() - sizeof(uint64_t);
       ++key.block) {
    CO_ASSIGN_OR_RETURN(const PageData page, co_await database_.get_page(key, lsn_));
    if (!page.is_present) break;
    pages.append(page.bytes);
  }
  if (pages.empty()) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(Buffer content, postgres::decode_state_file(std::move(pages)));
  co_return content;
}

// Repeats the scan of catalog_page until every status page that the scan needs has been read.
Task<Result<CatalogRows>> BackupChecker::read_committed_rows(Buffer catalog_page) {
  std::optional<PageKey> unread_key;
  const auto is_committed = [&](uint32_t transaction_id) {
    const PageKey key = make_state_key(StateKind::kTransactionStatus,
                                       transaction_id / postgres::kTransactionsPerStatusPage);
    const auto entry = status_pages_.find(key);
    if (entry == status_pages_.end()) {
      unread_key = key;
      return false;
    }
    const uint32_t slot = transaction_id % postgres::kTransactionsPerStatusPage;
    return static_cast<postgres::TransactionStatus>(entry->second.data()[slot / 4] >> slot % 4 * 2 &
                                                    3) == postgres::TransactionStatus::kCommitted;
  };
  while (true) {
    unread_key.reset();
    auto rows = postgres::parse_catalog_rows(load<Page>(catalog_page.data()), is_committed);
    if (!unread_key) co_return rows;
    CO_ASSIGN_OR_RETURN(const PageData page, co_await database_.get_page(*unread_key, lsn_));
    status_pages_[*unread_key] = page.bytes;
  }
}

Task<Result<CatalogRows>> BackupChecker::read_catalog(uint32_t catalog_oid) {
  CO_ASSIGN_OR_RETURN(
      const auto relation_map,
      co_await read_state_file(postgres::make_relation_map_id(postgres::kSharedCatalogDirectory)));
  const auto fork_id = postgres::find_shared_catalog(relation_map.value_or(Buffer()), catalog_oid);
  CatalogRows rows;
  if (!fork_id) co_return rows;
  for (PageKey key = make_page_key(*fork_id, 0);; ++key.block) {
    CO_ASSIGN_OR_RETURN(const PageData page, co_await database_.get_page(key, lsn_));
    if (!page.is_present) co_return rows;
    CO_ASSIGN_OR_RETURN(CatalogRows page_rows, co_await read_committed_rows(page.bytes));
    rows.merge(page_rows);
  }
}

Task<Result<BackupDefect>> BackupChecker::find_tablespace_defect() {
  CO_ASSIGN_OR_RETURN(const auto content,
                      co_await read_state_file(postgres::kTablespaceCheckKey.relation));
  if (!content) co_return std::nullopt;  // The import has requested no check.
  CO_ASSIGN_OR_RETURN(const auto check, decode_versioned<postgres::TablespaceCheck>(
                                            postgres::kTablespaceCheckFormat, *content));
  for (const auto& [oid, name] : check.missing_tablespaces) {
    CO_ASSIGN_OR_RETURN(const auto marker,
                        co_await read_state_file(make_state_relation(StateKind::kTablespace, oid)));
    if (marker && !marker->empty()) co_return postgres::describe_missing_tablespace(oid, name);
  }
  // The import can miss a row, for example in a catalog that was rewritten during the backup.
  CO_ASSIGN_OR_RETURN(CatalogRows rows, co_await read_catalog(postgres::kTablespaceCatalogOid));
  for (const auto& [oid, row] : rows) {
    if (oid < postgres::kFirstUserOid || row.has_uncommitted_drop) continue;
    const ForkId fork_id{make_state_relation(StateKind::kTablespace, oid)};
    CO_ASSIGN_OR_RETURN(const ForkSize size, co_await database_.get_size(fork_id, lsn_));
    if (!size.exists) co_return postgres::describe_missing_tablespace(oid, row.name);
  }
  co_return co_await find_database_defect(std::move(rows));
}

// The WAL can have copied a database out of a missing tablespace, and then have dropped that.
Task<Result<BackupDefect>> BackupChecker::find_database_defect(CatalogRows tablespaces) {
  tablespaces.try_emplace(kDefaultTablespaceOid);
  CO_ASSIGN_OR_RETURN(const CatalogRows rows, co_await read_catalog(postgres::kDatabaseCatalogOid));
  for (const auto& [oid, row] : rows) {
    if (row.has_uncommitted_drop || postgres::is_invalid_database(row)) continue;
    std::vector<ForkId> map_ids;
    for (const auto& [tablespace_oid, tablespace] : tablespaces) {
      map_ids.push_back({postgres::make_relation_map_id({tablespace_oid, oid})});
    }
    CO_ASSIGN_OR_RETURN(const auto sizes, co_await database_.get_sizes(std::move(map_ids), lsn_));
    if (std::ranges::none_of(sizes, &ForkSize::exists)) {
      co_return postgres::describe_missing_database(oid, row.name);
    }
  }
  co_return std::nullopt;
}

Task<Result<uint32_t>> BackupChecker::read_oldest_member_offset(postgres::ControlState state) {
  for (const postgres::SlruSegment& segment : list_offset_segments(state)) {
    CO_ASSIGN_OR_RETURN(const auto pages, co_await database_.get_pages(segment.list_keys(), lsn_));
    Bytes bytes;
    for (const PageData& page : pages) bytes.append(page.bytes);
    Bytes content = segment.make_content(bytes);
    clear_stale_offsets(state, segment, content);
    if (const auto offset = find_oldest_offset(state, segment, content)) co_return *offset;
  }
  co_return state.checkpoint.next_member_offset;
}

Task<Result<BackupDefect>> BackupChecker::find_slru_defect(Buffer control_page) {
  if (!postgres::has_stored_slru_check(control_page)) co_return std::nullopt;
  const postgres::ControlState state = postgres::decode_control_state(control_page);
  CO_ASSIGN_OR_RETURN(const auto backup, parse_backup_control_file(state));
  CO_ASSIGN_OR_RETURN(const uint32_t member_offset, co_await read_oldest_member_offset(state));
  const Status status = postgres::run_stored_slru_check(
      control_page, member_offset, backup.parameters.tracks_commit_timestamps != 0);
  co_return status ? BackupDefect() : status.error().message;
}

}  // namespace

Task<Result<BackupDefect>> find_backup_defect(Database& database, Lsn lsn, Buffer control_page) {
  BackupChecker checker(database, lsn);
  CO_ASSIGN_OR_RETURN(BackupDefect defect,
                      co_await checker.find_slru_defect(std::move(control_page)));
  if (defect) co_return defect;
  co_return co_await checker.find_tablespace_defect();
}

}  // namespace pagestore
