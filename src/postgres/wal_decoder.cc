#include "postgres/wal_decoder.h"

#include "base/codec.h"
#include "postgres/abridged_chunk.h"

namespace pagestore::postgres {

struct WalDecoder::State {
  explicit State(CrcCheck crc_check) : reader(crc_check) {}

  // Records the failure, which read_record then repeats until the next chunk.
  Failure fail(std::string message) {
    error = Error{ErrorCode::kInvalidWal, std::move(message)};
    abridged_reader = {};
    reader.release_large_record();
    return Failure(*error);
  }

  void start_abridged_chunk(WalCursor cursor, const AbridgedChunkHeader& header, ByteSpan chunk);
  Result<const DecodedRecord*> read_abridged_record();

  RecordReader reader;
  size_t chunk_size = 0;  // 0 for an abridged chunk.
  AbridgedChunkReader abridged_reader;
  std::optional<Error> error;
};

void WalDecoder::State::start_abridged_chunk(WalCursor cursor, const AbridgedChunkHeader& header,
                                             ByteSpan chunk) {
  if (cursor.end_lsn == Lsn{}) {
    cursor.end_lsn = header.start_lsn;
    cursor.system_identifier = header.system_identifier;
    cursor.segment_size = header.segment_size;
    cursor.major_version = header.major_version;
  }
  reader.start_stream(cursor);
  chunk_size = 0;
  if (Result<AbridgedChunkReader> opened = AbridgedChunkReader::open_chunk(chunk)) {
    abridged_reader = std::move(*opened);
  } else {
    fail(std::move(opened.error().message));
  }
}

Result<const DecodedRecord*> WalDecoder::State::read_abridged_record() {
  if (abridged_reader.is_at_end()) {
    abridged_reader = {};
    return nullptr;
  }
  Result<ByteSpan> bytes = abridged_reader.read_bytes(sizeof(RecordLocation));
  if (!bytes) return fail(std::move(bytes.error().message));
  const auto location = ByteReader(*bytes).read_fixed<RecordLocation>();
  bytes = abridged_reader.read_bytes(location.kept_size);
  if (!bytes) return fail(std::move(bytes.error().message));
  if (reader.read_abridged_record(location, *bytes) == RecordReader::Outcome::kRecord) {
    return &reader.get_record();
  }
  return fail(reader.get_error().message);
}

WalDecoder::WalDecoder(CrcCheck crc_check) : state_(std::make_unique<State>(crc_check)) {}

WalDecoder::~WalDecoder() = default;

void WalDecoder::skip_large_state_effects() { state_->reader.skip_large_state_effects(); }

void WalDecoder::start_chunk(const WalCursor& cursor, ByteSpan chunk) {
  state_->error.reset();
  state_->abridged_reader = {};
  if (const auto header = find_abridged_header(chunk)) [[unlikely]]
    return state_->start_abridged_chunk(cursor, *header, chunk);
  state_->reader.start_stream(cursor);
  state_->reader.set_input(chunk);
  state_->chunk_size = chunk.size();
}

Result<const DecodedRecord*> WalDecoder::read_record() {
  RecordReader& reader = state_->reader;
  if (state_->error) [[unlikely]]
    return Failure(*state_->error);
  reader.release_large_record();
  if (state_->chunk_size == 0) [[unlikely]]
    return state_->read_abridged_record();
  const size_t unread_size = state_->chunk_size - reader.get_consumed_size();
  if (unread_size == 0) return nullptr;
  if (reader.has_switched_segment()) [[unlikely]] {
    return state_->fail(fmt::format("lsn={}: chunk has {} bytes after a segment switch record",
                                    get_cursor().last_record_lsn, unread_size));
  }
  const RecordReader::Outcome outcome = reader.read_record();
  if (outcome == RecordReader::Outcome::kRecord) [[likely]]
    return &reader.get_record();
  if (outcome != RecordReader::Outcome::kNeedsMoreBytes) {
    return state_->fail(reader.get_error().message);
  }
  return state_->fail(fmt::format("lsn={}: torn record: chunk ends after {} bytes of the record",
                                  get_cursor().end_lsn, unread_size));
}

const WalCursor& WalDecoder::get_cursor() const { return state_->reader.get_cursor(); }

Lsn get_stated_start_lsn(ByteSpan chunk) {
  if (const auto header = find_abridged_header(chunk)) return header->start_lsn;
  return Lsn{ByteReader(chunk).read_fixed<WalPageHeader>().page_lsn};
}

Result<WalCursor> validate_chunk(const WalCursor& cursor, ByteSpan chunk) {
  thread_local WalDecoder decoder;
  decoder.start_chunk(cursor, chunk);
  while (true) {
    ASSIGN_OR_RETURN(const DecodedRecord* record, decoder.read_record());
    if (record == nullptr) return decoder.get_cursor();
  }
}

std::string get_record_type_name(const WalRecord& record) {
  return get_record_type_name(record.major_version, record.resource_manager, record.info);
}

}  // namespace pagestore::postgres
