#include "sdk/stream_appender.h"

#include "client/wal_content.h"
#include "postgres/record_reader.h"
#include "postgres/wal_files.h"

namespace pagestore {
namespace {

using StopReason = postgres::WalChunker::StopReason;

// Bounds the copy in the chunker, and the unacknowledged bytes.
constexpr size_t kSliceBytes = 16 * kMiB;
constexpr std::string_view kEndLsnSources =
    "end_lsn from the server that has written the bytes: pg_current_wal_flush_lsn() of a primary, "
    "or "
    "pg_last_wal_replay_lsn() of a standby";

std::unique_ptr<postgres::WalChunker> make_chunker(const postgres::WalCursor& cursor) {
  return std::make_unique<postgres::WalChunker>(
      cursor, postgres::WalChunker::Options{.checks_padding = true});
}

}  // namespace

StreamAppender::StreamAppender(std::unique_ptr<Writer> writer, uint32_t first_timeline)
    : writer_(std::move(writer)),
      first_timeline_(first_timeline),
      chunker_(make_chunker(writer_->get_initial_cursor())),
      saved_lsn_(writer_->get_initial_cursor().end_lsn) {}

Task<Status> StreamAppender::append_bytes(ByteSpan bytes, std::optional<Lsn> end_lsn) {
  if (!status_) co_return status_;
  const bool is_end_in_log = end_lsn && saved_lsn_ != Lsn{} && *end_lsn <= saved_lsn_;
  if (end_lsn) chunker_->set_until_lsn(*end_lsn);
  Status read_status;
  for (size_t offset = 0; offset < bytes.size() && read_status; offset += kSliceBytes) {
    if (offset != 0) status_ = co_await save_chunks(get_proven_lsn());
    if (!status_) co_return status_;
    read_status = read_slice(bytes.subspan(offset, std::min(kSliceBytes, bytes.size() - offset)),
                             end_lsn.has_value());
  }
  if (end_lsn) {
    read_status = is_end_in_log ? Status() : check_stated_end(*end_lsn, read_status);
  } else if (read_status && chunker_->get_stop_reason() == StopReason::kNeedsMoreBytes) {
    read_status = chunker_->check_unfinished_record();
  }
  status_ = co_await save_chunks(read_status ? kMaxLsn : get_proven_lsn());
  if (status_) status_ = read_status;
  if (end_lsn) {
    chunker_ = make_chunker(chunker_->get_cursor());
    tail_ = {};
  }
  co_return status_;
}

// Adds the whole records to unsent_chunks_.
Status StreamAppender::read_slice(ByteSpan bytes, bool has_end_lsn) {
  // After kEndOfWal, the chunker buffers no further bytes.
  const bool was_at_end = chunker_->get_stop_reason() == StopReason::kEndOfWal;
  chunker_->append_bytes(bytes);
  auto chunk = chunker_->read_chunk();
  for (; chunk && chunk->has_value(); chunk = chunker_->read_chunk()) {
    if (Status status = check_first_timeline(**chunk); !status) {
      chunker_ = make_chunker((*chunk)->start_cursor);
      return status;
    }
    unsent_chunks_.push_back(std::move(**chunk));
  }
  if (chunk && (has_end_lsn || chunker_->get_stop_reason() != StopReason::kEndOfWal)) return {};
  if (has_end_lsn) return Failure(chunk.error());
  // On a later timeline, the records before the zeros can be those of an abandoned one.
  if (chunk && chunker_->get_cursor().timeline <= 1 &&
      skip_unwritten_bytes(was_at_end ? bytes : chunker_->get_buffered_bytes())) {
    return {};
  }
  return make_error(ErrorCode::kInvalidWal, "{}; if the WAL ends there, pass {}",
                    chunk ? chunker_->describe_end_of_wal() : chunk.error().message,
                    kEndLsnSources);
}

// Takes the bytes after the last record. Returns true if they are as a primary leaves them: zeros
// for the rest of that page, and then pages that are zeros or are recycled from a lower LSN.
bool StreamAppender::skip_unwritten_bytes(ByteSpan bytes) {
  const Lsn end_lsn = chunker_->get_cursor().end_lsn;
  while (!bytes.empty()) {
    const size_t offset = (end_lsn + tail_.byte_count).value % postgres::kWalPageSize;
    const ByteSpan fragment = bytes.first(std::min(bytes.size(), postgres::kWalPageSize - offset));
    if (offset == 0) tail_.page.clear();
    tail_.page.append(fragment);
    const bool is_first_page = tail_.byte_count <= offset;
    tail_.byte_count += fragment.size();
    bytes = bytes.subspan(fragment.size());
    if (postgres::is_all_zeros(tail_.page)) continue;
    if (is_first_page) return false;
    if (tail_.page.size() < sizeof(postgres::WalPageHeader)) continue;
    const auto header = load<postgres::WalPageHeader>(tail_.page.data());
    if (postgres::find_wal_version_by_magic(header.magic) == nullptr ||
        Lsn{header.page_lsn} >= end_lsn)
      return false;
  }
  return true;
}

Status StreamAppender::check_first_timeline(const postgres::WalChunk& chunk) const {
  if (chunk.start_cursor.end_lsn != Lsn{}) return {};
  postgres::WalDecoder decoder(postgres::WalDecoder::CrcCheck::kSkip);
  decoder.start_chunk(chunk.start_cursor, chunk.bytes);
  RETURN_IF_ERROR(decoder.read_record());
  const postgres::WalCursor& cursor = decoder.get_cursor();
  if (cursor.timeline == first_timeline_) return {};
  return make_error(ErrorCode::kInvalidWal,
                    "lsn={}: unexpected timeline in a page header: timeline={} first_timeline={}; "
                    "the source's history file gives the timeline of this record",
                    cursor.last_record_lsn, cursor.timeline, first_timeline_);
}

// read_status is irrelevant if it concerns bytes after end_lsn.
Status StreamAppender::check_stated_end(Lsn end_lsn, const Status& read_status) const {
  const postgres::WalCursor& cursor = chunker_->get_cursor();
  if (chunker_->is_reported_end_lsn(end_lsn)) return {};
  if (!read_status) return read_status;
  // A primary can flush up to a page boundary within a record.
  if (end_lsn.value % postgres::kWalPageSize == 0 && cursor.end_lsn != Lsn{} &&
      std::max(chunker_->get_unread_lsn(), postgres::get_last_equivalent_lsn(cursor)) >= end_lsn) {
    return chunker_->check_unfinished_record();
  }
  return make_error(
      ErrorCode::kInvalidWal,
      "no record ends at end_lsn={}: the last whole record before it ends at {}; pass {}", end_lsn,
      cursor.end_lsn, kEndLsnSources);
}

// Returns the LSN up to which the records are the source's, wherever its WAL ends. A standby
// overwrites only the bytes that it has received, so its last page can end with records of an
// abandoned timeline.
Lsn StreamAppender::get_proven_lsn() const {
  const postgres::WalCursor& cursor = chunker_->get_cursor();
  if (cursor.timeline <= 1) return kMaxLsn;
  return cursor.last_record_lsn - cursor.last_record_lsn.value % postgres::kWalPageSize;
}

Task<Status> StreamAppender::save_chunks(Lsn until_lsn) {
  std::vector<std::pair<Lsn, Future<Result<Lsn>>>> appends;
  while (!unsent_chunks_.empty() && unsent_chunks_.front().end_cursor.end_lsn <= until_lsn) {
    const postgres::WalChunk& chunk = unsent_chunks_.front();
    appends.emplace_back(chunk.end_cursor.end_lsn, writer_->append(make_append_content(chunk)));
    unsent_chunks_.pop_front();
  }
  for (const auto& [end_lsn, future] : appends) {
    CO_RETURN_IF_ERROR(co_await future);
    saved_lsn_ = end_lsn;
  }
  co_return {};
}

}  // namespace pagestore
