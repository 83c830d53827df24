#include "compute/log_reader.h"

#include "postgres/abridged_chunk.h"

namespace pagestore::compute {
namespace {

constexpr size_t kRequestBytes = kMiB;

Task<Result<std::vector<LogEntry>>> read_entries(Database& database, uint64_t first_index,
                                                 size_t max_bytes) {
  CO_ASSIGN_OR_RETURN(auto entries, co_await database.read_log(first_index, max_bytes));
  if (!entries.empty()) co_return entries;
  co_return make_error(ErrorCode::kUnavailable, "the log has not committed index={}", first_index);
}

}  // namespace

Task<Result<uint64_t>> LogReader::find_index(Lsn lsn) {
  if (!entries_.empty() && entries_.back().position.lsn == lsn)
    co_return entries_.back().position.index + 1;
  CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database_.get_log_status());
  uint64_t low_index = std::max<uint64_t>(status.first_index, 1);
  for (uint64_t high_index = status.commit_position.index; low_index < high_index;) {
    const uint64_t index = low_index + (high_index - low_index) / 2;
    CO_ASSIGN_OR_RETURN(const auto entries, co_await read_entries(database_, index, 1));
    if (entries.front().position.lsn > lsn) {
      high_index = index;
    } else {
      low_index = index + 1;
    }
  }
  co_return low_index;
}

Task<Result<Buffer>> LogReader::read_wal(Lsn lsn, size_t byte_count) {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  Bytes bytes;
  while (bytes.size() < byte_count) {
    const Lsn next_lsn = lsn + bytes.size();
    const auto entry = std::ranges::upper_bound(
        entries_, next_lsn, {}, [](const LogEntry& other) { return other.position.lsn; });
    if (entry == entries_.end() || entry->start_cursor.end_lsn > next_lsn) {
      CO_ASSIGN_OR_RETURN(const uint64_t index, co_await find_index(next_lsn));
      CO_ASSIGN_OR_RETURN(entries_, co_await read_entries(database_, index, kRequestBytes));
      if (entries_.front().start_cursor.end_lsn <= next_lsn) continue;
      co_return make_error(ErrorCode::kLsnTooOld, "the log has released lsn={}", next_lsn);
    }
    const WalChunk* chunk = entry->find_content<WalChunk>();
    if (chunk == nullptr || postgres::find_abridged_header(chunk->bytes)) {
      co_return make_error(ErrorCode::kNotFound, "the log has no raw WAL at lsn={}", next_lsn);
    }
    const size_t size = std::min(entry->position.lsn - next_lsn, byte_count - bytes.size());
    const ByteSpan stored =
        ByteSpan(chunk->bytes).subspan(std::min(next_lsn - chunk->start_lsn, chunk->bytes.size()));
    uint8_t* const output = bytes.extend(size);
    std::fill(std::copy_n(stored.begin(), std::min(stored.size(), size), output), output + size, 0);
  }
  co_return Buffer(std::move(bytes));
}

}  // namespace pagestore::compute
