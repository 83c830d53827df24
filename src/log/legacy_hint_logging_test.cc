#include "log/legacy_hint_logging.h"

#include <gmock/gmock.h>

#include "postgres/control_file.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_test_support.h"

namespace pagestore {
namespace {

using postgres::HintLogging;

LogEntryPtr make_parameter_change(uint8_t has_wal_log_hints) {
  postgres::WalCursor cursor = postgres::make_initial_cursor();
  cursor.consistent_lsn = cursor.end_lsn;
  postgres::WalWriter writer(cursor);
  const postgres::ServerParameters parameters{.wal_level = 1,
                                              .has_wal_log_hints = has_wal_log_hints};
  postgres::test_support::append_record(writer, {postgres::kXlogId, postgres::kXlogParameterChange,
                                                 postgres::test_support::pack_values(parameters)});
  return std::make_shared<const LogEntry>(
      LogEntry{{}, cursor, AppendEntry{1, 1, WalChunk{cursor.end_lsn, writer.take_chunk()}}});
}

TEST(LegacyHintLoggingTest, ReplayEndsWithTheStoredState) {
  for (const HintLogging stored : {HintLogging::kOff, HintLogging::kOn}) {
    const LogEntryPtr entry =
        apply_legacy_hint_logging(make_parameter_change(1), {.hint_logging = stored});
    const auto end_cursor =
        validate_chunk(entry->start_cursor, entry->find_content<WalChunk>()->bytes);
    EXPECT_EQ(end_cursor.value().hint_logging, stored);
  }
}

TEST(LegacyHintLoggingTest, FindsTheRecordThatEnablesHints) {
  EXPECT_TRUE(enables_wal_log_hints(*make_parameter_change(1)));
  EXPECT_FALSE(enables_wal_log_hints(*make_parameter_change(0)));
}

}  // namespace
}  // namespace pagestore
