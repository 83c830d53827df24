#include "postgres/wal_chunker.h"

#include <algorithm>

#include "postgres/record_reader.h"

namespace pagestore::postgres {

struct WalChunker::State {
  [[nodiscard]] ByteSpan get_buffered() const { return ByteSpan(buffer).subspan(buffer_offset); }

  // Drops the buffered part of the padding after a segment switch.
  void drop_padding() {
    const size_t dropped_size = std::min(padding_size, get_buffered().size());
    buffer_offset += dropped_size;
    padding_size -= dropped_size;
  }

  [[nodiscard]] bool has_stopped() const {
    return error.has_value() || stop_reason != StopReason::kNeedsMoreBytes;
  }

  // Returns true if the reader has a record that belongs in a chunk.
  bool read_record() {
    if (options.until_lsn < cursor.end_lsn + sizeof(RecordHeader)) {
      stop_reason = StopReason::kReachedUntilLsn;
      return false;
    }
    switch (reader.read_record()) {
      case RecordReader::Outcome::kRecord:
        if (reader.get_cursor().end_lsn <= options.until_lsn) return true;
        stop_reason = StopReason::kReachedUntilLsn;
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
  size_t buffer_offset = 0;  // The bytes before it are consumed.
  size_t padding_size = 0;
  StopReason stop_reason = StopReason::kNeedsMoreBytes;
  std::optional<Error> error;
};

WalChunker::WalChunker(const WalCursor& cursor, const Options& options)
    : state_(std::make_unique<State>()) {
  state_->options = options;
  state_->cursor = cursor;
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
  const size_t dropped_size = std::min(state.padding_size, bytes.size());
  state.padding_size -= dropped_size;
  state.buffer.append(bytes.subspan(dropped_size));
}

Result<std::optional<WalChunk>> WalChunker::read_chunk() {
  State& state = *state_;
  WalChunk chunk{.start_cursor = state.cursor};
  const ByteSpan input = state.get_buffered();
  state.reader.set_input(input);
  size_t chunk_size = 0;
  while (!state.has_stopped() && state.read_record()) {
    ++chunk.record_count;
    chunk_size = state.reader.get_consumed_size();
    state.cursor = state.reader.get_cursor();
    if (state.reader.has_switched_segment()) {
      state.padding_size = state.reader.get_padding_size();
      break;
    }
    if (chunk_size >= state.options.target_chunk_size) break;
  }
  if (chunk.record_count == 0) {
    if (state.error) return Failure(*state.error);
    return std::nullopt;
  }
  chunk.end_cursor = state.cursor;
  chunk.bytes = Buffer::copy_from(input.first(chunk_size));
  state.buffer_offset += chunk_size;
  state.drop_padding();
  return chunk;
}

WalChunker::StopReason WalChunker::get_stop_reason() const { return state_->stop_reason; }

const WalCursor& WalChunker::get_cursor() const { return state_->cursor; }

size_t WalChunker::get_buffered_size() const { return state_->get_buffered().size(); }

}  // namespace pagestore::postgres
