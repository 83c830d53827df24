// The latest timestamp of a status page never decreases, and any LSN can be read, so the status
// pages are the time index. See journal/restore.md.
#include "admin/snapshot/restore_time.h"

#include "admin/snapshot/snapshot_reader.h"
#include "postgres/state/restored_directory.h"
#include "postgres/state/state_pages.h"

namespace pagestore {
namespace {

using postgres::Timestamp;

// The status pages that have, at one LSN, a record with a timestamp above the target.
struct LaterPages {
  std::vector<PageKey> keys;
  Lsn lowest_start_lsn = kMaxLsn;  // Of one such record for each page.
  Timestamp lowest_record_time;    // Of the record at lowest_start_lsn.
  Timestamp latest_time;           // Of all pages that were read.
};

Task<Result<LaterPages>> find_later_pages(AdminSession& session, Database& database, Lsn lsn,
                                          std::span<const PageKey> keys, Timestamp time) {
  constexpr size_t kKeysPerStep = 8 * kMaxPagesPerRead;
  SnapshotReader reader(session, database, lsn, SnapshotReader::Lease::kHeldByCaller);
  LaterPages later;
  while (!keys.empty()) {
    const auto step_keys = keys.first(std::min(keys.size(), kKeysPerStep));
    CO_ASSIGN_OR_RETURN(const std::vector<PageData> pages, co_await reader.get_pages(step_keys));
    for (size_t index = 0; index < pages.size(); ++index) {
      const postgres::LatestEnd end = postgres::get_latest_end(pages[index].bytes);
      later.latest_time = std::max(later.latest_time, Timestamp{end.timestamp});
      if (Timestamp{end.timestamp} <= time) continue;
      later.keys.push_back(step_keys[index]);
      if (end.start_lsn >= later.lowest_start_lsn) continue;
      later.lowest_start_lsn = end.start_lsn;
      later.lowest_record_time = {end.timestamp};
    }
    keys = keys.subspan(step_keys.size());
  }
  co_return later;
}

// Status pages, modulo their number.
struct StatusPageRange {
  static constexpr uint64_t kPageCount = (uint64_t{1} << 32) / postgres::kTransactionsPerStatusPage;

  [[nodiscard]] bool contains(BlockNumber block) const {
    return (block - first_block) % kPageCount < block_count;
  }

  uint64_t first_block = 0;
  uint64_t block_count = kPageCount;
};

// Returns the pages that records can have changed: those from the base backup's oldest ID on.
StatusPageRange find_used_pages(const postgres::ControlState& state) {
  const auto backup = parse_backup_control_file(state);
  if (state.format_version != postgres::ControlState::kFormatVersion || !backup) return {};
  const uint64_t backup_id = backup->checkpoint.next_transaction_id;
  // The predecessor can have committed last, if a VACUUM during the backup has frozen it.
  const uint32_t first_id = backup->checkpoint.oldest_transaction.id - 1;
  const uint64_t id_count = static_cast<uint32_t>(backup_id - first_id) +
                            (std::max(get_unused_transaction_id(state), backup_id) - backup_id);
  return {first_id / postgres::kTransactionsPerStatusPage,
          id_count / postgres::kTransactionsPerStatusPage + 2};
}

Task<Result<std::vector<PageKey>>> list_status_keys(Database& database, Lsn lsn) {
  PageKey key = postgres::make_state_key(postgres::StateKind::kTransactionStatus, 0);
  CO_ASSIGN_OR_RETURN(const ForkSize size, co_await database.get_size(key.get_fork_id(), lsn));
  CO_ASSIGN_OR_RETURN(const PageData control_page,
                      co_await database.get_page(postgres::kControlKey, lsn));
  const StatusPageRange used_pages =
      find_used_pages(load<postgres::ControlState>(control_page.bytes.data()));
  std::vector<PageKey> keys;
  for (; key.block < size.block_count; ++key.block) {
    if (used_pages.contains(key.block)) keys.push_back(key);
  }
  co_return keys;
}

// Makes later describe the first record above time. No such record ends at or below low_lsn, and
// one starts at later.lowest_start_lsn.
Task<Status> narrow_to_first_record(AdminSession& session, Database& database, Timestamp time,
                                    Lsn low_lsn, LaterPages& later) {
  while (low_lsn < later.lowest_start_lsn) {
    const Lsn middle_lsn = low_lsn + (later.lowest_start_lsn - low_lsn + 1) / 2;
    CO_ASSIGN_OR_RETURN(LaterPages found,
                        co_await find_later_pages(session, database, middle_lsn, later.keys, time));
    if (found.keys.empty()) {
      low_lsn = middle_lsn;
    } else {
      later = std::move(found);
    }
  }
  co_return {};
}

}  // namespace

Task<Result<Lsn>> find_lsn_of_time(AdminSession& session, Database& database, Timestamp time,
                                   Lsn first_lsn, Lsn last_lsn) {
  CO_ASSIGN_OR_RETURN(const std::vector<PageKey> keys,
                      co_await list_status_keys(database, last_lsn));
  CO_ASSIGN_OR_RETURN(LaterPages later,
                      co_await find_later_pages(session, database, last_lsn, keys, time));
  if (later.keys.empty()) {
    co_return make_error(
        ErrorCode::kInvalidArgument,
        "the log has no commit after time='{}', so it may be incomplete up to that time; {}. Use "
        "--lsn {} to restore the whole log",
        time,
        later.latest_time == Timestamp{} ? "it has no commit at all"
                                         : fmt::format("the latest is at '{}'", later.latest_time),
        last_lsn);
  }
  CO_ASSIGN_OR_RETURN(const LaterPages too_old,
                      co_await find_later_pages(session, database, first_lsn, later.keys, time));
  if (!too_old.keys.empty()) {
    co_return make_error(ErrorCode::kLsnTooOld,
                         "time='{}' precedes the oldest restorable lsn={}, which includes a commit "
                         "at '{}'",
                         time, first_lsn, too_old.latest_time);
  }
  CO_RETURN_IF_ERROR(co_await narrow_to_first_record(session, database, time, first_lsn, later));
  co_return std::max(later.lowest_start_lsn, first_lsn);
}

Task<Result<std::optional<Timestamp>>> find_first_time(AdminSession& session, Database& database,
                                                       Lsn first_lsn, Lsn last_lsn) {
  CO_ASSIGN_OR_RETURN(const auto keys, co_await list_status_keys(database, last_lsn));
  CO_ASSIGN_OR_RETURN(LaterPages later,
                      co_await find_later_pages(session, database, last_lsn, keys, {}));
  if (later.keys.empty()) co_return std::nullopt;
  CO_RETURN_IF_ERROR(co_await narrow_to_first_record(session, database, {}, first_lsn, later));
  co_return later.lowest_record_time;
}

Task<Result<Timestamp>> find_latest_time(AdminSession& session, Database& database, Lsn lsn) {
  constexpr Timestamp kMaxTime{std::numeric_limits<int64_t>::max()};
  CO_ASSIGN_OR_RETURN(const std::vector<PageKey> keys, co_await list_status_keys(database, lsn));
  CO_ASSIGN_OR_RETURN(const LaterPages pages,
                      co_await find_later_pages(session, database, lsn, keys, kMaxTime));
  co_return pages.latest_time;
}

Task<Result<Timestamp>> find_latest_recent_time(SnapshotReader& reader,
                                                uint64_t end_transaction_id) {
  constexpr uint64_t kRecentPageCount = 16;
  const uint64_t end_block = (end_transaction_id - 1) / postgres::kTransactionsPerStatusPage + 1;
  std::vector<PageKey> keys;
  for (uint64_t block = end_block - std::min(end_block, kRecentPageCount); block < end_block;
       ++block) {
    keys.push_back(postgres::make_state_key(postgres::StateKind::kTransactionStatus,
                                            block % StatusPageRange::kPageCount));
  }
  CO_ASSIGN_OR_RETURN(const std::vector<PageData> pages, co_await reader.get_pages(keys));
  Timestamp latest_time;
  for (const PageData& page : pages)
    latest_time = std::max(latest_time, Timestamp{postgres::get_latest_end(page.bytes).timestamp});
  co_return latest_time;
}

}  // namespace pagestore
