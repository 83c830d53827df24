#include "compute/slot_owner.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "wal_server/log_reader.h"

namespace pagestore::compute {
namespace {

Task<Result<LogEntry>> read_entry_at(Database& database, Lsn lsn) {
  CO_ASSIGN_OR_RETURN(const uint64_t index, co_await wal_server::find_log_index(database, lsn));
  CO_ASSIGN_OR_RETURN(auto entries, co_await database.await_log(index, 1));
  if (!entries.empty()) co_return std::move(entries.front());
  co_return make_error(ErrorCode::kUnavailable, "the log has not committed index={}", index);
}

}  // namespace

std::optional<SlotOwner> SlotOwner::find_in_files(const FileList& files) {
  const auto file = std::ranges::find(files, kSlotOwnerPath, &ComputeFiles::File::path);
  if (file == files.end()) return std::nullopt;
  const std::pair<std::string, std::string> fields = absl::StrSplit(file->content, ' ');
  SlotOwner owner;
  if (!absl::SimpleAtoi(fields.first, &owner.writer_epoch) ||
      !absl::SimpleAtoi(fields.second, &owner.start_lsn.value)) {
    return SlotOwner{};  // Matches no log.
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
  if (owner->start_lsn == log_end.end_lsn) co_return false;
  CO_ASSIGN_OR_RETURN(const LogEntry entry, co_await read_entry_at(database, log_end.end_lsn - 1));
  const auto* append = std::get_if<AppendEntry>(&entry.body);
  co_return append == nullptr || append->writer_epoch != owner->writer_epoch;
}

}  // namespace pagestore::compute
