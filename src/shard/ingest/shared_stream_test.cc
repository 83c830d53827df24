// SharedStreamReceiver and StreamMerger, against a scripted log worker.
#include <gmock/gmock.h>

#include "base/compression.h"
#include "shard/ingest/stream_channels.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

using testing::ElementsAre;

constexpr uint64_t kToken = 17;
const Address kLogAddress = "log:1";

StreamFrame make_frame(uint64_t index, size_t piece_bytes = 1) {
  Bytes pieces;
  pieces.resize(piece_bytes);
  return {.to = {.index = index}, .batches = {{.pieces = std::move(pieces)}}};
}

class SharedStreamTest : public testing::Test {
 protected:
  SharedStreamTest() {
    CHECK(log_endpoint->listen(kLogAddress));
    log_endpoint->handle_notification<StreamDemand>(
        [this](const StreamDemand& /*demand*/, const RpcChannelPtr& channel) {
          own_channel = channel;
          channel->notify(SharedStreamOffer{kToken});
        });
    log_endpoint->handle_notification<SharedStreamState>(
        [this](const SharedStreamState& state, const RpcChannelPtr& connection) {
          EXPECT_EQ(state.token, kToken);
          shared_connection = connection;
          enabled_states.push_back(state.is_enabled);
        });
    channels.get_channel(kLogAddress)->notify(StreamDemand{});
    CHECK(simulator.run_until([this] { return shared_connection != nullptr; }, 1s));
  }

  template <typename Message>
  void send_and_run(const RpcChannelPtr& channel, const Message& message) {
    channel->notify(message);
    simulator.run_for(5ms);
  }

  void send_shared_frame(uint64_t fence_count, StreamFrame frame) {
    send_and_run(shared_connection, SharedStreamFrame{kToken, fence_count, std::move(frame)});
  }

  Simulator simulator;
  const std::unique_ptr<RpcEndpoint> log_endpoint =
      RpcEndpoint::create(simulator.add_node("log").get_runtime());
  RpcChannelPtr own_channel;
  RpcChannelPtr shared_connection;
  std::vector<bool> enabled_states;

  SimulatedNode& shard_node = simulator.add_node("shard");
  Runtime& runtime = shard_node.get_runtime();
  const CallbackPoster post = std::bind_front(&Runtime::post, &runtime);
  const std::unique_ptr<RpcEndpoint> receiver_endpoint = RpcEndpoint::create(runtime);
  SharedStreamReceiver receiver{runtime, *receiver_endpoint, post};
  const std::unique_ptr<RpcEndpoint> worker_endpoint = RpcEndpoint::create(runtime);
  std::vector<uint64_t> indexes;
  size_t closure_count = 0;
  StreamChannels channels{runtime,
                          *worker_endpoint,
                          [this](const Address&, const RpcChannel&) { ++closure_count; },
                          [this](const StreamFrame& frame, const RpcChannelPtr& /*channel*/) {
                            indexes.push_back(frame.to.index);
                          },
                          {&receiver, post}};
};

TEST_F(SharedStreamTest, SharedFrameWaitsForEarlierMessagesOfChannel) {
  send_shared_frame(1, make_frame(2));
  send_and_run(own_channel, make_frame(1));
  EXPECT_THAT(indexes, ElementsAre(1));
  send_and_run(own_channel, StreamFence{0});
  EXPECT_THAT(indexes, ElementsAre(1, 2));
}

TEST_F(SharedStreamTest, ChannelWaitsForEarlierSharedFrames) {
  own_channel->notify(StreamFence{0});
  own_channel->notify(StreamFence{2});
  own_channel->notify(make_frame(3));
  send_and_run(own_channel, StreamFence{2});
  send_shared_frame(1, make_frame(1));
  EXPECT_THAT(indexes, ElementsAre(1));
  EXPECT_TRUE(channels.is_transferring_frame(kLogAddress));
  shared_connection->notify(SharedStreamFrame{kToken, 1, make_frame(2)});
  send_shared_frame(3, make_frame(4));
  EXPECT_THAT(indexes, ElementsAre(1, 2, 3, 4));
  EXPECT_FALSE(channels.is_transferring_frame(kLogAddress));
}

TEST_F(SharedStreamTest, WorkerWithBacklogLeavesSharedConnectionUntilItHasCaughtUp) {
  for (uint64_t index = 1; index <= 5; ++index) {
    send_shared_frame(1, make_frame(index, SharedStreamReceiver::kMaxBacklogBytes / 4));
  }
  simulator.run_for(2s);
  EXPECT_THAT(enabled_states, ElementsAre(true, false));
  own_channel->notify(StreamFence{0});
  simulator.run_for(2s);
  EXPECT_THAT(indexes, ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(enabled_states, ElementsAre(true, false, true));
  EXPECT_EQ(closure_count, 0);
}

TEST_F(SharedStreamTest, ClosureOfSharedConnectionClosesPausedChannel) {
  send_and_run(own_channel, StreamFence{1});
  shared_connection->close();
  simulator.run_for(5ms);
  EXPECT_EQ(closure_count, 1);
}

TEST_F(SharedStreamTest, SilenceOfSharedConnectionClosesChannel) {
  simulator.run_for(10s);
  EXPECT_EQ(closure_count, 0);
  shared_connection->set_reading_paused(true);
  simulator.run_for(4s);
  EXPECT_EQ(closure_count, 1);
}

TEST_F(SharedStreamTest, SharedConnectionClosesWithItsLastChannel) {
  own_channel->close();
  simulator.run_for(5ms);
  EXPECT_TRUE(shared_connection->is_closed());
}

TEST_F(SharedStreamTest, ChannelYieldsAfterEachLargeDecompression) {
  Bytes compressed;
  append_frame(compressed, std::vector<uint8_t>(kMiB), Compression::kLz4);
  const StreamFrame frame{.batches = {{.pieces = std::move(compressed), .is_compressed = true}}};
  shard_node.set_max_step_bytes(2 * kMiB);
  for (int count = 0; count < 10; ++count) own_channel->notify(frame);
  simulator.run_for(5ms);
  EXPECT_EQ(indexes.size(), 10);
}

TEST_F(SharedStreamTest, MalformedCompressedBatchClosesChannel) {
  StreamFrame frame = make_frame(1, 100);
  frame.batches[0].is_compressed = true;
  send_and_run(own_channel, StreamFence{0});
  send_shared_frame(1, frame);
  EXPECT_THAT(indexes, testing::IsEmpty());
  EXPECT_EQ(closure_count, 1);
}

}  // namespace
}  // namespace pagestore
