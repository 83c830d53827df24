// A branch point has the last record with a timestamp, which tells two histories apart.
#include "log/testing/log_scenario.h"
#include "protocol/branch_messages.h"

namespace pagestore::log_testing {
namespace {

postgres::RecordIdentity append_commit(LogScenario& log) {
  const Lsn start_lsn = log.wal_writer.get_cursor().end_lsn;
  postgres::test_support::append_record(
      log.wal_writer, {.resource_manager = postgres::kTransactionId,
                       .main_data = postgres::test_support::pack_values(log.sequence)});
  const WalChunk chunk{start_lsn, log.wal_writer.take_chunk()};
  EXPECT_TRUE(log.call(AppendRequest{kDatabaseId, 1, {log.writer_epoch, ++log.sequence, chunk}}));
  const postgres::WalCursor cursor = log.wal_writer.get_cursor();
  return {cursor.last_record_lsn, cursor.last_record_crc};
}

// The parameter is the number of later appends. The second moves the point into the archive.
class BranchPointTest : public testing::TestWithParam<size_t> {};

TEST_P(BranchPointTest, HasTheLastCommitOfAnEarlierEntry) {
  LogScenario log;
  log.append(2);
  const postgres::RecordIdentity commit = append_commit(log);
  log.append(3);
  const Lsn lsn = log.wal_writer.get_cursor().end_lsn;
  append_commit(log);
  log.append(GetParam());
  log.simulator.run_for(5s);

  const auto response = log.call(PrepareBranchRequest{kDatabaseId, lsn});
  ASSERT_TRUE(response && response->point);
  EXPECT_EQ(response->point->last_timed_record.start_lsn, commit.start_lsn);
  EXPECT_EQ(response->point->last_timed_record.crc, commit.crc);
}

INSTANTIATE_TEST_SUITE_P(LaterAppendCounts, BranchPointTest, testing::Values(0, 500));

}  // namespace
}  // namespace pagestore::log_testing
