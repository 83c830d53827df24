#include "postgres/wal_decoder.h"

#include "postgres/record_reader.h"

namespace pagestore::postgres {

struct WalDecoder::State {
  explicit State(CrcCheck crc_check) : reader(crc_check) {}

  // Records the failure, which read_record then repeats until the next chunk.
  Failure fail(std::string message) {
    error = Error{ErrorCode::kInvalidWal, std::move(message)};
    return Failure(*error);
  }

  RecordReader reader;
  size_t chunk_size = 0;
  std::optional<Error> error;
};

WalDecoder::WalDecoder(CrcCheck crc_check) : state_(std::make_unique<State>(crc_check)) {}

WalDecoder::~WalDecoder() = default;

void WalDecoder::start_chunk(const WalCursor& cursor, ByteSpan chunk) {
  state_->reader.start_stream(cursor);
  state_->reader.set_input(chunk);
  state_->chunk_size = chunk.size();
  state_->error.reset();
}

Result<const DecodedRecord*> WalDecoder::read_record() {
  RecordReader& reader = state_->reader;
  if (state_->error) [[unlikely]]
    return Failure(*state_->error);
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

Result<WalCursor> validate_chunk(const WalCursor& cursor, ByteSpan chunk) {
  thread_local WalDecoder decoder;
  decoder.start_chunk(cursor, chunk);
  while (true) {
    ASSIGN_OR_RETURN(const DecodedRecord* record, decoder.read_record());
    if (record == nullptr) return decoder.get_cursor();
  }
}

std::string get_record_type_name(const WalRecord& record, uint16_t major_version) {
  return get_record_type_name(major_version, record.resource_manager, record.info);
}

}  // namespace pagestore::postgres
