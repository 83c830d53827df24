#include "postgres/wal_chunker.h"

#include <algorithm>

#include "postgres/backup_recovery.h"
#include "postgres/record_parser.h"
#include "postgres/record_reader.h"
#include "postgres/recovery_checks.h"
#include "postgres/wal_files.h"

namespace pagestore::postgres {
namespace {

// Returns the size with which fragment starts with a complete record that has a valid CRC, whatever
// size its header states.
std::optional<uint32_t> find_record_size(ByteSpan fragment) {
  Bytes bytes(fragment);
  std::array<BlockReference, kMaxBlockReferences> blocks;
  WalRecord record;
  for (uint32_t size = sizeof(RecordHeader); size <= bytes.size(); ++size) {
    store<uint32_t>(bytes.data(), size);
    const ByteSpan candidate = ByteSpan(bytes).first(size);
    if (parse_record(candidate, blocks, record) == nullptr &&
        compute_record_crc(candidate) == load<RecordHeader>(bytes.data()).crc) {
      return size;
    }
  }
  return std::nullopt;
}

}  // namespace

struct WalChunker::State {
  [[nodiscard]] ByteSpan get_buffered() const { return ByteSpan(buffer).subspan(buffer_offset); }

  // Returns the number of leading bytes that are the padding after a segment switch.
  size_t consume_padding(ByteSpan bytes) {
    const size_t size = std::min(padding_size, bytes.size());
    if (options.checks_padding && options.until_lsn == kMaxLsn &&
        !is_all_zeros(bytes.first(size))) {
      error = Error{ErrorCode::kInvalidWal,
                    fmt::format("lsn={}: the padding of this segment switch is not all zeros",
                                cursor.last_record_lsn)};
    }
    padding_size -= size;
    return size;
  }

  // Growth by doubling would hold a very large record twice. Page headers add less than 1/256.
  void reserve_for_large_record() {
    constexpr size_t kFollowingSize = 32 * kMiB;
    if (get_buffered().size() <= RecordAssembler::kMaxWholeSize ||
        std::exchange(reserved_lsn, cursor.end_lsn) == cursor.end_lsn) {
      return;
    }
    buffer.reserve(buffer.size() + reader.get_missing_size() / 256 * 257 + kFollowingSize);
  }

  // A very large chunk takes the buffer itself, and the bytes after it are copied instead.
  Buffer take_bytes(size_t size) {
    const ByteSpan buffered = get_buffered();
    if (size <= RecordAssembler::kMaxWholeSize || size < buffered.size() / 2) {
      buffer_offset += size;
      return Buffer::copy_from(buffered.first(size));
    }
    const Buffer taken = std::exchange(buffer, Bytes(buffered.subspan(size)));
    return taken.get_slice(std::exchange(buffer_offset, 0), size);
  }

  [[nodiscard]] bool has_stopped() const {
    return error.has_value() || stop_reason != StopReason::kNeedsMoreBytes;
  }

  Status check_record() {
    const WalRecord& record = reader.get_record().record;
    RETURN_IF_ERROR(check_recoverable(record, cursor.timeline, reader.get_cursor()));
    if (!options.pending_backup) return {};
    Status status = advance_pending_backup(options.pending_backup, record, reader.get_cursor());
    if (!status) stop_reason = StopReason::kDivergedFromBackup;
    return status;
  }

  // Returns true if the reader has a record that belongs in a chunk.
  bool read_record() {
    if (options.until_lsn < cursor.end_lsn + sizeof(RecordHeader)) {
      stop_reason = StopReason::kReachedUntilLsn;
      return false;
    }
    switch (reader.read_record()) {
      case RecordReader::Outcome::kRecord:
        if (reader.get_cursor().end_lsn > options.until_lsn) {
          stop_reason = StopReason::kReachedUntilLsn;
        } else if (const Status status = check_record()) {
          return true;
        } else {
          error = status.error();
        }
        break;
      case RecordReader::Outcome::kEndOfWal:
        stop_reason = StopReason::kEndOfWal;
        break;
      case RecordReader::Outcome::kInvalid:
        error = reader.get_error();
        break;
      case RecordReader::Outcome::kNeedsMoreBytes:
        break;
    }
    return false;
  }

  Options options;
  WalCursor cursor;
  RecordReader reader{WalDecoder::CrcCheck::kVerify};
  Bytes buffer;
  size_t buffer_offset = 0;    // The bytes before it are consumed.
  Lsn reserved_lsn = kMaxLsn;  // The cursor at the last reservation.
  size_t padding_size = 0;
  StopReason stop_reason = StopReason::kNeedsMoreBytes;
  std::optional<Error> error;
};

WalChunker::WalChunker(const WalCursor& cursor, const Options& options)
    : state_(std::make_unique<State>()) {
  state_->options = options;
  state_->cursor = cursor;
  state_->reader.skip_large_state_effects();
  state_->reader.start_stream(cursor);
}

WalChunker::~WalChunker() = default;

void WalChunker::append_bytes(ByteSpan bytes) {
  State& state = *state_;
  if (state.has_stopped()) return;
  // Moves no more bytes than were consumed, so the total cost is linear.
  if (const ByteSpan buffered = state.get_buffered(); buffered.size() <= state.buffer_offset) {
    std::ranges::copy(buffered, state.buffer.data());
    state.buffer.resize(buffered.size());
    state.buffer_offset = 0;
  }
  state.buffer.append(bytes.subspan(state.consume_padding(bytes)));
}

Result<std::optional<WalChunk>> WalChunker::read_chunk() {
  State& state = *state_;
  WalChunk chunk{.start_cursor = state.cursor};
  state.reader.set_input(state.get_buffered());
  size_t chunk_size = 0;
  while (!state.has_stopped() && state.read_record()) {
    ++chunk.record_count;
    chunk_size = state.reader.get_consumed_size();
    state.cursor = state.reader.get_cursor();
    state.reader.release_large_record();
    if (state.reader.has_switched_segment()) {
      state.padding_size = state.reader.get_padding_size();
      break;
    }
    if (chunk_size >= state.options.target_chunk_size) break;
  }
  if (chunk.record_count == 0) {
    if (state.error) return Failure(*state.error);
    state.reserve_for_large_record();
    return std::nullopt;
  }
  chunk.end_cursor = state.cursor;
  chunk.bytes = state.take_bytes(chunk_size);
  state.buffer_offset += state.consume_padding(state.get_buffered());
  return chunk;
}

void WalChunker::set_until_lsn(Lsn until_lsn) { state_->options.until_lsn = until_lsn; }

Status WalChunker::check_unfinished_record() const {
  const WalCursor& cursor = state_->cursor;
  const size_t header_size = cursor.end_lsn == Lsn{} ? sizeof(WalSegmentHeader)
                                                     : get_next_record_lsn(cursor) - cursor.end_lsn;
  const size_t page_remainder = kWalPageSize - cursor.end_lsn.value % kWalPageSize;
  const ByteSpan buffered = state_->get_buffered();
  // The header of the next page states the remaining size, which the reader compares.
  const bool has_continuation =
      get_unread_lsn() - state_->reader.get_cursor().end_lsn > page_remainder;
  if (buffered.size() <= header_size || has_continuation) return {};
  const ByteSpan fragment =
      buffered.first(std::min(buffered.size(), page_remainder)).subspan(header_size);
  const std::optional<uint32_t> size = find_record_size(fragment);
  if (!size || *size == load<uint32_t>(fragment.data())) return {};
  return make_error(ErrorCode::kInvalidWal,
                    "lsn={}: corrupt record: record_size={}, but its CRC is that of size={}",
                    cursor.end_lsn, load<uint32_t>(fragment.data()), *size);
}

bool WalChunker::is_reported_end_lsn(Lsn lsn) const {
  const WalCursor& cursor = state_->cursor;
  if (cursor.end_lsn == Lsn{}) return false;
  const size_t header_size = get_next_record_lsn(cursor) - cursor.end_lsn;
  if (lsn == cursor.end_lsn || lsn == cursor.end_lsn + header_size) return true;
  // Only a segment switch consists of its header alone.
  const ByteSpan buffered = state_->get_buffered();
  return lsn == get_last_equivalent_lsn(cursor) &&
         buffered.size() >= header_size + sizeof(uint32_t) &&
         load<uint32_t>(&buffered[header_size]) == sizeof(RecordHeader);
}

Lsn WalChunker::get_unread_lsn() const { return state_->reader.get_unread_lsn(); }

std::string WalChunker::describe_end_of_wal() const {
  CHECK(state_->stop_reason == StopReason::kEndOfWal);
  return state_->reader.get_error().message;
}

WalChunker::StopReason WalChunker::get_stop_reason() const { return state_->stop_reason; }

const WalCursor& WalChunker::get_cursor() const { return state_->cursor; }

const std::optional<PendingBackup>& WalChunker::get_pending_backup() const {
  return state_->options.pending_backup;
}

ByteSpan WalChunker::get_buffered_bytes() const { return state_->get_buffered(); }

size_t WalChunker::get_buffered_size() const { return state_->get_buffered().size(); }

}  // namespace pagestore::postgres
