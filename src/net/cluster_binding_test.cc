#include "net/cluster_binding.h"

#include <gtest/gtest.h>

#include <set>

#include "net/frame_format.h"
#include "net/system_runtime.h"

namespace pagestore {
namespace {

struct AcceptedRequest {
  static constexpr uint16_t kType = 1;
  using Response = EmptyResponse;
};

class ClusterBindingTest : public testing::Test {
 protected:
  Address start_server(const std::string& cluster_uuid) {
    RpcEndpoint& server = *servers_.emplace_back(RpcEndpoint::create(*runtime_));
    serve_cluster(server, cluster_uuid, ErrorCode::kNotFound);
    server.handle_request<AcceptedRequest>(
        tasks_, [this](AcceptedRequest, const RpcChannelPtr&) { return count_request(); });
    return server.listen("127.0.0.1:0").value();
  }

  Task<Result<EmptyResponse>> count_request() {
    ++handled_request_count_;
    co_return EmptyResponse{};
  }

  template <typename Request>
  Task<bool> send_request(Address address) {
    co_return (co_await client_->call(address, Request{}, 60s)).has_value();
  }

  Task<Result<EmptyResponse>> call_server(Address address) {
    co_return co_await client_->call(address, AcceptedRequest{}, 60s);
  }

  bool is_accepted(const Address& address) {
    return runtime_->run_task(send_request<AcceptedRequest>(address));
  }

  std::unique_ptr<SystemRuntime> runtime_ = SystemRuntime::create(nullptr).value();
  std::vector<std::unique_ptr<RpcEndpoint>> servers_;
  std::unique_ptr<RpcEndpoint> client_ = RpcEndpoint::create(*runtime_);
  int handled_request_count_ = 0;
  TaskGroup tasks_;
};

TEST_F(ClusterBindingTest, FirstSuccessfulRequestBindsOpenAndLaterChannels) {
  bind_to_cluster(*client_);
  const Address foreign_address = start_server("foreign");
  ASSERT_TRUE(runtime_->run_task(send_request<ProbeRequest>(foreign_address)));
  EXPECT_TRUE(is_accepted(start_server("own")));
  EXPECT_EQ(get_cluster_uuid(*client_), "own");
  EXPECT_FALSE(is_accepted(foreign_address));
  EXPECT_FALSE(is_accepted(start_server("foreign")));
  EXPECT_TRUE(is_accepted(start_server("own")));
}

TEST_F(ClusterBindingTest, NodeOfAnotherClusterIsUnavailableToNode) {
  serve_cluster(*client_, "own", ErrorCode::kUnavailable);
  const auto response = runtime_->run_task(call_server(start_server("foreign")));
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(handled_request_count_, 0);
  EXPECT_TRUE(is_accepted(start_server("own")));
}

TEST_F(ClusterBindingTest, ChannelsShareNoRequestId) {
  std::set<uint64_t> request_ids;
  std::vector<std::shared_ptr<Connection>> connections;
  const auto accept_connection = [&](std::shared_ptr<Connection> accepted) {
    Connection* connection = connections.emplace_back(std::move(accepted)).get();
    connection->start({[&request_ids, connection](const Frame& frame) {
                         request_ids.insert(frame.request_id);
                         connection->send({kReplyFrameType, frame.request_id});
                       },
                       [](const Error& /*error*/) {}});
  };
  const auto listener = runtime_->get_network().listen("127.0.0.1:0", accept_connection).value();
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(is_accepted(listener->get_address()));
    client_->get_channel(listener->get_address())->close();
  }
  EXPECT_EQ(request_ids.size(), 2);
}

}  // namespace
}  // namespace pagestore
