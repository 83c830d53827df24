#include "wal_server/log_reader.h"

#include "postgres/abridged_chunk.h"
#include "postgres/wal_writer.h"

namespace pagestore::wal_server {
namespace {

using postgres::kWalPageSize;

constexpr size_t kRequestBytes = kMiB;

// Appends byte_count bytes from offset of source, which zeros continue.
void append_padded(Bytes& output, ByteSpan source, size_t offset, size_t byte_count) {
  const ByteSpan rest = source.subspan(std::min(offset, source.size()));
  uint8_t* const start = output.extend(byte_count);
  std::fill(std::copy_n(rest.begin(), std::min(rest.size(), byte_count), start), output.end(), 0);
}

Result<uint32_t> find_end_timeline(const LogEntry& entry) {
  const WalChunk* chunk = entry.find_content<WalChunk>();
  if (chunk == nullptr || postgres::find_abridged_header(chunk->bytes))
    return entry.start_cursor.timeline;
  ASSIGN_OR_RETURN(const auto cursor, postgres::validate_chunk(entry.start_cursor, chunk->bytes));
  return cursor.timeline;
}

}  // namespace

Task<Result<uint64_t>> find_log_index(Database& database, Lsn lsn) {
  CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database.get_log_status());
  const LogPosition& end = status.commit_position;
  if (lsn > end.lsn) {
    co_return make_error(ErrorCode::kInvalidArgument, "lsn={} is beyond the log's commit_lsn={}",
                         lsn, end.lsn);
  }
  if (lsn == end.lsn) co_return end.index + 1;
  uint64_t low_index = std::max<uint64_t>(status.first_index, 1);
  if (low_index > end.index)
    co_return make_error(ErrorCode::kLsnTooOld, "the log has released lsn={}", lsn);
  for (uint64_t high_index = end.index; low_index < high_index;) {
    const uint64_t index = low_index + (high_index - low_index) / 2;
    CO_ASSIGN_OR_RETURN(const auto entries, co_await database.await_log(index, 1));
    if (entries.empty())
      co_return make_error(ErrorCode::kUnavailable, "the log has not committed index={}", index);
    if (entries.front().position.lsn > lsn) {
      high_index = index;
    } else {
      low_index = index + 1;
    }
  }
  co_return low_index;
}

Task<Status> LogReader::fetch_entries(Lsn lsn) {
  uint64_t index = 0;
  if (!entries_.empty() && entries_.back().position.lsn == lsn) {
    index = entries_.back().position.index + 1;
  } else {
    CO_ASSIGN_OR_RETURN(index, co_await find_log_index(database_, lsn));
  }
  CO_ASSIGN_OR_RETURN(auto entries, co_await database_.await_log(index, kRequestBytes));
  if (entries.empty()) co_return {};
  if (entries.front().start_cursor.end_lsn > lsn) {
    co_return make_error(ErrorCode::kLsnTooOld, "the log starts at first_lsn={}, after lsn={}",
                         entries.front().start_cursor.end_lsn, lsn);
  }
  if (last_timeline_) {
    CO_ASSIGN_OR_RETURN(const uint32_t timeline, find_end_timeline(entries.back()));
    if (timeline > *last_timeline_) {
      co_return make_error(ErrorCode::kConflict, "the log leaves timeline={} after lsn={}",
                           *last_timeline_, lsn);
    }
  }
  entries_ = std::move(entries);
  co_return {};
}

Task<Result<Bytes>> LogReader::wait_for_wal(Lsn lsn, size_t max_bytes) {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  const Lsn end_lsn = lsn + max_bytes;
  Bytes bytes;
  for (Lsn next = lsn; next < std::min(start_cursor_.end_lsn, end_lsn); next = lsn + bytes.size()) {
    const size_t offset = next.value % kWalPageSize;
    append_padded(bytes, postgres::make_wal_page_header(start_cursor_, next - offset, 0), offset,
                  std::min(kWalPageSize - offset, std::min(start_cursor_.end_lsn, end_lsn) - next));
  }
  if (!bytes.empty()) co_return bytes;
  if (entries_.empty() || lsn < entries_.front().start_cursor.end_lsn ||
      lsn >= entries_.back().position.lsn) {
    CO_RETURN_IF_ERROR(co_await fetch_entries(lsn));
  }
  for (auto entry = std::ranges::upper_bound(
           entries_, lsn, {}, [](const LogEntry& other) { return other.position.lsn; });
       entry != entries_.end() && bytes.size() < max_bytes; ++entry) {
    const Lsn next_lsn = lsn + bytes.size();
    if (entry->position.lsn == next_lsn) continue;
    const WalChunk* chunk = entry->find_content<WalChunk>();
    if (chunk == nullptr || chunk->start_lsn > next_lsn)
      co_return make_error(ErrorCode::kLsnTooOld, "the log's WAL starts after lsn={}", next_lsn);
    if (postgres::find_abridged_header(chunk->bytes)) {
      if (!bytes.empty()) break;
      co_return make_error(ErrorCode::kNotFound,
                           "the log has no raw WAL from lsn={} to end_lsn={}, because it abridges "
                           "a record above 16 MiB",
                           next_lsn, entry->position.lsn);
    }
    append_padded(bytes, chunk->bytes, next_lsn - chunk->start_lsn,
                  std::min(entry->position.lsn, end_lsn) - next_lsn);
  }
  co_return bytes;
}

Task<Result<Buffer>> LogReader::read_wal(Lsn lsn, size_t byte_count) {
  Bytes bytes;
  while (bytes.size() < byte_count) {
    CO_ASSIGN_OR_RETURN(const Bytes part,
                        co_await wait_for_wal(lsn + bytes.size(), byte_count - bytes.size()));
    bytes.append(part);
  }
  co_return Buffer(std::move(bytes));
}

}  // namespace pagestore::wal_server
