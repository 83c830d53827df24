#include "sdk/stream_cutter.h"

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

// A bound cursor with timeline 0 is on an unknown one.
bool is_first_timeline(const postgres::WalCursor& cursor) {
  return cursor.timeline == 1 || cursor.end_lsn == Lsn{};
}

}  // namespace

Status check_first_timeline(ByteSpan chunk, uint32_t first_timeline) {
  postgres::WalDecoder decoder(postgres::WalDecoder::CrcCheck::kSkip);
  decoder.start_chunk({}, chunk);
  const auto record = decoder.read_record();
  const postgres::WalCursor& cursor = decoder.get_cursor();
  if (!record || *record == nullptr || cursor.timeline == first_timeline) return {};
  return make_error(ErrorCode::kInvalidWal,
                    "lsn={}: unexpected timeline in a page header: timeline={} first_timeline={}; "
                    "the source's history file gives that argument of open_writer",
                    cursor.last_record_lsn, cursor.timeline, first_timeline);
}

StreamCutter::StreamCutter(const postgres::WalCursor& cursor,
                           std::optional<uint32_t> first_timeline, size_t target_chunk_size)
    : first_timeline_(first_timeline), target_chunk_size_(target_chunk_size) {
  restart_stream(cursor);
}

void StreamCutter::restart_stream(const postgres::WalCursor& cursor) {
  chunker_ = std::make_unique<postgres::WalChunker>(
      cursor, postgres::WalChunker::Options{.target_chunk_size = target_chunk_size_,
                                            .checks_padding = true});
  tail_ = {};
}

void StreamCutter::set_input(ByteSpan bytes, std::optional<Lsn> end_lsn) {
  const Lsn start_lsn = chunker_->get_cursor().end_lsn;
  input_ = {bytes, end_lsn, end_lsn && start_lsn != Lsn{} && *end_lsn <= start_lsn};
  if (end_lsn) chunker_->set_until_lsn(*end_lsn);
}

StreamCutter::Batch StreamCutter::cut_batch() {
  const ByteSpan slice = input_.bytes.first(std::min(kSliceBytes, input_.bytes.size()));
  input_.bytes = input_.bytes.subspan(slice.size());
  Status status = slice.empty() ? Status() : read_slice(slice, input_.end_lsn.has_value());
  if (status && !input_.bytes.empty()) return {take_chunks(get_proven_lsn()), std::nullopt};
  if (input_.end_lsn) {
    status = input_.starts_after_end ? Status() : check_stated_end(*input_.end_lsn, status);
  } else if (status && chunker_->get_stop_reason() == StopReason::kNeedsMoreBytes) {
    status = chunker_->check_unfinished_record();
  }
  Batch batch{take_chunks(status ? kMaxLsn : get_proven_lsn()), status};
  if (input_.end_lsn) restart_stream(chunker_->get_cursor());
  return batch;
}

std::optional<Lsn> StreamCutter::find_apparent_end_lsn() const {
  if (chunker_->get_stop_reason() != StopReason::kEndOfWal) return std::nullopt;
  return chunker_->get_unread_lsn();
}

// Adds the whole records to pending_chunks_.
Status StreamCutter::read_slice(ByteSpan bytes, bool has_end_lsn) {
  // After kEndOfWal, the chunker buffers no further bytes.
  const bool was_at_end = chunker_->get_stop_reason() == StopReason::kEndOfWal;
  chunker_->append_bytes(bytes);
  auto chunk = chunker_->read_chunk();
  for (; chunk && chunk->has_value(); chunk = chunker_->read_chunk()) {
    if (first_timeline_ && (*chunk)->start_cursor.end_lsn == Lsn{}) {
      if (Status status = check_first_timeline((*chunk)->bytes, *first_timeline_); !status) {
        restart_stream((*chunk)->start_cursor);
        return status;
      }
    }
    pending_chunks_.push_back(std::move(**chunk));
  }
  if (chunk && (has_end_lsn || chunker_->get_stop_reason() != StopReason::kEndOfWal)) return {};
  if (has_end_lsn) return Failure(chunk.error());
  // On a later timeline, the records before the zeros can be those of an abandoned one.
  if (chunk && is_first_timeline(chunker_->get_cursor()) &&
      skip_unwritten_bytes(was_at_end ? bytes : chunker_->get_buffered_bytes())) {
    return {};
  }
  return make_error(ErrorCode::kInvalidWal, "{}; if the WAL ends there, pass {}",
                    chunk ? chunker_->describe_end_of_wal() : chunk.error().message,
                    kEndLsnSources);
}

// Takes the bytes after the last record. Returns true if they are as a primary leaves them: zeros
// for the rest of that page, and then pages that are zeros or are recycled from a lower LSN.
bool StreamCutter::skip_unwritten_bytes(ByteSpan bytes) {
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

// read_status is irrelevant if it concerns bytes after end_lsn.
Status StreamCutter::check_stated_end(Lsn end_lsn, const Status& read_status) const {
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
Lsn StreamCutter::get_proven_lsn() const {
  const postgres::WalCursor& cursor = chunker_->get_cursor();
  if (is_first_timeline(cursor)) return kMaxLsn;
  return cursor.last_record_lsn - cursor.last_record_lsn.value % postgres::kWalPageSize;
}

std::deque<postgres::WalChunk> StreamCutter::take_chunks(Lsn until_lsn) {
  std::deque<postgres::WalChunk> chunks;
  while (!pending_chunks_.empty() && pending_chunks_.front().end_cursor.end_lsn <= until_lsn) {
    chunks.push_back(std::move(pending_chunks_.front()));
    pending_chunks_.pop_front();
  }
  return chunks;
}

}  // namespace pagestore
