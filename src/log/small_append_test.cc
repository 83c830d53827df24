// The requests and writes that the small appends of many logs cost. See journal/small-appends.md.
#include "base/metrics.h"
#include "log/testing/log_scenario.h"
#include "log/testing/loop_utilization.h"

namespace pagestore::log_testing {
namespace {

class SmallAppendTest : public ::testing::Test, protected LogScenario {
 protected:
  // For each append, summed over the three servers.
  struct Costs {
    double request_count = 0;
    double frame_count = 0;
  };

  SmallAppendTest() : LogScenario(LogOptions{}) {
    history.has_subscribers = false;
    for (LogServer& server : servers) server.node.get_disk().get_faults() = {100us, 100us};
  }

  void create_logs(size_t log_count) {
    for (size_t index = 0; index < log_count; ++index) {
      const DatabaseId id{2 + index};
      publish(make_first_route(id, index % servers.size()));
      const auto opened = call(OpenWriterRequest{id}).value();
      logs_.push_back({id, opened.writer_epoch, make_wal_writer(opened.cursor)});
    }
    simulator.run_for(1s);
  }

  // The logs take turns, and each appends once in log_interval.
  Costs measure_costs(Duration log_interval, size_t byte_count = 8 * kKiB) {
    constexpr size_t kAppendCount = 300;
    const auto get_costs = [] {
      return Costs{get_counter("log_replication_requests_total", "").Value(),
                   get_counter("log_journal_frames_total", "").Value()};
    };
    const Costs start = get_costs();
    std::vector<Future<Result<AppendRequest::Response>>> replies;
    for (size_t index = 0; index < kAppendCount; ++index) {
      Log& log = logs_[index % logs_.size()];
      replies.push_back(call_leader(AppendRequest{
          log.id, 1, {log.writer_epoch, ++log.sequence, make_chunk(log.writer, byte_count)}}));
      simulator.run_for(log_interval / std::ssize(logs_));
    }
    for (auto& reply : replies) EXPECT_TRUE(simulator.run_task(std::move(reply)));
    const Costs end = get_costs();
    const Costs costs{(end.request_count - start.request_count) / kAppendCount,
                      (end.frame_count - start.frame_count) / kAppendCount};
    fmt::print("request_count={:.2f} frame_count={:.2f}\n", costs.request_count, costs.frame_count);
    return costs;
  }

  bool have_followers_last_commit() {
    const auto get_position = [](LogServer& server) {
      return server.worker->find_status(kDatabaseId)->commit_position;
    };
    return get_position(servers[1]) == get_position(servers[0]) &&
           get_position(servers[2]) == get_position(servers[0]);
  }

 private:
  struct Log {
    DatabaseId id;
    uint64_t writer_epoch = 0;
    postgres::WalWriter writer;
    uint64_t sequence = 0;
  };

  std::vector<Log> logs_;
};

TEST_F(SmallAppendTest, NextEntryCarriesCommitIndexToFollowerWithoutSubscribers) {
  create_logs(3);
  EXPECT_EQ(measure_costs(20ms).request_count, 2);
  history.has_subscribers = true;
  EXPECT_GE(measure_costs(20ms).request_count, 3.9);
}

TEST_F(SmallAppendTest, LateCommitIndexesOfManyLogsShareRequests) {
  create_logs(150);
  EXPECT_LE(measure_costs(200ms).request_count, 2.4);
}

TEST_F(SmallAppendTest, FollowerLearnsOfLastCommitWithoutFurtherEntry) {
  for (const Duration pause : {0ms, 10ms, 21ms, 23ms, 43ms, 100ms}) {
    append(1);
    simulator.run_for(pause);
    append(1);
    simulator.run_for(48ms);
    EXPECT_TRUE(have_followers_last_commit()) << "pause_ms=" << pause / 1ms;
  }
}

TEST_F(SmallAppendTest, FollowerWithNewSubscriberLearnsOfCommitAtOnce) {
  append(1);
  history.has_subscribers = true;
  append(1);
  simulator.run_for(4ms);
  EXPECT_TRUE(have_followers_last_commit());
}

TEST_F(SmallAppendTest, LogsShareFramesOnlyOnBusyLoop) {
  create_logs(30);
  EXPECT_GE(measure_costs(20ms).frame_count, 2.9);
  const ScopedLoopUtilization utilization(65);
  EXPECT_LE(measure_costs(20ms).frame_count, 1.1);
}

TEST_F(SmallAppendTest, LargeEntriesWaitForNoOther) {
  create_logs(30);
  const ScopedLoopUtilization utilization(100);
  EXPECT_GE(measure_costs(30ms, 64 * kKiB).frame_count, 2.9);
}

TEST_F(SmallAppendTest, EntriesOfSingleLogWaitForNoOther) {
  create_logs(1);
  const ScopedLoopUtilization utilization(100);
  EXPECT_GE(measure_costs(1ms).frame_count, 2.9);
}

}  // namespace
}  // namespace pagestore::log_testing
