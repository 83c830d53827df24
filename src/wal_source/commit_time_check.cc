#include "wal_source/commit_time_check.h"

#include "postgres/control_file.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/timestamp.h"
#include "postgres/transaction_record.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_format.h"

namespace pagestore::wal_source {
namespace {

using namespace postgres;

// Returns the timestamp of the record that starts the last timeline, or 0. cursor identifies the
// cluster.
Result<int64_t> read_promotion_time(SegmentDirectory& directory, WalCursor cursor) {
  const TimelineRange& range = directory.get_history().back();
  cursor.end_lsn = range.start_lsn;
  cursor.last_record_lsn = Lsn{};
  cursor.timeline = range.timeline;
  std::array<uint8_t, 512> bytes{};
  size_t size = 0;
  for (size_t read_size = 1; read_size != 0 && size < bytes.size(); size += read_size) {
    ASSIGN_OR_RETURN(read_size,
                     directory.read_at(range.start_lsn + size, std::span(bytes).subspan(size)));
  }
  WalDecoder decoder;
  decoder.start_chunk(cursor, ByteSpan(bytes).first(size));
  const DecodedRecord* decoded = decoder.read_record().value_or(nullptr);
  if (decoded == nullptr || decoded->record.resource_manager != kXlogId) return 0;
  const ByteSpan data = decoded->record.main_data;
  if (decoded->record.info == kXlogEndOfRecovery && data.size() >= sizeof(int64_t))
    return load<int64_t>(data.data());
  if (decoded->record.info == kXlogShutdownCheckpoint && data.size() >= sizeof(Checkpoint))
    return make_timestamp(load<Checkpoint>(data.data()).unix_time).microseconds;
  return 0;
}

}  // namespace

Status check_commit_times(SegmentDirectory& directory, const WalChunk& chunk) {
  const TimelineRange& range = directory.get_history().back();
  if (range.start_lsn == Lsn{} || chunk.start_cursor.end_lsn == Lsn{}) return {};
  ASSIGN_OR_RETURN(const int64_t promotion_time, read_promotion_time(directory, chunk.end_cursor));
  WalDecoder decoder(WalDecoder::CrcCheck::kSkip);
  decoder.start_chunk(chunk.start_cursor, chunk.bytes);
  while (const DecodedRecord* decoded = decoder.read_record().value_or(nullptr)) {
    const WalRecord& record = decoded->record;
    TransactionEnd end;
    // The aborts that a compute appends at its start have the timestamp 0.
    if (record.start_lsn < range.start_lsn || record.resource_manager != kTransactionId ||
        !is_transaction_end(record.info) || !parse_transaction_end(record, end) ||
        end.timestamp <= 0 || end.timestamp >= promotion_time) {
      continue;
    }
    return make_error(ErrorCode::kInvalidWal,
                      "the transaction that ends at lsn={} is {} microseconds older than the start "
                      "of timeline {}",
                      record.start_lsn, promotion_time - end.timestamp, range.timeline);
  }
  return {};
}

}  // namespace pagestore::wal_source
