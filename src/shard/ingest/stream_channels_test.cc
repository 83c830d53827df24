#include "shard/ingest/stream_channels.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

TEST(StreamChannelsTest, ProbesOfAllStreamsShareOneRate) {
  Simulator simulator;
  Runtime& runtime = simulator.add_node("shard").get_runtime();
  const auto endpoint = RpcEndpoint::create(runtime);
  StreamChannels channels(runtime, *endpoint, [](const Address&, const RpcChannel&) {});
  const auto take_all_tokens = [&] {
    int token_count = 0;
    while (token_count < 10'000 && channels.take_probe_token()) ++token_count;
    return token_count;
  };
  EXPECT_EQ(take_all_tokens(), 128);
  simulator.run_for(100ms);
  EXPECT_EQ(take_all_tokens(), 25);
  simulator.run_for(1min);
  EXPECT_EQ(take_all_tokens(), 128);
}

}  // namespace
}  // namespace pagestore
