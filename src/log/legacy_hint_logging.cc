#include "log/legacy_hint_logging.h"

#include "postgres/wal_decoder.h"

namespace pagestore {

using postgres::HintLogging;

bool may_need_legacy_hint_logging(const LogEntry& entry) {
  return entry.start_cursor.hint_logging == HintLogging::kOff &&
         entry.start_cursor.consistent_lsn != Lsn{} && entry.find_content<WalChunk>() != nullptr;
}

bool enables_wal_log_hints(const LogEntry& entry) {
  postgres::WalCursor cursor = entry.start_cursor;
  cursor.hint_logging = HintLogging::kOffUntilParameterChange;
  postgres::WalDecoder decoder(postgres::WalDecoder::CrcCheck::kSkip);
  decoder.skip_large_state_effects();
  decoder.start_chunk(cursor, entry.find_content<WalChunk>()->bytes);
  while (decoder.read_record().value_or(nullptr) != nullptr) {
    if (decoder.get_cursor().hint_logging == HintLogging::kOn) return true;
  }
  return false;
}

LogEntryPtr apply_legacy_hint_logging(LogEntryPtr entry, const postgres::WalCursor& end_cursor) {
  if (end_cursor.hint_logging != HintLogging::kOn || !may_need_legacy_hint_logging(*entry)) {
    return entry;
  }
  auto copy = std::make_shared<LogEntry>(*entry);
  copy->start_cursor.hint_logging = HintLogging::kOffUntilParameterChange;
  return copy;
}

}  // namespace pagestore
