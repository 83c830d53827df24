#include "wal_source/segment_reader.h"

#include <algorithm>

#include "postgres/backup_recovery.h"
#include "postgres/wal_format.h"

namespace pagestore::wal_source {
namespace {

using postgres::kWalPageSize;
using StopReason = postgres::WalChunker::StopReason;

constexpr size_t kReadSize = 512 * kKiB;

// No CRC covers a page's timeline, and the chunker takes the pages after a higher one for recycled.
Status check_page_timeline(SegmentDirectory& directory, Lsn page_lsn) {
  const uint32_t timeline =
      postgres::find_timeline(directory.get_history(), page_lsn + (kWalPageSize - 1));
  ASSIGN_OR_RETURN(const bool is_damaged, directory.is_page_written(page_lsn, timeline + 1));
  if (!is_damaged) return {};
  return make_error(ErrorCode::kInvalidWal,
                    "lsn={}: unexpected timeline in a page header: the history is on timeline {}",
                    page_lsn, timeline);
}

// wal_directory can be a symbolic link out of the data directory, or one into it.
bool is_standby_directory(const std::filesystem::path& wal_directory) {
  const std::filesystem::path signal_path = wal_directory / "../standby.signal";
  std::error_code error;
  return exists(signal_path.lexically_normal(), error) || exists(signal_path, error);
}

}  // namespace

Result<SegmentReader> SegmentReader::open(const std::filesystem::path& directory,
                                          const postgres::WalCursor& cursor,
                                          const Options& options) {
  ASSIGN_OR_RETURN(SegmentDirectory segments,
                   SegmentDirectory::open(directory, cursor, options.timeline));
  SegmentReader reader(std::move(segments), cursor, options);
  ASSIGN_OR_RETURN(reader.has_start_record_, reader.check_last_record(cursor));
  RETURN_IF_ERROR(reader.check_last_record(replace_last_record(cursor, options.earlier_record)));
  if (options.chunker.pending_backup) RETURN_IF_ERROR(reader.check_pending_backup());
  if (is_standby_directory(directory)) RETURN_IF_ERROR(reader.stop_before_abandoned_wal());
  return reader;
}

// A WAL receiver overwrites only the bytes that it has received. So the page before an abandoned
// one can end with abandoned records, whose links and CRCs are valid.
Status SegmentReader::stop_before_abandoned_wal() {
  ASSIGN_OR_RETURN(const auto abandoned_lsn, directory_.find_abandoned_page_after(start_lsn_));
  if (!abandoned_lsn) return {};
  // An until_lsn up to that page states where the received WAL ends. A higher one is beyond it.
  const uint32_t segment_size = get_cursor().segment_size;
  const size_t header_size =
      segment_size == 0 ? 0 : postgres::get_wal_page_header_size(*abandoned_lsn, segment_size);
  if (options_.chunker.until_lsn <= *abandoned_lsn + header_size) return {};
  stops_before_abandoned_wal_ = true;
  options_.chunker.until_lsn = *abandoned_lsn - kWalPageSize;
  restart_at(get_cursor(), chunker_->get_pending_backup());
  return {};
}

// Fails if the standby has written that page.
Result<std::optional<postgres::WalChunk>> SegmentReader::read_chunk_at_withheld_page() {
  const Lsn page_lsn = options_.chunker.until_lsn;
  const uint32_t timeline = postgres::find_timeline(directory_.get_history(), page_lsn);
  ASSIGN_OR_RETURN(const bool is_written, directory_.is_page_written(page_lsn, timeline));
  if (is_written) {
    return make_error(
        ErrorCode::kInvalidWal,
        "lsn={}: the standby's last page can end with records of an abandoned timeline; "
        "set --until-lsn to its pg_last_wal_replay_lsn(), or use wal follow",
        page_lsn);
  }
  const Lsn page_end_lsn = page_lsn + kWalPageSize;
  if (get_cursor().end_lsn == Lsn{} ||
      get_cursor().end_lsn + sizeof(postgres::RecordHeader) > page_lsn ||
      page_end_lsn.value % get_cursor().segment_size != 0) {
    return std::nullopt;
  }
  // The next record is complete and includes an unwritten page, so it is a segment switch.
  options_.chunker.until_lsn = page_end_lsn;
  restart_at(get_cursor(), chunker_->get_pending_backup());
  return read_contiguous_chunk();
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

// Returns false if the directory lacks the record. Only the next record's link can then be checked.
Result<bool> SegmentReader::check_last_record(const postgres::WalCursor& cursor) {
  const std::optional<Lsn> crc_lsn = postgres::find_last_crc_lsn(cursor);
  if (!crc_lsn) return false;
  std::array<uint8_t, sizeof(uint32_t)> bytes{};
  RETURN_IF_ERROR(directory_.read_at(*crc_lsn, bytes));
  ASSIGN_OR_RETURN(const bool is_written,
                   directory_.is_page_written(*crc_lsn - crc_lsn->value % kWalPageSize));
  // An older copy of the segment has zeros there.
  const auto crc = load<uint32_t>(bytes.data());
  if (!is_written || crc == 0) return false;
  RETURN_IF_ERROR(postgres::check_last_record_crc(cursor, crc));
  return true;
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
  torn_tail_.clear();
  restart_at(cursor, backup);
  return {};
}

Result<std::optional<postgres::WalChunk>> SegmentReader::read_chunk() {
  auto chunk = read_contiguous_chunk();
  if (chunk && !chunk->has_value() && stops_before_abandoned_wal_ && has_reached_chunker_limit()) {
    return read_chunk_at_withheld_page();
  }
  if (chunk) return chunk;
  ASSIGN_OR_RETURN(const bool is_at_end, is_at_recycled_bytes());
  // A server may have been writing the bytes, which it has finished if the defect is not real.
  restart_at(get_cursor(), chunker_->get_pending_backup());
  if (is_at_end) return std::nullopt;
  return read_contiguous_chunk();
}

// A standby does not zero the rest of its last page, which keeps the content of a recycled file.
// Unlike damaged records, that content has no link to the last record or to a later one.
Result<bool> SegmentReader::is_at_recycled_bytes() {
  const postgres::WalCursor& cursor = get_cursor();
  const size_t page_offset = cursor.end_lsn.value % kWalPageSize;
  if (page_offset == 0 || (cursor.end_lsn == start_lsn_ && !has_start_record_)) return false;
  ASSIGN_OR_RETURN(const auto later_lsn, directory_.find_written_page_after(
                                             cursor.end_lsn - page_offset, cursor.timeline));
  if (later_lsn) return false;
  const MutableByteSpan bytes = MutableByteSpan(read_buffer_).first(kWalPageSize - page_offset);
  ASSIGN_OR_RETURN(const size_t read_size, directory_.read_at(cursor.end_lsn, bytes));
  for (size_t offset = 0; offset + sizeof(Lsn) <= read_size; offset += sizeof(Lsn)) {
    const auto link = load<Lsn>(&bytes[offset]);
    if (link == cursor.last_record_lsn ||
        (link >= cursor.end_lsn && link < cursor.end_lsn + offset)) {
      return false;
    }
  }
  return true;
}

Result<std::optional<postgres::WalChunk>> SegmentReader::read_contiguous_chunk() {
  while (true) {
    auto chunk = chunker_->read_chunk();
    if (chunk && chunk->has_value() && (*chunk)->start_cursor.end_lsn == Lsn{}) {
      RETURN_IF_ERROR(check_first_chunk(**chunk));
    }
    if (!chunk || chunk->has_value()) return chunk;
    if (chunker_->get_stop_reason() != StopReason::kNeedsMoreBytes) break;
    // The file of a segment that ends with a switch record need not contain the padding.
    if (read_lsn_ < get_cursor().end_lsn) restart_at(get_cursor(), chunker_->get_pending_backup());
    ASSIGN_OR_RETURN(const size_t read_size, directory_.read_durably_at(read_lsn_, read_buffer_));
    if (read_size == 0) break;
    chunker_->append_bytes(ByteSpan(read_buffer_).first(read_size));
    read_lsn_ = read_lsn_ + read_size;
  }
  if (!has_reached_chunker_limit()) RETURN_IF_ERROR(check_end_of_wal());
  return std::nullopt;
}

// An empty log adopts the timeline of the page on which its first record ends. An error resets the
// cursor to the start of chunk.
Status SegmentReader::check_first_chunk(const postgres::WalChunk& chunk) {
  Status status;
  for (size_t offset = 0; status && offset < chunk.bytes.size(); offset += kWalPageSize) {
    status = check_page_timeline(directory_, start_lsn_ + offset);
  }
  if (!status) restart_at(chunk.start_cursor, options_.chunker.pending_backup);
  return status;
}

// No whole record follows the cursor. Distinguishes the end of the WAL from a gap.
Status SegmentReader::check_end_of_wal() {
  const Lsn end_lsn = std::max(get_cursor().end_lsn, start_lsn_);
  Lsn page_lsn = end_lsn - end_lsn.value % kWalPageSize;
  const size_t header_size =
      postgres::get_wal_page_header_size(page_lsn, get_cursor().segment_size);
  Lsn absent_lsn = std::max(end_lsn, page_lsn + header_size);
  std::array<uint8_t, sizeof(uint32_t)> record_size{};
  RETURN_IF_ERROR(directory_.read_at(absent_lsn, record_size));
  ASSIGN_OR_RETURN(bool is_written, directory_.is_page_written(page_lsn));
  const bool has_fragment = is_written && load<uint32_t>(record_size.data()) != 0;
  if (has_fragment) {
    // Skips the pages of the incomplete record, all of which the chunker has been given.
    while (is_written && page_lsn + kWalPageSize <= read_lsn_) {
      RETURN_IF_ERROR(check_page_timeline(directory_, page_lsn));
      page_lsn = page_lsn + kWalPageSize;
      ASSIGN_OR_RETURN(is_written, directory_.is_page_written(page_lsn, get_cursor().timeline));
    }
    absent_lsn = is_written ? read_lsn_ : page_lsn;
  } else if (!is_written) {
    absent_lsn = end_lsn;
  }
  const std::string cause = directory_.describe_absence(absent_lsn);
  ASSIGN_OR_RETURN(const auto later_lsn,
                   directory_.find_written_page_after(page_lsn, get_cursor().timeline));
  if (later_lsn) {
    return make_error(ErrorCode::kInvalidWal, "lsn={}: gap in the WAL, which continues at {}: {}",
                      end_lsn, *later_lsn, cause);
  }
  if (has_fragment)
    torn_tail_ = fmt::format("lsn={}: the record is incomplete: {}", end_lsn, cause);
  return {};
}

bool SegmentReader::has_reached_until_lsn() const {
  return !stops_before_abandoned_wal_ && has_reached_chunker_limit();
}

bool SegmentReader::has_reached_chunker_limit() const {
  return chunker_->get_stop_reason() == StopReason::kReachedUntilLsn ||
         options_.chunker.until_lsn <= postgres::get_last_equivalent_lsn(get_cursor());
}

Lsn SegmentReader::estimate_end_lsn() const {
  return std::max(start_lsn_, std::min(options_.chunker.until_lsn, directory_.get_end_lsn()));
}

}  // namespace pagestore::wal_source
