#include "compute/startup/slot_owner.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "postgres/redo/resource_manager.h"
#include "wal_server/log_reader.h"

namespace pagestore::compute {
namespace {

Task<Result<LogEntry>> read_entry_at(Database& database, Lsn lsn) {
  CO_ASSIGN_OR_RETURN(const uint64_t index, co_await wal_server::find_log_index(database, lsn));
  CO_ASSIGN_OR_RETURN(auto entries, co_await database.await_log(index, 1));
  if (!entries.empty()) co_return std::move(entries.front());
  co_return make_error(ErrorCode::kUnavailable, "the log has not committed index={}", index);
}

uint64_t get_writer_epoch(const LogEntry& entry) {
  const auto* append = std::get_if<AppendEntry>(&entry.body);
  return append != nullptr ? append->writer_epoch : 0;
}

// Returns the first entry with WAL after min_lsn that has the writer epoch of entry.
Task<Result<LogEntry>> find_first_append(Database& database, Lsn min_lsn, LogEntry entry) {
  while (min_lsn < entry.start_cursor.end_lsn) {
    const Lsn lsn = min_lsn + (entry.start_cursor.end_lsn - min_lsn) / 2;
    CO_ASSIGN_OR_RETURN(LogEntry earlier, co_await read_entry_at(database, lsn));
    if (get_writer_epoch(earlier) == get_writer_epoch(entry)) {
      entry = std::move(earlier);
    } else {
      min_lsn = earlier.position.lsn;
    }
  }
  co_return entry;
}

bool starts_with_no_operation(const LogEntry& entry) {
  const WalChunk* chunk = entry.find_content<WalChunk>();
  if (chunk == nullptr) return false;
  postgres::WalDecoder decoder(postgres::WalDecoder::CrcCheck::kSkip);
  decoder.start_chunk(entry.start_cursor, chunk->bytes);
  const auto decoded = decoder.read_record();
  return decoded && *decoded != nullptr &&
         (*decoded)->record.resource_manager == postgres::kXlogId &&
         (*decoded)->record.info == kXlogNoOperation;
}

}  // namespace

std::optional<SlotOwner> SlotOwner::find_in_files(const FileList& files) {
  const auto file = std::ranges::find(files, kSlotOwnerPath, &ComputeFiles::File::path);
  if (file == files.end()) return std::nullopt;
  const std::pair<std::string, std::string> fields = absl::StrSplit(file->content, ' ');
  SlotOwner owner;
  if (!absl::SimpleAtoi(fields.first, &owner.writer_epoch) ||
      !absl::SimpleAtoi(fields.second, &owner.start_lsn.value)) {
    return SlotOwner{.start_lsn = kMaxLsn};  // Matches no log.
  }
  return owner;
}

std::string SlotOwner::format_text() const {
  return fmt::format("{} {}", writer_epoch, start_lsn.value);
}

Task<Result<bool>> has_wal_of_other_server(Database& database, const FileList& files,
                                           postgres::WalCursor log_end) {
  const Lsn restart_lsn = find_restart_lsn(files);
  if (restart_lsn >= log_end.end_lsn) co_return false;
  const std::optional<SlotOwner> owner = SlotOwner::find_in_files(files);
  if (!owner) {
    // A promotion starts a timeline, and a compute of release 0.3.0 with slots does not.
    CO_ASSIGN_OR_RETURN(const LogEntry entry, co_await read_entry_at(database, restart_lsn));
    co_return entry.start_cursor.timeline != log_end.timeline;
  }
  if (owner->start_lsn > log_end.end_lsn) co_return true;
  // A compute of release 0.3.0 leaves the owner unchanged until it saves a file.
  const Lsn min_lsn = std::max(owner->start_lsn, restart_lsn);
  for (Lsn end_lsn = log_end.end_lsn; end_lsn > min_lsn;) {
    CO_ASSIGN_OR_RETURN(LogEntry entry, co_await read_entry_at(database, end_lsn - 1));
    if (get_writer_epoch(entry) == owner->writer_epoch) break;
    CO_ASSIGN_OR_RETURN(entry, co_await find_first_append(database, min_lsn, std::move(entry)));
    if (!starts_with_no_operation(entry)) co_return true;
    end_lsn = entry.start_cursor.end_lsn;
  }
  co_return false;
}

}  // namespace pagestore::compute
