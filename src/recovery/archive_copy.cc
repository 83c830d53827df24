#include "recovery/archive_copy.h"

#include <ranges>

#include "integrity/finding_log.h"
#include "log/leader/append_preparation.h"
#include "log/leader/append_validation.h"
#include "postgres/transaction_record.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_test_support.h"
#include "runtime/synchronization.h"

namespace pagestore::recovery {
namespace {

constexpr size_t kBatchBytes = 8 * kMiB;
constexpr size_t kMaxSearchedObjectCount = 16;

// Returns the payload of source as the entry after tail, and advances tail. Returns an empty buffer
// for an entry that concerns only the former log. The stored cursor has precedence over that of
// tail, because it has the decisions of the release that accepted the previous entry.
Result<Buffer> convert_entry(const LogEntry& source, LogTail& tail) {
  const auto* const append = std::get_if<AppendEntry>(&source.body);
  tail.cursor = source.start_cursor;
  if (append == nullptr && !source.has_finding()) return Buffer();
  LogEntry entry{.start_cursor = tail.cursor, .body = source.body};
  if (append != nullptr) {
    const Result<LogTail> next_tail = apply_committed_append(tail, append->content);
    if (!next_tail) {
      return make_error(ErrorCode::kCorruption,
                        "the archived entry at index={} cannot be decoded: {}",
                        source.position.index, next_tail.error());
    }
    tail = *next_tail;
  }
  ++tail.position.index;
  entry.position = tail.position;
  if (source.has_finding()) {
    entry.body =
        FindingEntry{std::exchange(*tail.last_finding, entry.position), source.get_finding()};
  }
  return encode_entry(entry, /*compresses=*/false).payload;
}

// Removes and returns the first elements, at most half as many as a finding can have.
template <typename T>
std::vector<T> take_failures(std::vector<T>& failures) {
  const auto end =
      std::ranges::next(failures.begin(), LogFinding::kMaxFailureCount / 2, failures.end());
  std::vector<T> taken(failures.begin(), end);
  failures.erase(failures.begin(), end);
  return taken;
}

Status update_commit_time(const LogEntry& entry, std::optional<postgres::Timestamp>& time) {
  const auto* const chunk = entry.find_content<WalChunk>();
  if (chunk == nullptr) return {};
  postgres::WalDecoder decoder(postgres::WalDecoder::CrcCheck::kSkip);
  decoder.skip_large_state_effects();
  decoder.start_chunk(entry.start_cursor, chunk->bytes);
  while (true) {
    ASSIGN_OR_RETURN(const postgres::DecodedRecord* const decoded, decoder.read_record());
    if (decoded == nullptr) return {};
    const postgres::WalRecord& record = decoded->record;
    postgres::TransactionEnd end;
    if (record.resource_manager == postgres::kTransactionId &&
        postgres::is_transaction_end(record.info) && postgres::parse_transaction_end(record, end) &&
        end.is_commit) {
      time = postgres::Timestamp{end.timestamp};
    }
  }
}

}  // namespace

Task<Result<ShardMap>> ArchiveCopier::read_initial_map() {
  for (uint64_t index = 1;; ++index) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await read_entries(index, 1));
    const LogEntry& entry = *entries.front();
    if (entry.position.lsn != Lsn{}) {
      co_return make_error(ErrorCode::kNotFound, "its log starts at lsn={}", entry.position.lsn);
    }
    if (const auto* const map_entry = std::get_if<MapEntry>(&entry.body)) co_return map_entry->map;
  }
}

Task<Result<bool>> ArchiveCopier::has_wal_after(Lsn lsn) {
  CO_RETURN_IF_ERROR(co_await list_source_objects());
  const auto range = std::ranges::find_if(
      ranges_, [lsn](const Archive::ObjectRange& object) { return object.last_lsn > lsn; });
  if (range == ranges_.end()) co_return false;
  for (uint64_t index = range->first_index;;) {
    const auto entries = co_await read_valid_entries(index, kBatchBytes);
    if (!entries && is_damage(entries.error())) co_return false;
    CO_RETURN_IF_ERROR(entries);
    for (const LogEntryPtr& entry : *entries) {
      if (entry->position.lsn > lsn) co_return entry->start_cursor.end_lsn <= lsn;
    }
    index += entries->size();
  }
}

Task<Status> ArchiveCopier::list_source_objects() {
  CO_ASSIGN_OR_RETURN(ranges_, co_await archive_.list_objects(source_id_, std::nullopt));
  CO_ASSIGN_OR_RETURN(epoch_starts_, co_await EpochStarts::load_starts(object_store_, source_id_));
  // After a revert of the log's disks, objects of the abandoned history can extend beyond those of
  // the present one. Only a read of an overlap shows that.
  for (uint64_t last_index = 0; const Archive::ObjectRange& range : ranges_) {
    if (range.first_index <= last_index) {
      const auto payloads =
          co_await archive_.read_payloads(source_id_, std::min(last_index, range.last_index), 1);
      if (!payloads && !is_damage(payloads.error())) co_return Failure(payloads.error());
    }
    last_index = std::max(last_index, range.last_index);
  }
  co_return {};
}

Lsn ArchiveCopier::find_last_lsn() const {
  Lsn lsn;
  for (const Archive::ObjectRange& range : ranges_) lsn = std::max(lsn, range.last_lsn);
  return lsn;
}

uint64_t ArchiveCopier::find_last_index(uint64_t max_index) const {
  uint64_t index = 0;
  for (const Archive::ObjectRange& range : ranges_) {
    if (range.first_index <= max_index) index = std::max(index, range.last_index);
  }
  return std::min(index, max_index);
}

Task<Result<std::vector<LogEntryPtr>>> ArchiveCopier::read_entries(uint64_t first_index,
                                                                   size_t max_bytes) {
  CO_ASSIGN_OR_RETURN(const auto payloads,
                      co_await archive_.read_payloads(source_id_, first_index, max_bytes));
  std::vector<LogEntryPtr> entries;
  for (const Buffer& payload : payloads) {
    CO_ASSIGN_OR_RETURN(entries.emplace_back(), decode_entry(payload));
  }
  co_return entries;
}

Task<Result<std::vector<LogEntryPtr>>> ArchiveCopier::read_valid_entries(uint64_t first_index,
                                                                         size_t max_bytes) {
  CO_ASSIGN_OR_RETURN(auto entries, co_await read_entries(first_index, max_bytes));
  CO_RETURN_IF_ERROR(epoch_starts_.check_position(entries.front()->position));
  const auto is_abandoned = [this](const LogEntryPtr& entry) {
    return !epoch_starts_.check_position(entry->position);
  };
  entries.erase(std::ranges::find_if(entries, is_abandoned), entries.end());
  co_return entries;
}

Task<Status> ArchiveCopier::check_history(std::vector<LogPosition> positions) {
  // The position at which a branch starts has no epoch.
  std::erase_if(positions, [&](const LogPosition& position) {
    return position.epoch == 0 || find_last_index(position.index) != position.index;
  });
  if (positions.empty()) co_return {};
  const LogPosition position = std::ranges::max(positions, {}, &LogPosition::index);
  const auto entries = co_await read_entries(position.index, 1);
  if (!entries && is_damage(entries.error())) co_return {};
  CO_RETURN_IF_ERROR(entries);
  if (entries->front()->position.epoch == position.epoch) co_return {};
  co_return make_error(ErrorCode::kCorruption,
                       "its archive and its backup have different histories: the positions {} and "
                       "{}; the log's disks were reverted without the object store",
                       entries->front()->position, position);
}

Task<Result<ArchiveStart>> ArchiveCopier::find_start(uint64_t max_index) {
  for (uint64_t index = find_last_index(max_index + 1); index != 0;
       index = find_last_index(index - 1)) {
    const auto entries = co_await read_valid_entries(index, 1);
    if (!entries && is_damage(entries.error())) continue;
    CO_RETURN_IF_ERROR(entries);
    const LogEntry& entry = *entries->front();
    LogTail tail{.cursor = entry.start_cursor};
    if (index <= max_index) CO_RETURN_IF_ERROR(convert_entry(entry, tail));
    co_return ArchiveStart{std::min(index, max_index), tail.cursor};
  }
  co_return make_error(ErrorCode::kNotFound, "databases/{}/log/ has no intact entry up to index={}",
                       source_id_, max_index + 1);
}

Task<Result<CopiedArchive>> ArchiveCopier::copy_entries(uint64_t start_index, DatabaseId target_id,
                                                        LogTail tail, ShardMap map) {
  ++tail.position.index;
  const LogEntry map_entry{tail.position, tail.cursor, MapEntry{std::move(map)}};
  std::vector<Buffer> payloads{encode_entry(map_entry, /*compresses=*/false).payload};
  const auto write_object = [&] {
    return archive_.write_object(target_id, tail.position, std::exchange(payloads, {}));
  };
  CopiedArchive copy{.last_source_index = start_index};
  for (const uint64_t end_index = find_last_index(UINT64_MAX);
       copy.last_source_index < end_index;) {
    const auto entries = co_await read_valid_entries(copy.last_source_index + 1, kBatchBytes);
    if (!entries && is_damage(entries.error())) {
      copy.gap_cause = entries.error().message;
      break;
    }
    CO_RETURN_IF_ERROR(entries);
    for (const LogEntryPtr& entry : *entries) {
      auto [payload, next_tail] = co_await run_offloaded(scheduler_, [entry, tail]() mutable {
        Result<Buffer> result = convert_entry(*entry, tail);
        return std::pair(std::move(result), tail);
      });
      CO_RETURN_IF_ERROR(payload);
      tail = next_tail;
      if (payload->empty()) continue;
      payloads.push_back(std::move(*payload));
      if (tail.position.index == archive_.get_directory_end(tail.position.index)) {
        CO_RETURN_IF_ERROR(co_await write_object());
      }
    }
    if (!payloads.empty()) CO_RETURN_IF_ERROR(co_await write_object());
    copy.last_source_index += entries->size();
  }
  if (!payloads.empty()) CO_RETURN_IF_ERROR(co_await write_object());
  copy.tail = tail;
  co_return copy;
}

Task<Status> ArchiveCopier::append_findings(DatabaseId target_id, storage::Quarantine failures,
                                            bool is_shared, LogTail& tail) {
  failures = storage::limit_quarantine(std::move(failures), tail.position.lsn);
  while (!failures.failed_keys.empty() || !failures.failed_ranges.empty()) {
    LogFinding finding{take_failures(failures.failed_keys), take_failures(failures.failed_ranges)};
    finding.is_shared = is_shared;
    CO_ASSIGN_OR_RETURN(
        Buffer payload,
        convert_entry({.start_cursor = tail.cursor, .body = FindingEntry{{}, std::move(finding)}},
                      tail));
    std::vector<Buffer> payloads{std::move(payload)};
    CO_RETURN_IF_ERROR(
        co_await archive_.write_object(target_id, tail.position, std::move(payloads)));
  }
  co_return {};
}

Task<Result<std::optional<postgres::Timestamp>>> ArchiveCopier::find_last_commit_time(
    uint64_t last_index) {
  std::optional<postgres::Timestamp> time;
  for (size_t object_count = 0; const Archive::ObjectRange& range : std::views::reverse(ranges_)) {
    if (range.first_index > last_index) continue;
    for (uint64_t index = range.first_index; index <= last_index;) {
      const auto entries = co_await read_entries(index, kBatchBytes);
      if (!entries && is_damage(entries.error())) co_return std::nullopt;
      CO_RETURN_IF_ERROR(entries);
      for (const LogEntryPtr& entry : *entries) {
        if (index++ <= last_index) CO_RETURN_IF_ERROR(update_commit_time(*entry, time));
      }
    }
    if (time || ++object_count == kMaxSearchedObjectCount) break;
    last_index = range.first_index - 1;
  }
  co_return time;
}

}  // namespace pagestore::recovery
