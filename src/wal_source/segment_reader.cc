#include "wal_source/segment_reader.h"

#include <algorithm>

#include "postgres/backup_recovery.h"
#include "postgres/wal_format.h"

namespace pagestore::wal_source {
namespace {

using postgres::kWalPageSize;
using StopReason = postgres::WalChunker::StopReason;

constexpr size_t kReadSize = 512 * kKiB;

}  // namespace

Result<SegmentReader> SegmentReader::open(const std::filesystem::path& directory,
                                          const postgres::WalCursor& cursor,
                                          const Options& options) {
  ASSIGN_OR_RETURN(SegmentDirectory segments,
                   SegmentDirectory::open(directory, cursor, options.timeline));
  return open(std::move(segments), cursor, options);
}

Result<SegmentReader> SegmentReader::open(SegmentDirectory directory,
                                          const postgres::WalCursor& cursor,
                                          const Options& options) {
  if (cursor.end_lsn != Lsn{}) {
    RETURN_IF_ERROR(postgres::check_history_contains(directory.get_history(), cursor));
  }
  // If the directory lacks these records, only the next record's link can be checked.
  for (const auto& log_cursor : {cursor, replace_last_record(cursor, options.earlier_record)}) {
    RETURN_IF_ERROR(directory.check_last_record(log_cursor, options.chunker.until_lsn));
  }
  SegmentReader reader(std::move(directory), cursor, options);
  if (options.chunker.pending_backup) RETURN_IF_ERROR(reader.check_pending_backup());
  return reader;
}

SegmentReader::SegmentReader(SegmentDirectory directory, const postgres::WalCursor& cursor,
                             const Options& options)
    : directory_(std::move(directory)), options_(options), read_buffer_(kReadSize) {
  restart_at(cursor, options.chunker.pending_backup);
  start_lsn_ = read_lsn_;
}

void SegmentReader::restart_at(const postgres::WalCursor& cursor,
                               const std::optional<postgres::PendingBackup>& pending_backup) {
  options_.chunker.pending_backup = pending_backup;
  read_lsn_ = cursor.end_lsn == Lsn{} ? directory_.get_start_lsn() : cursor.end_lsn;
  chunker_ = std::make_unique<postgres::WalChunker>(cursor, options_.chunker);
}

void SegmentReader::set_limits(Lsn until_lsn, size_t target_chunk_size) {
  options_.chunker.until_lsn = until_lsn;
  options_.chunker.target_chunk_size = target_chunk_size;
  restart_at(get_cursor(), chunker_->get_pending_backup());
}

// Reads ahead, since only the checkpoint and the end of the backup show whose WAL precedes them,
// and no record can be removed from a log.
Status SegmentReader::check_pending_backup() {
  const postgres::WalCursor cursor = get_cursor();
  const postgres::PendingBackup backup = *options_.chunker.pending_backup;
  RETURN_IF_ERROR(postgres::check_history_contains_end(directory_.get_history(), cursor, backup));
  const Lsn until_lsn = std::exchange(options_.chunker.until_lsn, kMaxLsn);
  restart_at(cursor, backup);
  while (chunker_->get_pending_backup()) {
    const auto chunk = read_chunk();
    if (chunk && chunk->has_value()) continue;
    const Lsn checkpoint_lsn = chunker_->get_pending_backup()->checkpoint_lsn;
    const bool lacks_checkpoint = checkpoint_lsn != Lsn{};
    if (lacks_checkpoint || chunker_->get_stop_reason() == StopReason::kDivergedFromBackup) {
      RETURN_IF_ERROR(chunk);
    }
    if (!lacks_checkpoint || get_cursor() == cursor) break;
    return make_error(ErrorCode::kInvalidWal,
                      "lsn={}: the WAL ends before the base backup's checkpoint record at {}, "
                      "without which it cannot be identified",
                      get_cursor().end_lsn, checkpoint_lsn);
  }
  options_.chunker.until_lsn = until_lsn;
  restart_at(cursor, backup);
  return {};
}

Result<std::optional<postgres::WalChunk>> SegmentReader::read_chunk() {
  while (true) {
    auto chunk = chunker_->read_chunk();
    if (chunk && chunk->has_value() && (*chunk)->start_cursor.end_lsn == Lsn{}) {
      RETURN_IF_ERROR(check_first_chunk(**chunk));
    }
    if (!chunk && has_reached_until_lsn()) break;  // The invalid bytes are after it.
    if (!chunk || chunk->has_value()) return chunk;
    if (chunker_->get_stop_reason() != StopReason::kNeedsMoreBytes) break;
    // The file of a segment that ends with a switch record need not contain the padding.
    if (read_lsn_ < get_cursor().end_lsn) restart_at(get_cursor(), chunker_->get_pending_backup());
    ASSIGN_OR_RETURN(const size_t read_size, directory_.read_durably_at(read_lsn_, read_buffer_));
    if (read_size == 0) break;
    chunker_->append_bytes(ByteSpan(read_buffer_).first(read_size));
    read_lsn_ = read_lsn_ + read_size;
  }
  if (!has_reached_until_lsn()) RETURN_IF_ERROR(check_gap());
  return std::nullopt;
}

// An empty log adopts the timeline of a page header, which no CRC covers. An error resets the
// cursor to the start of chunk.
Status SegmentReader::check_first_chunk(const postgres::WalChunk& chunk) {
  const postgres::WalCursor& cursor = chunk.end_cursor;
  const uint32_t timeline = postgres::find_timeline(directory_.get_history(), cursor.end_lsn - 1);
  if (cursor.timeline == timeline) return {};
  restart_at(chunk.start_cursor, options_.chunker.pending_backup);
  return make_error(ErrorCode::kInvalidWal,
                    "lsn={}: unexpected timeline in a page header: timeline={}, but the file names "
                    "and history files give timeline {}",
                    cursor.last_record_lsn, cursor.timeline, timeline);
}

// No whole record follows the cursor. That is a gap if a later page is written.
Status SegmentReader::check_gap() const {
  if (get_stop_lsn() >= directory_.get_last_page_lsn()) return {};
  return make_error(ErrorCode::kInvalidWal, "lsn={}: gap in the WAL, which continues up to {}: {}",
                    std::max(get_cursor().end_lsn, start_lsn_), directory_.get_last_page_lsn(),
                    describe_stop());
}

// Returns the first position whose bytes are absent or are not WAL.
Lsn SegmentReader::get_stop_lsn() const {
  return chunker_->get_stop_reason() == StopReason::kEndOfWal ? chunker_->get_unread_lsn()
                                                              : read_lsn_;
}

std::string SegmentReader::describe_stop() const {
  std::string absence = directory_.describe_absence(std::max(get_stop_lsn(), start_lsn_));
  if (chunker_->get_stop_reason() != StopReason::kEndOfWal) return absence;
  return fmt::format("{} ({})", absence, chunker_->describe_end_of_wal());
}

Status SegmentReader::check_unfinished_record() const {
  const Lsn until_lsn = options_.chunker.until_lsn;
  if (until_lsn.value % kWalPageSize == 0 && get_stop_lsn() >= until_lsn)
    return chunker_->check_unfinished_record();
  return make_error(ErrorCode::kInvalidWal, "{}", describe_stop());
}

bool SegmentReader::has_reached_until_lsn() const {
  return chunker_->get_stop_reason() == StopReason::kReachedUntilLsn ||
         options_.chunker.until_lsn <= postgres::get_last_equivalent_lsn(get_cursor());
}

}  // namespace pagestore::wal_source
