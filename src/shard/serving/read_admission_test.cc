#include "shard/serving/read_admission.h"

#include <gtest/gtest.h>

#include "runtime/concurrency.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

constexpr size_t kMaxBytes = 10 * kMiB;

class ReadAdmissionTest : public testing::Test {
 protected:
  ReadAdmissionTest() { CHECK(endpoint->listen("server:1")); }

  RpcChannelPtr open_channel() { return endpoint->open_channel("server:1"); }

  Task<> run_read(RpcChannelPtr channel, ReadAdmission::Request request) {
    Result<ReadAdmission::Ticket> ticket = co_await admission.reserve_bytes(channel, request);
    if (!ticket) {
      errors.push_back(ticket.error().code);
    } else {
      tickets.push_back(std::move(*ticket));
    }
  }

  // Returns the number of tickets that have been granted meanwhile. A null channel gives each read
  // its own.
  size_t start_reads(size_t read_count, const RpcChannelPtr& channel,
                     const ReadAdmission::Request& request) {
    const size_t initial_count = tickets.size();
    for (; read_count > 0; --read_count) {
      tasks.spawn(run_read(channel ? channel : open_channel(), request));
    }
    simulator.run_for(10ms);
    return tickets.size() - initial_count;
  }

  Simulator simulator;
  Runtime& runtime = simulator.add_node("server").get_runtime();
  std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(runtime);
  MemoryAccount account{runtime, SIZE_MAX};
  ReadAdmission admission{runtime, account, kMaxBytes};
  std::deque<ReadAdmission::Ticket> tickets;
  std::vector<ErrorCode> errors;
  TaskGroup tasks;
};

TEST_F(ReadAdmissionTest, ConnectionsShareTheLimitAndEachStartsOneRead) {
  EXPECT_EQ(start_reads(20, open_channel(), {DatabaseId{1}, kMiB}), 8);
  EXPECT_EQ(start_reads(20, open_channel(), {DatabaseId{1}, kMiB}), 2);
  EXPECT_EQ(start_reads(20, open_channel(), {DatabaseId{1}, kMiB}), 1);
  EXPECT_EQ(account.get_reserved_bytes(), 11 * kMiB);
}

TEST_F(ReadAdmissionTest, DatabaseWithManyConnectionsLeavesRoomAndItsReadsWait) {
  EXPECT_EQ(start_reads(100, nullptr, {DatabaseId{1}, kMiB}), 16);
  EXPECT_EQ(start_reads(100, nullptr, {DatabaseId{2}, kMiB}), 3);
  EXPECT_EQ(start_reads(2, nullptr, {DatabaseId{3}, 30 * kMiB}), 1);
  EXPECT_EQ(start_reads(1, nullptr, {DatabaseId{1}, kMiB, kNoDeadline, /*is_from_node=*/true}), 1);
  size_t finished_count = 0;
  for (; !tickets.empty(); ++finished_count) {
    tickets.pop_front();
    simulator.run_for(1ms);
  }
  EXPECT_EQ(finished_count, 203);
  EXPECT_EQ(account.get_reserved_bytes(), 0);
}

TEST_F(ReadAdmissionTest, WaitingReadFailsAtItsDeadline) {
  ASSERT_EQ(start_reads(1, nullptr, {DatabaseId{1}, 2 * kMaxBytes}), 1);
  EXPECT_EQ(start_reads(1, nullptr, {DatabaseId{1}, kMiB, runtime.get_time() + 1s}), 0);
  simulator.run_for(1s);
  EXPECT_EQ(errors, std::vector{ErrorCode::kOverloaded});
}

}  // namespace
}  // namespace pagestore
