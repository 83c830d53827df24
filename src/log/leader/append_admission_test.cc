// The credits of appends, through the requests of a simulated log server.
#include "log/leader/shard_credit.h"
#include "log/testing/log_scenario.h"

namespace pagestore::log_testing {
namespace {

using AppendFuture = Future<Result<AppendRequest::Response>>;

constexpr uint64_t kChannelId = 1;
constexpr ShardId kShardId{2};
constexpr DatabaseId kLightDatabaseId{2};

class AppendAdmissionTest : public testing::Test {
 protected:
  void report_progress() {
    get_worker().apply_progress(kChannelId,
                                {kDatabaseId, kShardId, log_.get_status()->cursor.end_lsn});
  }

  // Returns an append that waits for the shard's lag.
  AppendFuture start_throttled_append() {
    log_.append(1);
    report_progress();
    log_.append(1, 21 * kKiB);
    AppendFuture response = log_.call_leader(log_.make_append());
    log_.simulator.run_for(50ms);
    EXPECT_FALSE(response.is_ready());
    return response;
  }

  std::vector<AppendFuture> start_appends(size_t append_count, size_t byte_count) {
    std::vector<AppendFuture> responses;
    responses.reserve(append_count);
    for (size_t index = 0; index < append_count; ++index) {
      responses.push_back(log_.call_leader(log_.make_append(byte_count)));
    }
    return responses;
  }

  // Returns the first append of a second log that the same worker leads.
  AppendRequest create_light_log() {
    log_.publish(log_.make_first_route(kLightDatabaseId));
    const auto opened = log_.call(OpenWriterRequest{kLightDatabaseId}).value();
    postgres::WalWriter writer = make_wal_writer(opened.cursor);
    return {kLightDatabaseId, 1, {opened.writer_epoch, 1, make_chunk(writer, 1000)}};
  }

  LogWorker& get_worker() { return *log_.servers[0].worker; }
  ThrottleCause get_cause(DatabaseId database_id = kDatabaseId) {
    return get_worker().get_writer_throttle(database_id).cause;
  }

  LogScenario log_{{.max_unsynced_bytes = 512 * kKiB,
                    .max_uncommitted_bytes = 128 * kKiB,
                    .min_shard_lag_bytes = 20 * kKiB,
                    .max_waiting_append_bytes = 2 * kMiB,
                    .max_batch_bytes = 8 * kKiB}};
};

TEST_F(AppendAdmissionTest, ReportOfLaggingShardWakesAppendThatHasCostNoEvent) {
  AppendFuture response = start_throttled_append();
  const uint64_t event_count = log_.simulator.get_event_count();
  log_.simulator.run_for(200ms);
  EXPECT_LE(log_.simulator.get_event_count() - event_count, 10);
  const WriterThrottle throttle = get_worker().get_writer_throttle(kDatabaseId);
  EXPECT_EQ(throttle.cause, ThrottleCause::kShardLag);
  EXPECT_EQ(throttle.shard_id, kShardId);
  EXPECT_NEAR(throttle.duration_ms, 250, 5);

  report_progress();
  EXPECT_TRUE(log_.simulator.run_task(std::move(response), 10ms));
  log_.simulator.run_for(1s);
  EXPECT_EQ(get_cause(), ThrottleCause::kNone);
}

TEST_F(AppendAdmissionTest, ExpiryOfReportWakesAppend) {
  AppendFuture response = start_throttled_append();
  EXPECT_TRUE(log_.simulator.run_task(std::move(response), ShardCredit::kReportLifetime - 40ms));
}

TEST_F(AppendAdmissionTest, EndOfStreamWakesAppend) {
  AppendFuture response = start_throttled_append();
  get_worker().remove_progress(kDatabaseId, kChannelId + 1, std::nullopt);
  get_worker().remove_progress(kDatabaseId, kChannelId, ShardId{1});
  log_.simulator.run_for(50ms);
  EXPECT_FALSE(response.is_ready());
  get_worker().remove_progress(kDatabaseId, kChannelId, kShardId);
  EXPECT_TRUE(log_.simulator.run_task(std::move(response), 10ms));
}

TEST_F(AppendAdmissionTest, NewWriterDoesNotWaitBehindThrottledAppend) {
  AppendFuture response = start_throttled_append();
  EXPECT_TRUE(log_.call(OpenWriterRequest{kDatabaseId}, 10ms));
  EXPECT_EQ(get_error_code(log_.simulator.run_task(std::move(response), 10ms)), ErrorCode::kFenced);
}

TEST_F(AppendAdmissionTest, NewLeaderEndsWaitOfAppend) {
  AppendFuture response = start_throttled_append();
  log_.appoint(1);
  EXPECT_EQ(get_error_code(log_.simulator.run_task(std::move(response), 10ms)),
            ErrorCode::kNotLeader);
}

TEST_F(AppendAdmissionTest, AppendsThatWaitForReplicationKeepTheirOrder) {
  for (const size_t index : {1, 2}) log_.servers[index].node.pause();
  std::vector<AppendFuture> responses = start_appends(100, 5000);
  log_.simulator.run_for(100ms);
  EXPECT_EQ(get_cause(), ThrottleCause::kReplication);
  for (const size_t index : {1, 2}) log_.servers[index].node.resume();
  // These arrive while the earlier ones are being granted.
  for (int count = 0; count < 200; ++count, log_.simulator.run_for(50us)) {
    responses.push_back(log_.call_leader(log_.make_append()));
  }
  for (AppendFuture& response : responses) {
    ASSERT_TRUE(log_.simulator.run_task(std::move(response)));
  }
  log_.expect_complete_log(0);
}

TEST_F(AppendAdmissionTest, SlowJournalDelaysOnlyLogThatFillsIt) {
  const AppendRequest light_append = create_light_log();
  log_.append(1);
  log_.simulator.run_for(1s);
  log_.servers[0].node.get_disk().get_faults() = {500ms, 500ms};
  std::vector<AppendFuture> responses = start_appends(100, 10'000);
  log_.simulator.run_for(200ms);
  EXPECT_EQ(get_cause(), ThrottleCause::kJournalWrites);
  EXPECT_TRUE(log_.call(light_append, 10ms));
  EXPECT_EQ(get_cause(kLightDatabaseId), ThrottleCause::kNone);
  EXPECT_TRUE(log_.simulator.run_task(std::move(responses.back())));
}

TEST_F(AppendAdmissionTest, WaitingAppendsOfOneLogLeaveMemoryForOthers) {
  const AppendRequest light_append = create_light_log();
  const AppendFuture first_response = start_throttled_append();
  std::vector<AppendFuture> responses = start_appends(300, 10'000);
  EXPECT_EQ(get_error_code(log_.simulator.run_task(std::move(responses.back()), 100ms)),
            ErrorCode::kOverloaded);
  EXPECT_TRUE(log_.call(light_append, 10ms));
  EXPECT_FALSE(first_response.is_ready());
}

}  // namespace
}  // namespace pagestore::log_testing
