#include "cli/tablespace_check.h"

#include "base/log.h"
#include "client/missing_tablespaces.h"
#include "postgres/state/slru_segments.h"

namespace pagestore {
namespace {

using postgres::DeferredTablespaceCheck;
using postgres::StateKind;

constexpr Duration kCheckAfterAppendTimeout = 5s;

Task<Result<PageData>> read_snapshot_page(SnapshotReader* reader, PageKey key) {
  CO_ASSIGN_OR_RETURN(auto pages, co_await reader->get_pages({&key, 1}));
  co_return std::move(pages.front());
}

// Omits the tablespaces that the WAL has created or dropped. Returns nullopt if the import has
// stored no check.
Task<Result<std::optional<DeferredTablespaceCheck>>> read_deferred_check(
    StatePageReader read_page) {
  CO_ASSIGN_OR_RETURN(auto check, co_await read_tablespace_check(read_page));
  if (!check) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(check, co_await select_missing_tablespaces(read_page, *check));
  co_return check;
}

// Repeats the scan of catalog_page until every status page that the scan needs has been read.
Task<Result<postgres::TablespaceRows>> read_committed_rows(SnapshotReader& reader,
                                                           Buffer catalog_page) {
  std::map<PageKey, Buffer> status_pages;
  std::optional<PageKey> unread_key;
  const auto is_committed = [&](uint32_t transaction_id) {
    const PageKey key = make_state_key(StateKind::kTransactionStatus,
                                       transaction_id / postgres::kTransactionsPerStatusPage);
    const auto entry = status_pages.find(key);
    if (entry == status_pages.end()) {
      unread_key = key;
      return false;
    }
    const uint32_t slot = transaction_id % postgres::kTransactionsPerStatusPage;
    return static_cast<postgres::TransactionStatus>(entry->second.data()[slot / 4] >> slot % 4 * 2 &
                                                    3) == postgres::TransactionStatus::kCommitted;
  };
  while (true) {
    unread_key.reset();
    auto rows = postgres::parse_tablespace_rows(load<Page>(catalog_page.data()), is_committed);
    if (!unread_key) co_return rows;
    CO_ASSIGN_OR_RETURN(const PageData page, co_await read_snapshot_page(&reader, *unread_key));
    status_pages[*unread_key] = page.bytes;
  }
}

// The import can miss a row, for example in a catalog that was rewritten during the backup.
Task<Status> check_catalog(SnapshotReader& reader, std::span<const ForkListing> state_forks) {
  CO_ASSIGN_OR_RETURN(const Buffer relation_map,
                      co_await read_state_file(
                          std::bind_front(read_snapshot_page, &reader),
                          postgres::make_relation_map_id(postgres::kTablespaceCatalogDirectory)));
  const std::optional<ForkId> catalog_id = postgres::find_mapped_tablespace_catalog(relation_map);
  if (!catalog_id) co_return {};
  for (PageKey key = make_page_key(*catalog_id, 0);; ++key.block) {
    CO_ASSIGN_OR_RETURN(const PageData page, co_await read_snapshot_page(&reader, key));
    if (!page.is_present) break;
    CO_ASSIGN_OR_RETURN(const auto rows, co_await read_committed_rows(reader, page.bytes));
    for (const auto& [oid, row] : rows) {
      const ForkId fork_id{make_state_relation(StateKind::kTablespace, oid)};
      if (!row.has_uncommitted_drop &&
          std::ranges::count(state_forks, fork_id, &ForkListing::fork_id) == 0) {
        co_return postgres::make_missing_tablespace_error(oid, row.name);
      }
    }
  }
  co_return {};
}

}  // namespace

Task<Status> check_restored_tablespaces(SnapshotReader& reader,
                                        std::span<const ForkListing> state_forks) {
  CO_ASSIGN_OR_RETURN(const auto check,
                      co_await read_deferred_check(std::bind_front(read_snapshot_page, &reader)));
  if (!check) co_return {};
  CO_RETURN_IF_ERROR(check_none_is_missing(*check));
  co_return co_await check_catalog(reader, state_forks);
}

Task<Status> check_reported_tablespaces(SnapshotReader& reader) {
  CO_ASSIGN_OR_RETURN(const auto check,
                      co_await read_deferred_check(std::bind_front(read_snapshot_page, &reader)));
  co_return check ? check_none_is_missing(*check) : Status();
}

Task<Status> check_exported_tablespaces(SnapshotReader& reader) {
  CO_ASSIGN_OR_RETURN(const auto check,
                      co_await read_deferred_check(std::bind_front(read_snapshot_page, &reader)));
  if (!check) co_return {};
  CO_RETURN_IF_ERROR(check_none_is_missing(*check));
  CO_ASSIGN_OR_RETURN(const auto forks,
                      co_await reader.list_forks(postgres::ForkScope::kRelationsAndState));
  co_return co_await check_catalog(reader, forks);
}

Task<Status> check_tablespaces_after_append(Runtime& runtime, Database& database) {
  const Result<WalPosition> position = co_await database.get_wal_position();
  if (!position || position->backup_end_lsn == Lsn{}) co_return {};
  const TimePoint deadline = runtime.get_time() + kCheckAfterAppendTimeout;
  const auto check = co_await read_deferred_check(
      [&](PageKey key) { return database.get_page(key, position->cursor.end_lsn, {}, deadline); });
  if (!check && is_transient(check.error().code)) {
    log_info("tablespace_check_skipped", {{"error", check.error()}});
  }
  co_return check && check->has_value() ? check_none_is_missing(**check) : Status();
}

}  // namespace pagestore
