// Moves real connections between threads, with and without TLS.
#include "net/side_channel.h"

#include <gtest/gtest.h>

#include <numeric>

#include "net/system_side_loop.h"
#include "net/temporary_credentials.h"

namespace pagestore {
namespace {

// The owner echoes padding, after the side loop has sent a Notice with the same content.
struct EchoRequest {
  static constexpr uint16_t kType = 1;
  using Response = Buffer;

  uint64_t number = 0;
  bool moves_channel = false;
  Buffer padding;
};

struct Notice {
  static constexpr uint16_t kType = 2;

  uint64_t number = 0;
  Buffer padding;
};

Buffer make_padding(uint64_t number, size_t byte_count) {
  std::vector<uint8_t> bytes(byte_count);
  std::iota(bytes.begin(), bytes.end(), static_cast<uint8_t>(number));
  return Buffer::copy_from(bytes);
}

// The client and the owner share the test's thread.
class SideChannelTest : public testing::TestWithParam<bool> {
 protected:
  SideChannelTest() {
    server_->handle_request<EchoRequest>(tasks_, std::bind_front(&SideChannelTest::echo, this));
    client_->handle_notification<Notice>([this](const Notice& notice, const RpcChannelPtr&) {
      EXPECT_EQ(notice.padding, make_padding(notice.number, notice.padding.size()));
      notice_numbers_.push_back(notice.number);
    });
    channel_ = client_->open_channel(server_->listen("127.0.0.1:0").value());
  }
  ~SideChannelTest() override { loop_->stop(); }

  Task<Result<Buffer>> echo(EchoRequest request, RpcChannelPtr channel) {
    accepted_channel_ = channel;
    ++request_count_;
    if (!request.moves_channel) co_return request.padding;
    mover_->move_channel(*channel);
    loop_->post_to_side([this, id = channel->get_id(),
                         notice = Notice{request.number, Buffer::copy_from(request.padding)}] {
      mover_->find_side_channel(id)->notify(notice);
    });
    co_return request.padding;
  }

  // Sends requests from 0 without waiting. Those from first_moving_number cause a Notice.
  Task<bool> exchange(uint64_t request_count, uint64_t first_moving_number) {
    const auto get_size = [](uint64_t number) { return number % 7 == 0 ? 700 * kKiB : number; };
    std::vector<Future<Result<Buffer>>> replies;
    replies.reserve(request_count);
    for (uint64_t number = 0; number < request_count; ++number) {
      replies.push_back(channel_->call(EchoRequest{number, number >= first_moving_number,
                                                   make_padding(number, get_size(number))},
                                       60s));
    }
    for (uint64_t number = 0; number < request_count; ++number) {
      const Result<Buffer> reply = co_await replies[number];
      if (!reply || *reply != make_padding(number, get_size(number))) co_return false;
      // The notice was posted before the reply.
      if (notice_numbers_.size() + first_moving_number <= number) co_return false;
    }
    co_return true;
  }

  bool wait_for(Future<bool> future) { return runtime_->run_task(await_future(std::move(future))); }
  static Task<bool> await_future(Future<bool> future) { co_return co_await future; }

  TemporaryCredentials credentials_;
  std::unique_ptr<SystemRuntime> runtime_ =
      SystemRuntime::create(GetParam() ? credentials_.load_node() : nullptr).value();
  std::unique_ptr<SideLoop> loop_ = create_side_loop(*runtime_, "side").value();
  std::unique_ptr<RpcEndpoint> server_ = RpcEndpoint::create(*runtime_);
  std::unique_ptr<RpcEndpoint> client_ = RpcEndpoint::create(*runtime_);
  std::optional<ChannelMover> mover_{std::in_place, *runtime_, *loop_};
  RpcChannelPtr channel_;
  RpcChannelPtr accepted_channel_;
  size_t request_count_ = 0;
  std::vector<uint64_t> notice_numbers_;
  TaskGroup tasks_;
};

TEST_P(SideChannelTest, MoveLosesAndReordersNoFrameInEitherDirection) {
  constexpr uint64_t kRequestCount = 200;
  constexpr uint64_t kFirstMovingNumber = 50;
  ASSERT_TRUE(runtime_->run_task(exchange(kRequestCount, kFirstMovingNumber)));
  std::vector<uint64_t> expected_numbers(kRequestCount - kFirstMovingNumber);
  std::iota(expected_numbers.begin(), expected_numbers.end(), kFirstMovingNumber);
  EXPECT_EQ(notice_numbers_, expected_numbers);
  EXPECT_TRUE(wait_for(accepted_channel_->wait_until_drained()));
  EXPECT_EQ(accepted_channel_->get_queued_bytes(), 0);
}

TEST_P(SideChannelTest, IdleChannelMovesOutsideOfItsHandlers) {
  ASSERT_TRUE(runtime_->run_task(exchange(1, 1)));
  mover_->move_channel(*accepted_channel_);
  EXPECT_TRUE(runtime_->run_task(exchange(10, 0)));
}

TEST_P(SideChannelTest, ClosureByPeerReachesOwner) {
  ASSERT_TRUE(runtime_->run_task(exchange(1, 1)));
  channel_->close();
  mover_->move_channel(*accepted_channel_);
  EXPECT_TRUE(wait_for(accepted_channel_->wait_until_closed()));
}

TEST_P(SideChannelTest, ClosureByOwnerDuringMoveReachesPeer) {
  ASSERT_TRUE(runtime_->run_task(exchange(1, 1)));
  mover_->move_channel(*accepted_channel_);
  accepted_channel_->close();
  EXPECT_TRUE(wait_for(channel_->wait_until_closed()));
}

TEST_P(SideChannelTest, DestructionClosesMovedChannels) {
  ASSERT_TRUE(runtime_->run_task(exchange(2, 0)));
  loop_->stop();
  mover_.reset();
  EXPECT_TRUE(accepted_channel_->is_closed());
  EXPECT_TRUE(wait_for(channel_->wait_until_closed()));
}

INSTANTIATE_TEST_SUITE_P(Tls, SideChannelTest, testing::Bool());

}  // namespace
}  // namespace pagestore
