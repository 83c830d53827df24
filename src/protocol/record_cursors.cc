#include "protocol/record_cursors.h"

#include <deque>

#include "postgres/wal_decoder.h"
#include "postgres/wal_files.h"

namespace pagestore {

Result<RecordCursors> list_record_cursors(const LogEntry& entry, Lsn lsn) {
  RecordCursors result{entry.position.lsn, {entry.start_cursor}};
  const auto* const chunk = entry.find_content<WalChunk>();
  result.has_wal_at_lsn = chunk != nullptr && chunk->start_lsn <= lsn && lsn <= result.end_lsn;
  if (!result.has_wal_at_lsn) return result;
  std::deque<postgres::WalCursor> cursors;
  postgres::WalDecoder decoder(postgres::WalDecoder::CrcCheck::kSkip);
  decoder.start_chunk(entry.start_cursor, chunk->bytes);
  while (decoder.get_cursor().end_lsn == Lsn{} || get_next_record_lsn(decoder.get_cursor()) < lsn) {
    ASSIGN_OR_RETURN(const postgres::DecodedRecord* record, decoder.read_record());
    if (record == nullptr) break;
    if (cursors.size() == RecordCursors::kMaxCursorCount) cursors.pop_front();
    cursors.push_back(decoder.get_cursor());
  }
  result.cursors.insert(result.cursors.end(), cursors.begin(), cursors.end());
  return result;
}

}  // namespace pagestore
