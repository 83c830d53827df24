// Runs each test on the simulator and on the operating system's sockets with and without TLS.
#include "net/rpc.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <filesystem>
#include <ranges>
#include <thread>

#include "net/rpc_channel.h"
#include "net/system_runtime.h"
#include "net/temporary_credentials.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

using testing::HasSubstr;

struct EchoRequest {
  static constexpr uint16_t kType = 1;
  using Response = Buffer;
  Buffer content;
};

struct BlockingRequest {
  static constexpr uint16_t kType = 2;
  using Response = EmptyResponse;
};

struct GenerateRequest {
  static constexpr uint16_t kType = 3;
  using Response = Buffer;
  uint64_t byte_count = 0;
};

struct NumberNotification {
  static constexpr uint16_t kType = 4;
  uint64_t number = 0;
};

struct ManyBuffersNotification {
  static constexpr uint16_t kType = 5;
  std::vector<Buffer> buffers;
  uint64_t trailing_number = 0;
};

Buffer make_content(size_t byte_count) {
  Bytes bytes(byte_count);
  for (size_t index = 0; index < byte_count; ++index) bytes[index] = index * 31 + byte_count;
  return bytes;
}

// The kernel closes a connection whose receive window stays at zero for TCP_USER_TIMEOUT. That is
// real time, which also passes while the reading process gets no CPU.
void disable_tcp_user_timeouts() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    int timeout_ms = 0;
    socklen_t size = sizeof(timeout_ms);
    ::getsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, &size);
    if (std::exchange(timeout_ms, 0) == 0) continue;
    ASSERT_EQ(::setsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, size), 0);
  }
}

class RpcTest : public testing::TestWithParam<std::string> {
 protected:
  RpcTest() {
    address_ = server_->listen("127.0.0.1:0").value();
    server_->handle_request<EchoRequest>(
        tasks_, [](EchoRequest request, const RpcChannelPtr&) { return echo(request.content); });
    server_->handle_request<BlockingRequest>(
        tasks_, [this](BlockingRequest, const RpcChannelPtr&) { return block(); });
    server_->handle_request<GenerateRequest>(
        tasks_, [this](GenerateRequest request, RpcChannelPtr channel) {
          ++request_count_;
          max_queued_bytes_ = std::max(max_queued_bytes_, channel->get_queued_bytes());
          return echo(make_content(request.byte_count));
        });
  }

  static Task<Result<Buffer>> echo(Buffer content) {
    if (content.empty()) co_return make_error(ErrorCode::kWrongShard, "empty content");
    co_return content;
  }

  Task<Result<EmptyResponse>> block() {
    ++request_count_;
    if (is_blocking_) co_await unblocked_.wait();
    co_return EmptyResponse{};
  }

  template <typename T>
  static Task<T> await_future(Future<T> future) {
    co_return co_await future;
  }

  template <typename T>
  T wait_for(Future<T> future) {
    Task<T> task = await_future(std::move(future));
    return GetParam() == "Simulated" ? simulator_.run_task(std::move(task))
                                     : system_->run_task(std::move(task));
  }

  void run_for(Duration duration) {
    const Promise<bool> promise(runtime_);
    runtime_.start_timer(duration, [promise] { promise.set_value(true); });
    wait_for(promise.get_future());
  }

  void wait_until(absl::FunctionRef<bool()> condition) {
    for (int attempt = 0; attempt < 60000 && !condition(); ++attempt) run_for(1ms);
    ASSERT_TRUE(condition());
  }

  Simulator simulator_;
  std::unique_ptr<SystemRuntime> system_ =
      SystemRuntime::create(GetParam() == "Tls" ? TemporaryCredentials().load_node() : nullptr)
          .value();
  Runtime& runtime_ =
      GetParam() == "Simulated" ? simulator_.add_node("node").get_runtime() : *system_;
  std::unique_ptr<RpcEndpoint> server_ = RpcEndpoint::create(runtime_);
  std::unique_ptr<RpcEndpoint> client_ = RpcEndpoint::create(runtime_);
  Address address_;
  size_t request_count_ = 0;
  size_t max_queued_bytes_ = 0;
  bool is_blocking_ = true;
  Signal unblocked_{runtime_};
  TaskGroup tasks_;
};

TEST_P(RpcTest, MessageWithMorePartsThanOneWriteTakesArrivesIntact) {
  ManyBuffersNotification sent{.trailing_number = 7};
  for (size_t index = 0; index < 3000; ++index) {
    sent.buffers.push_back(make_content(SplitEncoder::kMinSharedBytes - 1 + index % 3));
  }
  size_t received_count = 0;
  server_->handle_notification<ManyBuffersNotification>(
      [&](const ManyBuffersNotification& received, const RpcChannelPtr&) {
        EXPECT_TRUE(encode(received) == encode(sent));
        ++received_count;
      });
  for (int count = 0; count < 3; ++count) client_->get_channel(address_)->notify(sent);
  wait_until([&] { return received_count == 3; });
}

TEST_P(RpcTest, PipelinedCallsOfEverySizeReturnTheirOwnReplies) {
  std::vector<std::pair<Buffer, Future<Result<Buffer>>>> calls;
  for (size_t byte_count = 1; byte_count < 20 * kMiB; byte_count += byte_count / 3 + 1) {
    const Buffer content = make_content(byte_count);
    calls.emplace_back(content, client_->call(address_, EchoRequest{content}, 60s));
  }
  for (auto& [content, future] : calls) EXPECT_TRUE(wait_for(std::move(future)).value() == content);
}

TEST_P(RpcTest, ParallelWritesKeepOrderWhileRepliesArrive) {
  const RpcChannelPtr channel = client_->open_channel(address_);
  channel->allow_parallel_writes();
  std::vector<std::pair<Buffer, Future<Result<Buffer>>>> calls;
  for (size_t index = 0; index < 200; ++index) {
    // Some fill the socket's buffer, and some stay on the event loop.
    const Buffer content = make_content(index % 20 == 0 ? 6 * kMiB : 1 + index % 7 * 20'000);
    calls.emplace_back(content, channel->call(EchoRequest{content}, 60s));
    run_for(0s);
  }
  for (auto& [content, reply] : calls) EXPECT_TRUE(wait_for(std::move(reply)).value() == content);
}

TEST_P(RpcTest, CloseDuringParallelWriteDeliversItsFrames) {
  size_t received_count = 0;
  RpcChannelPtr server_channel;
  server_->handle_notification<ManyBuffersNotification>(
      [&](const ManyBuffersNotification& received, const RpcChannelPtr& channel) {
        EXPECT_EQ(received.trailing_number, received_count++);
        server_channel = channel;
      });
  const RpcChannelPtr channel = client_->open_channel(address_);
  channel->allow_parallel_writes();
  channel->notify(ManyBuffersNotification{{}, 0});
  wait_until([&] { return received_count == 1; });
  channel->notify(ManyBuffersNotification{{make_content(33 * kKiB)}, 1});
  runtime_.start_timer(0s, [&] {
    channel->notify(ManyBuffersNotification{{}, 2});
    channel->close();
  });
  wait_until([&] { return server_channel->is_closed(); });
  EXPECT_EQ(received_count, 3);
}

TEST_P(RpcTest, ParallelWritesToManySubscribersKeepOrderOfEach) {
  constexpr size_t kChannelCount = 30;
  constexpr uint32_t kRoundCount = 50;
  std::vector<RpcChannelPtr> client_channels(kChannelCount);
  std::vector<RpcChannelPtr> server_channels;
  server_->handle_notification<ManyBuffersNotification>(
      [&](const auto& /*received*/, const RpcChannelPtr& channel) {
        server_channels.emplace_back(channel)->allow_parallel_writes();
      });
  std::map<uint64_t, size_t> count_by_channel;
  size_t received_count = 0;
  client_->handle_notification<ManyBuffersNotification>(
      [&](const ManyBuffersNotification& received, const RpcChannelPtr& channel) {
        EXPECT_EQ(received.trailing_number, count_by_channel[channel->get_id()]++);
        ++received_count;
      });
  for (RpcChannelPtr& channel : client_channels) {
    // One handshake at a time, because concurrent ones share the 5 s of kHandshakeTimeout.
    channel = client_->open_channel(address_);
    ASSERT_TRUE(wait_for(channel->call(ProbeRequest{}, 60s)));
    channel->notify(ManyBuffersNotification{});
  }
  wait_until([&] { return server_channels.size() == kChannelCount; });
  disable_tcp_user_timeouts();  // The rounds fill the receive windows.
  for (uint32_t round = 0; round < kRoundCount; ++round) {
    for (const RpcChannelPtr& channel : server_channels) {
      // The event loop writes the small frames, and other threads the large ones.
      const size_t byte_count = round % 3 == 0 ? 4 * kKiB : 64 * kKiB;
      channel->notify(ManyBuffersNotification{{make_content(byte_count)}, round});
    }
    run_for(0s);
  }
  wait_until([&] { return received_count == kChannelCount * kRoundCount; });
}

TEST_P(RpcTest, HandlerErrorReachesCaller) {
  const Error error = wait_for(client_->call(address_, EchoRequest{}, 60s)).error();
  EXPECT_EQ(error.code, ErrorCode::kWrongShard);
  EXPECT_EQ(error.message, "empty content");
}

TEST_P(RpcTest, MissingHandlerIsNotLeader) {
  server_->remove_handler(EchoRequest::kType);
  const Error error = wait_for(client_->call(address_, EchoRequest{}, 60s)).error();
  EXPECT_THAT(to_string(error), HasSubstr("not leader: the node is starting or lacks the role"));
}

TEST_P(RpcTest, HandlerReceivesDeadlineAndExpiredRequestIsNotSent) {
  std::vector<TimePoint> deadlines;
  server_->handle_request<EchoRequest>(
      tasks_, [&](const EchoRequest& request, const RpcChannelPtr&, TimePoint deadline) {
        deadlines.push_back(deadline);
        return echo(request.content);
      });
  const EchoRequest request{make_content(1)};
  const TimePoint start_time = runtime_.get_time();
  EXPECT_EQ(wait_for(client_->call(address_, request, start_time)).error().code,
            ErrorCode::kTimeout);
  EXPECT_TRUE(wait_for(client_->call(address_, request, start_time + 60s)));
  ASSERT_EQ(deadlines.size(), 1);
  EXPECT_GE(deadlines[0], start_time + 60s);
  EXPECT_LE(deadlines[0], runtime_.get_time() + 60s);
}

TEST_P(RpcTest, ProbeIsAnsweredWhileRequestIsBlocked) {
  const RpcChannelPtr channel = client_->get_channel(address_);
  const auto blocked_call = channel->call(BlockingRequest{}, 60s);
  EXPECT_TRUE(wait_for(channel->call(ProbeRequest{}, 60s)));
  EXPECT_EQ(channel->get_received_frame_count(), 1);
}

TEST_P(RpcTest, TimeoutClosesSilentSharedChannelAndNextCallReconnects) {
  const RpcChannelPtr channel = client_->get_channel(address_);
  // A peer is not silent during the handshake.
  ASSERT_TRUE(wait_for(channel->call(ProbeRequest{}, 60s)));
  EXPECT_EQ(wait_for(channel->call(BlockingRequest{}, 1ms)).error().code, ErrorCode::kTimeout);
  EXPECT_FALSE(channel->is_closed()) << "a short timeout does not show that the peer is silent";
  EXPECT_EQ(wait_for(channel->call(BlockingRequest{}, kMinSilenceDuration)).error().code,
            ErrorCode::kTimeout);
  EXPECT_TRUE(channel->is_closed());
  EXPECT_TRUE(wait_for(client_->call(address_, EchoRequest{make_content(1)}, 60s)));
}

TEST_P(RpcTest, ServerDestructionFailsPendingCallsAndRefusesNewOnes) {
  auto future = client_->call(address_, BlockingRequest{}, 60s);
  wait_until([&] { return request_count_ == 1; });
  server_.reset();
  EXPECT_EQ(wait_for(std::move(future)).error().code, ErrorCode::kUnavailable);
  const Error error = wait_for(client_->call(address_, BlockingRequest{}, 60s)).error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_THAT(error.message, HasSubstr(address_));
}

TEST_P(RpcTest, CancelledHandlerAnswersUnavailable) {
  auto future = client_->call(address_, BlockingRequest{}, 60s);
  wait_until([&] { return request_count_ == 1; });
  tasks_.cancel_all();
  EXPECT_EQ(wait_for(std::move(future)).error().code, ErrorCode::kUnavailable);
}

TEST_P(RpcTest, NotificationsSentBeforeCloseArriveInOrder) {
  std::vector<uint64_t> numbers;
  RpcChannelPtr server_channel;
  server_->handle_notification<NumberNotification>(
      [&](NumberNotification notification, const RpcChannelPtr& channel) {
        numbers.push_back(notification.number);
        server_channel = channel;
      });
  const RpcChannelPtr channel = client_->open_channel(address_);
  channel->notify(NumberNotification{0});
  wait_for(channel->wait_until_drained());
  for (uint64_t number = 1; number < 4; ++number) channel->notify(NumberNotification{number});
  channel->close();
  wait_until([&] { return server_channel != nullptr && server_channel->is_closed(); });
  EXPECT_THAT(numbers, testing::ElementsAre(0, 1, 2, 3));
}

TEST_P(RpcTest, UnansweredRequestsAreBounded) {
  std::vector<Future<Result<EmptyResponse>>> futures;
  futures.reserve(kMaxRequestsInFlight + 100);
  for (size_t index = 0; index < kMaxRequestsInFlight + 100; ++index) {
    futures.push_back(client_->call(address_, BlockingRequest{}, 120s));
  }
  wait_until([&] { return request_count_ >= kMaxRequestsInFlight; });
  run_for(20ms);
  EXPECT_EQ(request_count_, kMaxRequestsInFlight);
  is_blocking_ = false;
  unblocked_.notify_all();
  for (auto& future : futures) ASSERT_TRUE(wait_for(std::move(future)));
}

TEST_P(RpcTest, ReplyQueueIsBoundedWhileClientDoesNotRead) {
  constexpr size_t kCallCount = 100;
  const RpcChannelPtr channel = client_->open_channel(address_);
  channel->set_reading_paused(true);
  std::vector<Future<Result<Buffer>>> futures;
  futures.reserve(kCallCount);
  for (size_t index = 0; index < kCallCount; ++index) {
    futures.push_back(channel->call(GenerateRequest{kMiB}, 120s));
  }
  wait_until([&] { return max_queued_bytes_ >= kMaxQueuedReplyBytes; });
  run_for(50ms);
  EXPECT_LT(request_count_, kCallCount);
  channel->set_reading_paused(false);
  for (auto& future : futures) ASSERT_EQ(wait_for(std::move(future)).value().size(), kMiB);
  EXPECT_LT(max_queued_bytes_, kMaxQueuedReplyBytes + 2 * kMiB);
}

TEST_P(RpcTest, ListenOnUsedAddressFails) {
  EXPECT_THAT(client_->listen(address_).error().message, HasSubstr(address_));
}

TEST_P(RpcTest, BulkConnectionGetsSeveralReadsInEachRoundOfSaturatedLoop) {
  if (GetParam() == "Simulated") GTEST_SKIP() << "handlers take no simulated time";
  constexpr size_t kFrameCount = 2048;
  constexpr size_t kFrameBytes = 16 * kKiB;
  constexpr size_t kMaxReadBytes = 256 * kKiB;
  size_t frame_count = 0;
  size_t round_count = 0;
  const RpcChannelPtr slow_channel = client_->open_channel(address_);
  server_->handle_notification<NumberNotification>([&](NumberNotification, const RpcChannelPtr&) {
    ++round_count;
    if (frame_count < kFrameCount) slow_channel->notify(NumberNotification{});
    slow_channel->flush();
    std::this_thread::sleep_for(40ms);
  });
  slow_channel->notify(NumberNotification{});
  wait_until([&] { return round_count > 0; });
  const ManyBuffersNotification notification{{make_content(kFrameBytes)}};
  for (size_t index = 0; index < kFrameCount; ++index) {
    client_->get_channel(address_)->notify(notification);
  }
  std::map<size_t, size_t> frame_counts_by_round;
  server_->handle_notification<ManyBuffersNotification>(
      [&](const ManyBuffersNotification&, const RpcChannelPtr&) {
        ++frame_count;
        ++frame_counts_by_round[round_count];
      });
  wait_until([&] { return frame_count == kFrameCount; });
  EXPECT_GT(std::ranges::max(std::views::values(frame_counts_by_round)),
            2 * kMaxReadBytes / kFrameBytes + 1);
}

INSTANTIATE_TEST_SUITE_P(Runtimes, RpcTest, testing::Values("Simulated", "Plaintext", "Tls"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace pagestore
