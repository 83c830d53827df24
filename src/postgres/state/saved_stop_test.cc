#include "postgres/state/saved_stop.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

constexpr Lsn kBackupStartLsn{0x1000028};

ControlState replay_marked_checkpoint(const WalCursor& cursor) {
  WalWriter writer(cursor);
  append_marked_checkpoint(writer, {.timeline = 1}, kBackupStartLsn);
  const Bytes chunk = writer.take_chunk();
  WalDecoder decoder;
  decoder.start_chunk(cursor, chunk);
  const WalRecord& record = decoder.read_record().value()->record;
  ControlState state{.format_version = ControlState::kFormatVersion,
                     .backup_start_lsn = kBackupStartLsn};
  update_control_state(state, record.resource_manager, record.info, record.main_data,
                       record.end_lsn);
  EXPECT_EQ(state.checkpoint.redo_lsn, record.start_lsn);
  return state;
}

TEST(SavedStopTest, MarkIsVoidInACopyAfterAPromotionAndInAnotherImport) {
  // The record follows the header of a segment.
  const ControlState state = replay_marked_checkpoint(make_initial_cursor());
  EXPECT_TRUE(has_saved_stop(state));
  EXPECT_FALSE(has_saved_stop({}));

  ControlState next_start = state;
  next_start.checkpoint.redo_lsn = state.checkpoint.redo_lsn + 16 * kMiB;
  EXPECT_FALSE(has_saved_stop(next_start));
  ControlState promoted = state;
  ++promoted.checkpoint.timeline;
  EXPECT_FALSE(has_saved_stop(promoted));
  ControlState other_import = state;
  other_import.backup_start_lsn = kBackupStartLsn + 8;
  EXPECT_FALSE(has_saved_stop(other_import));
}

TEST(SavedStopTest, ChangesAreStoreRecordsFromVersion9) {
  for (const uint32_t version : {8, 9}) {
    const WalCursor cursor = make_initial_cursor();
    WalWriter writer(cursor);
    UnloggedRecordWriter(writer, version).append_main_truncation({{1663, 5}, 16384}, 7);
    const Bytes chunk = writer.take_chunk();
    WalDecoder decoder;
    decoder.start_chunk(cursor, chunk);
    const auto* decoded = decoder.read_record().value();
    ASSERT_TRUE(decoded->effects.truncation);
    EXPECT_EQ(load<BlockNumber>(decoded->record.main_data.data()), 7);
    const auto header =
        load<RecordHeader>(chunk.data() + (decoded->record.start_lsn - cursor.end_lsn));
    EXPECT_EQ(header.resource_manager, version == 8 ? kStorageId : kGistId);
  }
}

}  // namespace
}  // namespace pagestore::postgres
