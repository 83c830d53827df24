#include "postgres/wal_chunker.h"

#include <algorithm>

#include "postgres/backup_recovery.h"
#include "postgres/record_reader.h"
#include "postgres/recovery_checks.h"
#include "postgres/wal_tail_checker.h"

namespace pagestore::postgres {

struct WalChunker::State {
  [[nodiscard]] ByteSpan get_buffered() const { return ByteSpan(buffer).subspan(buffer_offset); }

  // Drops the buffered part of the padding after a segment switch.
  void drop_padding() {
    const size_t dropped_size = std::min(padding_size, get_buffered().size());
    check_tail(get_buffered().first(dropped_size));
    buffer_offset += dropped_size;
    padding_size -= dropped_size;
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

  void start_tail_check() {
    if (options.checks_tail) tail_checker.emplace(cursor, reader.get_unread_lsn());
  }

  void check_tail(ByteSpan bytes) {
    if (!tail_checker || error) return;
    if (const Status status = tail_checker->check_bytes(bytes); !status) error = status.error();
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
        start_tail_check();
        check_tail(reader.get_unread());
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
  std::optional<WalTailChecker> tail_checker;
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
  if (state.has_stopped()) return state.check_tail(bytes);
  // Moves no more bytes than were consumed, so the total cost is linear.
  if (const ByteSpan buffered = state.get_buffered(); buffered.size() <= state.buffer_offset) {
    std::ranges::copy(buffered, state.buffer.data());
    state.buffer.resize(buffered.size());
    state.buffer_offset = 0;
  }
  const size_t dropped_size = std::min(state.padding_size, bytes.size());
  state.check_tail(bytes.first(dropped_size));
  state.padding_size -= dropped_size;
  state.buffer.append(bytes.subspan(dropped_size));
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
      state.start_tail_check();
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
  state.drop_padding();
  return chunk;
}

WalChunker::StopReason WalChunker::get_stop_reason() const { return state_->stop_reason; }

const WalCursor& WalChunker::get_cursor() const { return state_->cursor; }

const std::optional<PendingBackup>& WalChunker::get_pending_backup() const {
  return state_->options.pending_backup;
}

size_t WalChunker::get_buffered_size() const { return state_->get_buffered().size(); }

}  // namespace pagestore::postgres
