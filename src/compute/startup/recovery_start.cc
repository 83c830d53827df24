#include "compute/startup/recovery_start.h"

#include "postgres/abridged_chunk.h"
#include "postgres/redo/resource_manager.h"
#include "wal_server/log_reader.h"

namespace pagestore::compute {
namespace {

using namespace postgres;

constexpr uint8_t kTablespaceCreate = 0x00;
constexpr uint8_t kStandbyRunningTransactions = 0x10;

// The start of the record.
struct RunningTransactions {
  std::array<uint32_t, 2> counts{};
  uint8_t has_overflowed = 0;  // The record omits subtransactions.
  uint32_t next_id = 0;
  uint32_t oldest_id = 0;
};

struct TablespaceCreation {
  Lsn end_lsn;
  size_t location_size = 0;  // The location ends the record, and includes its terminator.
};

// The members with an LSN as their key have that of the record's start.
struct Search {
  Status examine_entry(const LogEntry& entry) {
    const WalChunk* chunk = entry.find_content<WalChunk>();
    if (chunk == nullptr) return {};
    first_lsn = std::min(first_lsn, chunk->start_lsn);
    if (find_abridged_header(chunk->bytes) && !RawWalReader::open_chunk(chunk->bytes)) {
      abridged_end_lsn = std::max(abridged_end_lsn, entry.position.lsn);
      return {};
    }
    for (decoder.start_chunk(entry.start_cursor, chunk->bytes);;) {
      ASSIGN_OR_RETURN(const DecodedRecord* decoded, decoder.read_record());
      if (decoded == nullptr) return {};
      examine_record(decoded->record);
    }
  }

  void examine_record(const WalRecord& record) {
    const ByteSpan data = record.main_data;
    const bool is_online = record.info == kXlogOnlineCheckpoint;
    if (record.resource_manager == kXlogId &&
        (is_online || record.info == kXlogShutdownCheckpoint) &&
        data.size() == sizeof(Checkpoint)) {
      const auto checkpoint = load<Checkpoint>(data.data());
      starts[record.start_lsn] = {checkpoint, record.start_lsn,
                                  is_online ? checkpoint.redo_lsn : record.end_lsn, log_end};
      if (!is_online) transaction_lists[record.start_lsn] = {};
    } else if (record.resource_manager == kStandbyId &&
               record.info == kStandbyRunningTransactions &&
               data.size() >= sizeof(RunningTransactions)) {
      transaction_lists[record.start_lsn] = load<RunningTransactions>(data.data());
    } else if (record.resource_manager == kRelMapId && data.size() >= 2 * sizeof(uint32_t)) {
      const auto [database_oid, tablespace_oid] = load<std::array<uint32_t, 2>>(data.data());
      if (database_oid != 0) mapped_directories[record.start_lsn] = {tablespace_oid, database_oid};
    } else if (record.resource_manager == kTablespaceId && record.info == kTablespaceCreate &&
               data.size() > sizeof(uint32_t) + 1) {
      linked_tablespaces[record.start_lsn] = {record.end_lsn, data.size() - sizeof(uint32_t)};
    }
  }

  // A standby accepts connections after a complete list of the running transactions, or after the
  // end of all that an incomplete one can have omitted.
  [[nodiscard]] bool can_open_from(Lsn redo_lsn) const {
    const auto first = transaction_lists.lower_bound(redo_lsn);
    return first == transaction_lists.end() ||
           std::any_of(first, transaction_lists.end(), [&first](const auto& entry) {
             return entry.second.has_overflowed == 0 ||
                    static_cast<int32_t>(entry.second.oldest_id - first->second.next_id) >= 0;
           });
  }

  // Returns null if the examined WAL has no checkpoint before end_lsn.
  [[nodiscard]] const RecoveryStart* find_last_start(Lsn end_lsn) const {
    const auto next = starts.lower_bound(end_lsn);
    return next == starts.begin() ? nullptr : &std::prev(next)->second;
  }

  WalCursor log_end;
  Lsn first_lsn = log_end.end_lsn;   // Of the examined WAL.
  uint64_t range_size = 256 * kKiB;  // Of the next step.
  Lsn abridged_end_lsn;
  std::map<Lsn, RecoveryStart> starts;
  std::map<Lsn, RunningTransactions> transaction_lists;
  std::map<Lsn, DirectoryId> mapped_directories;
  std::map<Lsn, TablespaceCreation> linked_tablespaces;
  WalDecoder decoder{WalDecoder::CrcCheck::kSkip};
};

Task<Status> examine_range(Database& database, Search& search, Lsn first_lsn, Lsn end_lsn) {
  CO_ASSIGN_OR_RETURN(uint64_t index, co_await wal_server::find_log_index(database, first_lsn));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await database.await_log(index, 4 * kMiB));
    for (const LogEntry& entry : entries) {
      if (entry.position.lsn <= end_lsn) CO_RETURN_IF_ERROR(search.examine_entry(entry));
      if (entry.position.lsn >= end_lsn) co_return {};
    }
    index += entries.size();
  }
}

// Examines the log back to the redo LSN of the last checkpoint before max_lsn.
Task<Result<RecoveryStart>> find_checkpoint(Database& database, Search& search, Lsn max_lsn) {
  const auto get_redo_lsn = [&search, max_lsn] {
    const RecoveryStart* start = search.find_last_start(max_lsn);
    return start != nullptr ? start->checkpoint.redo_lsn : Lsn{};
  };
  while (search.first_lsn > std::max(get_redo_lsn(), search.abridged_end_lsn)) {
    const Lsn end_lsn = search.first_lsn;
    CO_RETURN_IF_ERROR(co_await examine_range(
        database, search, end_lsn - std::min(search.range_size, end_lsn.value), end_lsn));
    search.range_size = std::min(2 * search.range_size, 64 * kMiB);
    if (search.first_lsn == end_lsn) {
      co_return make_error(ErrorCode::kLsnTooOld, "no checkpoint follows the log's first_lsn={}",
                           end_lsn);
    }
  }
  if (search.abridged_end_lsn > get_redo_lsn()) {
    co_return make_error(
        ErrorCode::kLsnTooOld,
        "no checkpoint follows the large record without raw WAL that ends at lsn={}",
        search.abridged_end_lsn);
  }
  const RecoveryStart* start = search.find_last_start(max_lsn);
  if (start == nullptr || start->checkpoint.timeline != search.log_end.timeline) {
    co_return make_error(ErrorCode::kLsnTooOld, "timeline={} has no checkpoint",
                         search.log_end.timeline);
  }
  co_return *start;
}

// wal has the record at start_lsn, with its page headers.
void empty_location(ByteSpan wal, Lsn start_lsn, size_t location_size, RecoveryStart& start) {
  std::vector<Lsn> lsns;
  Bytes record;
  for (Lsn lsn = start_lsn; lsn < start_lsn + wal.size(); lsn = lsn + 1) {
    if (lsn.value % kWalPageSize <
        get_wal_page_header_size(lsn - lsn.value % kWalPageSize, start.log_end.segment_size)) {
      continue;
    }
    lsns.push_back(lsn);
    record.push_back(wal[lsn - start_lsn]);
  }
  const size_t record_size = load<RecordHeader>(record.data()).total_size;
  CHECK(record_size <= record.size() && location_size < record_size, "lsn={}", start_lsn);
  record.resize(record_size);
  record[record_size - location_size] = 0;
  store(&record[offsetof(RecordHeader, crc)], compute_record_crc(record));
  for (size_t index = 0; index < record_size; ++index) {
    if (record[index] != wal[lsns[index] - start_lsn]) start.patches[lsns[index]] = record[index];
  }
}

}  // namespace

Task<Result<RecoveryStart>> find_recovery_start(Scheduler& scheduler, Database& database,
                                                WalCursor log_end) {
  Search search{log_end};
  CO_ASSIGN_OR_RETURN(RecoveryStart start, co_await find_checkpoint(database, search, kMaxLsn));
  while (!search.can_open_from(start.checkpoint.redo_lsn)) {
    auto earlier = co_await find_checkpoint(database, search, start.checkpoint_lsn);
    if (!earlier) co_return explain_earlier_checkpoint(earlier.error());
    start = std::move(*earlier);
    start.is_last_checkpoint = false;
  }
  for (const auto& [lsn, directory] : search.mapped_directories) {
    if (lsn >= start.checkpoint.redo_lsn) start.mapped_directories.insert(directory);
  }
  wal_server::LogReader reader(scheduler, database);
  for (const auto& [lsn, creation] : search.linked_tablespaces) {
    if (lsn < start.checkpoint.redo_lsn) continue;
    CO_ASSIGN_OR_RETURN(const Buffer wal, co_await reader.read_wal(lsn, creation.end_lsn - lsn));
    empty_location(wal, lsn, creation.location_size, start);
  }
  co_return start;
}

Failure explain_earlier_checkpoint(const Error& error) {
  return make_error(error.code,
                    "a transaction with over 64 subtransactions has been open since the last "
                    "checkpoint, and no earlier one is usable until it has ended ({})",
                    error.message);
}

}  // namespace pagestore::compute
