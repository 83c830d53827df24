#include <gtest/gtest.h>

#include "log/testing/log_scenario.h"
#include "protocol/server_record.h"
#include "protocol/standby_messages.h"
#include "protocol/writer_messages.h"

namespace pagestore::log_testing {
namespace {

const compute::ServerRecord kRecord{.server_id = 7, .lease = 3s};
const Duration kStaleDuration = kRecord.get_max_stale_duration();

class TakeoverTest : public testing::Test {
 protected:
  TakeoverTest() {
    save_files({{std::string(compute::kServerRecordPath), kRecord.format_text()}});
    announce(log_.writer_epoch);
  }

  void save_files(std::vector<ComputeFiles::File> files) {
    ASSERT_TRUE(log_.call(SaveComputeFilesRequest{
        kDatabaseId, log_.writer_epoch, {.version = ++file_version_, .files = std::move(files)}}));
  }
  AnnounceComputeRequest::Response announce(uint64_t writer_epoch) {
    return log_.call(AnnounceComputeRequest{kDatabaseId, writer_epoch}).value();
  }
  // Returns true if any answer has shown a vacancy.
  bool watch_for(Duration duration, const std::function<void()>& after_request = [] {}) {
    bool was_vacant = false;
    const TimePoint end_time = log_.simulator.get_time() + duration;
    while (log_.simulator.get_time() < end_time) {
      was_vacant |= log_.call(WatchWriterRequest{kDatabaseId}).value().is_vacant;
      after_request();
      log_.simulator.run_for(kWriterWatchInterval);
    }
    return was_vacant;
  }
  bool take_over() {
    return log_.call(TakeOverRequest{kDatabaseId, log_.writer_epoch}).value().is_opened;
  }

  LogScenario log_;
  uint64_t file_version_ = 0;
};

TEST_F(TakeoverTest, OneStandbyTakesOverAfterTheLeaseAndNeedsNoFurtherWait) {
  EXPECT_FALSE(watch_for(kStaleDuration - 200ms));
  EXPECT_FALSE(take_over());
  EXPECT_TRUE(watch_for(400ms));
  EXPECT_TRUE(take_over());
  EXPECT_FALSE(take_over());
  EXPECT_FALSE(log_.call(TakeOverRequest{kDatabaseId, log_.writer_epoch + 1}).value().is_opened);
  EXPECT_NE(announce(log_.writer_epoch).active_writer_epoch, log_.writer_epoch);
  EXPECT_GE(*announce(log_.writer_epoch + 1).predecessor_silence_ms * 1ms, kStaleDuration);
}

TEST_F(TakeoverTest, AnnouncementsAndAppendsRenewTheLease) {
  EXPECT_FALSE(watch_for(2 * kStaleDuration, [this] { announce(log_.writer_epoch); }));
  EXPECT_FALSE(watch_for(2 * kStaleDuration, [this] { log_.append(1); }));
  EXPECT_FALSE(take_over());
  EXPECT_TRUE(*announce(log_.writer_epoch).has_standby);
  log_.open_writer();
  EXPECT_LT(*announce(log_.writer_epoch).predecessor_silence_ms, 500U);
}

TEST_F(TakeoverTest, ComputeWithoutAnEpochGetsTheSilenceOfAllWriters) {
  log_.simulator.run_for(kStaleDuration);
  EXPECT_GE(*announce(0).predecessor_silence_ms * 1ms, kStaleDuration - 1ms);
  announce(log_.writer_epoch);
  EXPECT_LT(*announce(0).predecessor_silence_ms, 500U);
}

TEST_F(TakeoverTest, WriterThatReturnsBeforeTheTakeoverKeepsTheLog) {
  EXPECT_TRUE(watch_for(2 * kStaleDuration));
  announce(log_.writer_epoch);
  EXPECT_FALSE(take_over());
}

TEST_F(TakeoverTest, NewLeaderCountsTheLeaseFromItsElection) {
  EXPECT_FALSE(watch_for(kStaleDuration - 500ms));
  log_.appoint(1);
  EXPECT_FALSE(watch_for(kStaleDuration - 200ms));
  EXPECT_TRUE(watch_for(1s));
}

TEST_F(TakeoverTest, WriterGetsTimeToReturnAfterAnOutageOfTheLeader) {
  log_.simulator.run_for(3 * kStaleDuration);
  EXPECT_FALSE(*announce(0).has_standby);
  EXPECT_FALSE(take_over());
  EXPECT_FALSE(watch_for(1800ms));
  EXPECT_TRUE(watch_for(400ms));
}

TEST_F(TakeoverTest, RemovalOfTheServerRecordEndsTheLeaseAtOnce) {
  save_files({});
  EXPECT_TRUE(take_over());
  EXPECT_FALSE(log_.call(TakeOverRequest{kDatabaseId, log_.writer_epoch + 1}).value().is_opened);
}

}  // namespace
}  // namespace pagestore::log_testing
