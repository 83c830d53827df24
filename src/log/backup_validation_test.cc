// The log refuses other WAL than that of its base backup, from any writer.
#include <gmock/gmock.h>

#include "log/leader/append_validation.h"
#include "postgres/backup_recovery.h"
#include "postgres/state/control_state.h"
#include "postgres/state/state_keys.h"
#include "postgres/wal_test_support.h"

namespace pagestore {
namespace {

using postgres::test_support::pack_values;
using testing::HasSubstr;

class BackupValidationTest : public testing::Test {
 protected:
  // The backup starts with its checkpoint record.
  void import_backup(Lsn end_lsn, bool has_end_record, uint32_t end_timeline = 1) {
    Page page{};
    store(page.data(),
          postgres::ControlState{.imported_backup = {start_lsn, start_lsn,
                                                     postgres::compute_checkpoint_crc(checkpoint),
                                                     end_timeline, has_end_record ? 1U : 0U}});
    postgres::WalCursor cursor = postgres::make_initial_cursor();
    cursor.consistent_lsn = end_lsn;
    const ImportChunk chunk{cursor.end_lsn, {}, {{postgres::kControlKey, Buffer::copy_from(page)}}};
    tail = validate_append({.import_lsn = kUnknownImportLsn}, chunk).value();
    tail = validate_append(tail, ImportEnd{cursor}).value();
  }

  // Returns the message of a refusal, or an empty string.
  std::string append_record(uint8_t info, Bytes main_data) {
    postgres::WalWriter writer(tail.cursor);
    postgres::test_support::append_record(writer, {postgres::kXlogId, info, std::move(main_data)});
    const auto result = validate_append(tail, WalChunk{tail.cursor.end_lsn, writer.take_chunk()});
    if (!result) return result.error().message;
    tail = *result;
    return "";
  }

  std::string append_checkpoint() {
    return append_record(postgres::kXlogOnlineCheckpoint, pack_values(checkpoint));
  }

  std::string append_promotion(uint32_t timeline) {
    return append_record(postgres::kXlogEndOfRecovery,
                         pack_values(int64_t{0}, timeline, tail.cursor.timeline));
  }

  const Lsn start_lsn = postgres::make_initial_cursor().end_lsn + 40;
  postgres::Checkpoint checkpoint{.redo_lsn = start_lsn, .timeline = 1, .previous_timeline = 1};
  LogTail tail;
};

TEST_F(BackupValidationTest, RequiresTheCheckpointOfTheBackup) {
  import_backup(kMaxLsn, /*has_end_record=*/true);
  EXPECT_THAT(append_record(postgres::kXlogBackupEnd, pack_values(start_lsn)),
              HasSubstr("no checkpoint record"));
  ++checkpoint.next_oid;
  EXPECT_THAT(append_checkpoint(), HasSubstr("checkpoint differs"));
  --checkpoint.next_oid;
  EXPECT_EQ(append_checkpoint(), "");
}

TEST_F(BackupValidationTest, PrimaryNeitherStopsNorSwitchesBeforeItsEndRecord) {
  import_backup(kMaxLsn, /*has_end_record=*/true);
  ASSERT_EQ(append_checkpoint(), "");
  ASSERT_EQ(append_record(postgres::kXlogBackupEnd, pack_values(start_lsn - 8)), "");
  EXPECT_THAT(append_promotion(2), HasSubstr("ends on timeline 1"));
  EXPECT_THAT(append_record(postgres::kXlogShutdownCheckpoint, pack_values(checkpoint)),
              HasSubstr("stopped before"));
  ASSERT_EQ(append_record(postgres::kXlogBackupEnd, pack_values(start_lsn)), "");
  EXPECT_EQ(append_promotion(2), "");
}

TEST_F(BackupValidationTest, PrimaryReachesItsEndOnlyWithTheEndRecord) {
  import_backup(start_lsn + 160, /*has_end_record=*/true);
  ASSERT_EQ(append_checkpoint(), "");
  EXPECT_THAT(append_checkpoint(), HasSubstr("no BACKUP_END"));
}

TEST_F(BackupValidationTest, StandbyReachesItsEndOnlyOnTheEndTimeline) {
  import_backup(start_lsn + 200, /*has_end_record=*/false, /*end_timeline=*/2);
  ASSERT_EQ(append_checkpoint(), "");
  EXPECT_THAT(append_checkpoint(), HasSubstr("ends on timeline 2"));
  EXPECT_THAT(append_promotion(3), HasSubstr("ends on timeline 2"));
  ASSERT_EQ(append_promotion(2), "");
  checkpoint.timeline = 2;
  EXPECT_EQ(append_checkpoint(), "");
  EXPECT_FALSE(tail.pending_backup);
}

TEST_F(BackupValidationTest, JournalOfVersion1AllowsNoSwitchBelowTheConsistencyPoint) {
  tail.cursor = postgres::make_initial_cursor();
  tail.cursor.consistent_lsn = start_lsn + 100;
  // The index replaces the four bytes of the fields that version 1 lacks.
  const Buffer record = encode(CheckpointRecord{.base = {tail}}, /*version=*/1);
  Bytes old_record(ByteSpan(record).subspan(3));
  *old_record.data() = 1;
  tail = std::get<CheckpointRecord>(decode_replica_record(std::move(old_record)).value()).base.tail;
  EXPECT_THAT(append_promotion(2), HasSubstr("ends on timeline 1"));
  ASSERT_EQ(append_checkpoint(), "");
  EXPECT_EQ(append_promotion(2), "");
}

}  // namespace
}  // namespace pagestore
