#include "cli/tablespace_check.h"

#include "base/log.h"
#include "postgres/state/tablespace_check.h"

namespace pagestore {
namespace {

using postgres::DeferredTablespaceCheck;
using postgres::StateKind;
using PageReader = std::function<Task<Result<PageData>>(PageKey)>;

constexpr Duration kCheckAfterAppendTimeout = 5s;

Task<Result<PageData>> read_snapshot_page(SnapshotReader* reader, PageKey key) {
  CO_ASSIGN_OR_RETURN(auto pages, co_await reader->get_pages({&key, 1}));
  co_return std::move(pages.front());
}

// The file of an absent relation is empty.
Task<Result<Buffer>> read_state_file(const PageReader& read_page, RelationId relation) {
  Bytes pages;
  for (PageKey key{relation};
       pages.empty() || load<uint64_t>(pages.data()) > pages.size() - sizeof(uint64_t);
       ++key.block) {
    CO_ASSIGN_OR_RETURN(const PageData page, co_await read_page(key));
    if (!page.is_present && !pages.empty()) break;
    pages.append(page.bytes);
  }
  co_return postgres::decode_state_file(std::move(pages));
}

// Omits the tablespaces that the WAL has created or dropped. Returns nullopt if the import has
// stored no check.
Task<Result<std::optional<DeferredTablespaceCheck>>> read_deferred_check(PageReader read_page) {
  CO_ASSIGN_OR_RETURN(const Buffer content,
                      co_await read_state_file(read_page, postgres::kTablespaceCheckKey.relation));
  if (content.empty()) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(auto check, decode_versioned<DeferredTablespaceCheck>(
                                      postgres::kTablespaceCheckFormat, content));
  for (const auto& tablespace : std::exchange(check.missing_tablespaces, {})) {
    const RelationId relation = make_state_relation(StateKind::kTablespace, tablespace.oid);
    CO_ASSIGN_OR_RETURN(const Buffer marker, co_await read_state_file(read_page, relation));
    if (!marker.empty()) check.missing_tablespaces.push_back(tablespace);
  }
  co_return check;
}

// The import can miss a row, for example in a catalog that was rewritten during the backup.
Task<Status> check_catalog(SnapshotReader& reader, std::span<const ForkListing> state_forks,
                           const std::filesystem::path& directory) {
  const std::optional<ForkId> catalog_id = co_await reader.run_blocking_work(
      [&] { return postgres::find_tablespace_catalog(directory); });
  if (!catalog_id) co_return {};
  for (PageKey key = make_page_key(*catalog_id, 0);; ++key.block) {
    CO_ASSIGN_OR_RETURN(const PageData page, co_await read_snapshot_page(&reader, key));
    if (!page.is_present) break;
    const postgres::TablespaceRows rows = co_await reader.run_blocking_work(
        [&] { return postgres::read_tablespace_rows(directory, load<Page>(page.bytes.data())); });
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

Status check_none_is_missing(const DeferredTablespaceCheck& check) {
  if (check.missing_tablespaces.empty()) return {};
  const auto& [oid, name] = check.missing_tablespaces.front();
  return postgres::make_missing_tablespace_error(oid, name);
}

}  // namespace

Task<Status> check_restored_tablespaces(SnapshotReader& reader,
                                        std::span<const ForkListing> state_forks,
                                        std::filesystem::path directory) {
  CO_ASSIGN_OR_RETURN(const auto check,
                      co_await read_deferred_check(std::bind_front(read_snapshot_page, &reader)));
  if (!check) co_return {};
  CO_RETURN_IF_ERROR(check_none_is_missing(*check));
  co_return co_await check_catalog(reader, state_forks, directory);
}

Task<Status> check_exported_tablespaces(SnapshotReader& reader) {
  CO_ASSIGN_OR_RETURN(const auto check,
                      co_await read_deferred_check(std::bind_front(read_snapshot_page, &reader)));
  co_return check ? check_none_is_missing(*check) : Status();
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
