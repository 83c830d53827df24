#include "shard/replay_admission.h"

#include <gtest/gtest.h>

#include <map>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

class ReplayAdmissionTest : public testing::Test {
 protected:
  using ReplayPtr = std::shared_ptr<ReplayAdmission::Replay>;

  // Requests the databases from 1 to count.
  void request_replays(uint64_t count) {
    for (uint64_t id = 1; id <= count; ++id) {
      replays_[id] = admission_.request_replay(DatabaseId{id});
      tasks_.spawn(record_start(id));
    }
  }

  Task<> record_start(uint64_t id) {
    co_await replays_.at(id)->wait_for_start();
    running_ids_.push_back(id);
  }

  // Ends the running replays after reply_delay. Returns how many start in their place.
  size_t run_round(Duration reply_delay) {
    simulator_.run_for(reply_delay);
    for (const uint64_t id : std::exchange(running_ids_, {})) {
      replays_.at(id)->record_subscription_reply();
      replays_.erase(id);
    }
    simulator_.run_for(1ms);
    return running_ids_.size();
  }

  Simulator simulator_{1};
  ReplayAdmission admission_{simulator_.add_node("node").get_runtime()};
  std::map<uint64_t, ReplayPtr> replays_;
  std::vector<uint64_t> running_ids_;
  TaskGroup tasks_;
};

TEST_F(ReplayAdmissionTest, LimitDoublesAfterPromptRepliesAndHalvesAfterLateOnes) {
  request_replays(1000);
  EXPECT_EQ(running_ids_.size(), 4);
  for (const size_t expected_count : {8, 16, 32, 64, 64})
    EXPECT_EQ(run_round(10ms), expected_count);
  for (const size_t expected_count : {32, 16, 8, 4, 2, 1, 1})
    EXPECT_EQ(run_round(300ms), expected_count);
}

TEST_F(ReplayAdmissionTest, ReplayWithWaitingReadStartsFirst) {
  request_replays(100);
  replays_.at(100)->record_waiting_read();
  run_round(300ms);
  EXPECT_EQ(running_ids_, (std::vector<uint64_t>{100, 5}));
}

TEST_F(ReplayAdmissionTest, InterruptedReplaysDoNotRaiseTheLimit) {
  request_replays(100);
  for (const uint64_t id : running_ids_) replays_.at(id)->record_interruption();
  EXPECT_EQ(run_round(10ms), 4);
}

TEST_F(ReplayAdmissionTest, LimitDoesNotGrowWhileAnotherReplyIsLate) {
  request_replays(100);
  replays_.at(1)->record_subscription_reply();
  simulator_.run_for(300ms);
  replays_.erase(1);
  simulator_.run_for(1ms);
  EXPECT_EQ(running_ids_, (std::vector<uint64_t>{1, 2, 3, 4, 5}));
}

TEST_F(ReplayAdmissionTest, OneOtherReplayStartsBesideReplayWithWaitingRead) {
  request_replays(100);
  replays_.at(100)->record_waiting_read();
  EXPECT_EQ(run_round(10ms), 2);
  EXPECT_EQ(running_ids_, (std::vector<uint64_t>{100, 5}));
  EXPECT_EQ(run_round(10ms), 10);
}

TEST_F(ReplayAdmissionTest, ReplicasOfOneDatabaseShareTheirReplay) {
  request_replays(5);
  EXPECT_EQ(admission_.request_replay(DatabaseId{1}), replays_.at(1));
}

TEST_F(ReplayAdmissionTest, StalledReplaysStopCountingAfterOneSecond) {
  request_replays(100);
  for (const uint64_t id : running_ids_) replays_.at(id)->record_subscription_reply();
  simulator_.run_for(999ms);
  EXPECT_EQ(running_ids_.size(), 4);
  simulator_.run_for(2ms);
  EXPECT_EQ(running_ids_.size(), 4 + 8);
}

}  // namespace
}  // namespace pagestore
