#include "wal_server/log_reader.h"

#include "postgres/wal_writer.h"

namespace pagestore::wal_server {
namespace {

using postgres::kWalPageSize;

constexpr size_t kRequestBytes = kMiB;
constexpr size_t kSharedCacheBytes = 32 * kMiB;

// Appends byte_count bytes from offset of source, which zeros continue.
void append_padded(Bytes& output, ByteSpan source, size_t offset, size_t byte_count) {
  const ByteSpan rest = source.subspan(std::min(offset, source.size()));
  uint8_t* const start = output.extend(byte_count);
  std::fill(std::copy_n(rest.begin(), std::min(rest.size(), byte_count), start), output.end(), 0);
}

Result<uint32_t> find_end_timeline(const LogEntry& entry) {
  const WalChunk* chunk = entry.find_content<WalChunk>();
  if (chunk == nullptr) return entry.start_cursor.timeline;
  ASSIGN_OR_RETURN(const auto cursor, postgres::validate_chunk(entry.start_cursor, chunk->bytes));
  return cursor.timeline;
}

bool is_missing_wal(const Error& error) {
  return error.code == ErrorCode::kLsnTooOld || error.code == ErrorCode::kNotFound;
}

struct Gap {
  Lsn end_lsn;            // The next LSN at which the log can have raw WAL.
  uint32_t timeline = 0;  // At the start of the first entry that ends after the gap's start.
};

// The log lacks the raw WAL at lsn.
Task<Result<Gap>> find_gap(Database& database, Lsn lsn) {
  CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database.get_log_status());
  if (status.first_index > status.commit_position.index)
    co_return Gap{status.commit_position.lsn, status.cursor.timeline};
  CO_ASSIGN_OR_RETURN(const uint64_t index, co_await find_log_index(database, lsn));
  CO_ASSIGN_OR_RETURN(const auto entries, co_await database.await_log(index, 1));
  if (entries.empty())
    co_return make_error(ErrorCode::kUnavailable, "the log has not committed index={}", index);
  const LogEntry& entry = entries.front();
  const WalChunk* chunk = entry.find_content<WalChunk>();
  co_return Gap{chunk != nullptr && chunk->start_lsn > lsn ? chunk->start_lsn : entry.position.lsn,
                entry.start_cursor.timeline};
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

bool LogReader::select_response(Lsn lsn) {
  const auto response = std::ranges::find_if(responses_, [lsn](const Response& other) {
    return other.entries.front().start_cursor.end_lsn <= lsn &&
           lsn < other.entries.back().position.lsn;
  });
  if (response == responses_.end()) return false;
  responses_.splice(responses_.begin(), responses_, response);
  return true;
}

Task<Status> LogReader::fetch_entries(Lsn lsn) {
  uint64_t index = 0;
  if (const auto previous = std::ranges::find(
          responses_, lsn, [](const Response& other) { return other.entries.back().position.lsn; });
      previous != responses_.end()) {
    index = previous->entries.back().position.index + 1;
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
  // The minimum bounds the number of responses.
  const size_t charged_bytes = std::max<size_t>(
      kRequestBytes / 4, entries.back().position.lsn - entries.front().start_cursor.end_lsn);
  const bool is_shared = response_counter_ != nullptr;
  size_t kept_bytes = 0;
  std::erase_if(responses_, [&](const Response& response) {
    return (kept_bytes += response.charged_bytes) > (is_shared ? kSharedCacheBytes : 0);
  });
  if (is_shared) response_counter_->Increment();
  responses_.push_front({std::move(entries), charged_bytes});
  raw_wal_ = std::nullopt;
  co_return {};
}

Status LogReader::append_abridged_wal(Bytes& output, const WalChunk& chunk, Lsn lsn, Lsn end_lsn) {
  if (!raw_wal_ || raw_wal_start_lsn_ != chunk.start_lsn) {
    raw_wal_ = postgres::RawWalReader::open_chunk(chunk.bytes);
    raw_wal_start_lsn_ = chunk.start_lsn;
  }
  if (!raw_wal_) {
    return make_error(
        ErrorCode::kNotFound,
        "the log has no raw WAL at lsn={}, because it abridges the chunk at start_lsn={}: after "
        "compression it exceeds {} MiB or a quarter of the log server's memory-mib, or it exceeds "
        "16 MiB and was stored by an earlier release",
        lsn, chunk.start_lsn, postgres::kMaxSizeWithRawWal / kMiB);
  }
  while (lsn < end_lsn) {
    ASSIGN_OR_RETURN(const ByteSpan bytes, raw_wal_->read_from(lsn - chunk.start_lsn));
    const size_t size = bytes.empty() ? end_lsn - lsn : std::min(bytes.size(), end_lsn - lsn);
    append_padded(output, bytes, 0, size);
    lsn = lsn + size;
  }
  return {};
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
  if (!select_response(lsn)) {
    CO_RETURN_IF_ERROR(co_await fetch_entries(lsn));
    if (!select_response(lsn)) co_return bytes;
  }
  const std::vector<LogEntry>& entries = responses_.front().entries;
  for (auto entry = std::ranges::upper_bound(
           entries, lsn, {}, [](const LogEntry& other) { return other.position.lsn; });
       entry != entries.end() && bytes.size() < max_bytes; ++entry) {
    const Lsn next_lsn = lsn + bytes.size();
    if (entry->position.lsn == next_lsn) continue;
    const WalChunk* chunk = entry->find_content<WalChunk>();
    if (chunk == nullptr || chunk->start_lsn > next_lsn)
      co_return make_error(ErrorCode::kLsnTooOld, "the log's WAL starts after lsn={}", next_lsn);
    const Lsn part_end_lsn = std::min(entry->position.lsn, end_lsn);
    if (!postgres::find_abridged_header(chunk->bytes)) {
      append_padded(bytes, chunk->bytes, next_lsn - chunk->start_lsn, part_end_lsn - next_lsn);
    } else if (bytes.empty()) {
      CO_RETURN_IF_ERROR(append_abridged_wal(bytes, *chunk, next_lsn, part_end_lsn));
    } else {
      break;  // The caller gets the earlier records even if this chunk has no raw WAL.
    }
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

Task<Result<Buffer>> LogReader::read_page_with_gaps(postgres::WalCursor cursor, Lsn page_lsn,
                                                    size_t byte_count) {
  Bytes page;
  append_padded(page, postgres::make_wal_page_header(cursor, page_lsn, 0), 0, byte_count);
  bool is_usable = page_lsn.value % cursor.segment_size == 0;
  Status gap_status;
  for (Lsn lsn = page_lsn; lsn < page_lsn + byte_count;) {
    const Result<Bytes> part = co_await wait_for_wal(lsn, page_lsn + byte_count - lsn);
    if (part) {
      std::ranges::copy(*part, page.begin() + (lsn - page_lsn));
      lsn = lsn + part->size();
      is_usable |= !part->empty();
      continue;
    }
    if (!is_missing_wal(part.error())) co_return Failure(part.error());
    gap_status = Failure(part.error());
    CO_ASSIGN_OR_RETURN(const Gap gap, co_await find_gap(database_, lsn));
    if (gap.end_lsn <= lsn) co_return Failure(part.error());
    // PostgreSQL refuses a page whose timeline is below that of an earlier page.
    if (lsn == page_lsn && gap.timeline != 0 && gap.timeline < cursor.timeline) {
      cursor.timeline = gap.timeline;
      page.clear();
      append_padded(page, postgres::make_wal_page_header(cursor, page_lsn, 0), 0, byte_count);
    }
    lsn = gap.end_lsn;
  }
  if (!is_usable) CO_RETURN_IF_ERROR(gap_status);
  co_return Buffer(std::move(page));
}

}  // namespace pagestore::wal_server
