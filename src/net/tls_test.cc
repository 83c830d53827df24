// rpc_test.cc runs the whole RPC contract over TLS. These tests cover what only TLS has.
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <thread>

#include "net/rpc.h"
#include "net/system_runtime.h"
#include "net/temporary_credentials.h"
#include "net/tls_session.h"

namespace pagestore {
namespace {

using testing::HasSubstr;

struct EmptyRequest {
  static constexpr uint16_t kType = 1;
  using Response = EmptyResponse;
};

Task<Result<EmptyResponse>> answer_request(EmptyRequest /*request*/, RpcChannelPtr /*channel*/) {
  co_return EmptyResponse{};
}

Task<Result<EmptyResponse>> call_server(RpcEndpoint& endpoint, Address address) {
  co_return co_await endpoint.call(address, EmptyRequest{}, 60s);
}

// Returns the error of one call, or "success".
std::string try_call(CredentialsPtr server_credentials, CredentialsPtr client_credentials) {
  const auto server = SystemRuntime::create(std::move(server_credentials)).value();
  const auto server_endpoint = RpcEndpoint::create(*server);
  TaskGroup tasks;
  server_endpoint->handle_request<EmptyRequest>(tasks, answer_request);
  const Address address = server_endpoint->listen("127.0.0.1:0").value();
  std::thread thread([&] { server->run(); });
  const auto client = SystemRuntime::create(std::move(client_credentials)).value();
  const auto response = client->run_task(call_server(*RpcEndpoint::create(*client), address));
  server->stop();
  thread.join();
  return response ? "success" : to_string(response.error());
}

TEST(TlsTest, ClientRefusesCertificateOfOtherHostOrAuthority) {
  const TemporaryCredentials cluster;
  const TemporaryCredentials other("127.0.0.2");
  EXPECT_EQ(try_call(cluster.load_node(), cluster.load_node()), "success");
  EXPECT_THAT(try_call(other.load_node(), other.load_node()), HasSubstr("IP address mismatch"));
  EXPECT_THAT(try_call(cluster.load_node(), other.load_node()), HasSubstr("local issuer"));
}

TEST(TlsTest, PlaintextOnOneSideIsNamed) {
  const TemporaryCredentials cluster;
  EXPECT_THAT(try_call(cluster.load_node(), nullptr), HasSubstr("the node requires TLS"));
  EXPECT_THAT(try_call(nullptr, cluster.load_node()), HasSubstr("does not use TLS"));
}

TEST(TlsTest, EndpointWithoutAuthorizerServesOnlyNodes) {
  const TemporaryCredentials cluster;
  EXPECT_THAT(try_call(cluster.load_node(), cluster.create_client({"a", {Scope::kClusterAdmin}})),
              HasSubstr("permission denied"));
}

TEST(TlsTest, PlaintextListenerIsLimitedToLoopback) {
  const auto runtime = SystemRuntime::create().value();
  EXPECT_THAT(runtime->get_network().listen("0.0.0.0:0", {}).error().message,
              HasSubstr("--credentials"));
}

class TlsSessionTest : public testing::Test {
 protected:
  TlsSessionTest() {
    CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors_.data()) == 0);
    const auto set = TemporaryCredentials().load_node()->get_current_set();
    server_.start_server(*set->server_context);
    CHECK(client_.start_client(*set->client_context, "127.0.0.1"));
    for (int round = 0; round < 2; ++round) {
      receive(client_, descriptors_[0]);
      CHECK(client_.continue_handshake() && client_.send_output(descriptors_[0]));
      receive(server_, descriptors_[1]);
      CHECK(server_.continue_handshake() && server_.send_output(descriptors_[1]));
    }
  }
  ~TlsSessionTest() override {
    for (const int descriptor : descriptors_) ::close(descriptor);
  }

  // Returns the received bytes.
  static MutableByteSpan receive(TlsSession& session, int descriptor) {
    const MutableByteSpan space = session.prepare_read();
    const size_t byte_count = std::max<ssize_t>(::read(descriptor, space.data(), space.size()), 0);
    session.commit_read(byte_count);
    return space.first(byte_count);
  }

  std::array<int, 2> descriptors_{};
  TlsSession client_;
  TlsSession server_;
};

TEST_F(TlsSessionTest, StreamSurvivesFullSocketsAndKeyUpdates) {
  client_.set_records_per_key(3);
  std::vector<uint8_t> sent(5 * kMiB);
  for (size_t index = 0; index < sent.size(); ++index) sent[index] = index * 7 + index / 251;
  std::vector<uint8_t> received(sent.size());
  size_t blocked_count = 0;
  for (size_t sent_bytes = 0, received_bytes = 0; received_bytes < sent.size();) {
    if (const size_t rest_bytes = sent.size() - sent_bytes; rest_bytes != 0) {
      const size_t first_bytes = std::min(rest_bytes, sent_bytes % 40'000);
      const std::array segments{
          iovec{&sent[sent_bytes], first_bytes},
          iovec{sent.data() + sent_bytes + first_bytes, rest_bytes - first_bytes}};
      const ssize_t byte_count = client_.write_segments(descriptors_[0], segments);
      sent_bytes += std::max<ssize_t>(byte_count, 0);
      blocked_count += byte_count < 0 ? 1 : 0;
    }
    if (!server_.can_decrypt()) receive(server_, descriptors_[1]);
    const size_t max_bytes = std::min<size_t>(sent.size() - received_bytes, 9001);
    received_bytes += server_.decrypt({&received[received_bytes], max_bytes}).value();
  }
  EXPECT_TRUE(received == sent);
  EXPECT_GT(blocked_count, 0);
}

TEST_F(TlsSessionTest, CiphertextHidesTheTextAndDetectsAChangedBit) {
  ASSERT_TRUE(client_.encrypt(to_bytes("secret page")) && client_.send_output(descriptors_[0]));
  const MutableByteSpan ciphertext = receive(server_, descriptors_[1]);
  EXPECT_EQ(to_text(ciphertext).find("secret"), std::string::npos);
  ciphertext[7] ^= 1;
  std::array<uint8_t, 100> plaintext{};
  EXPECT_EQ(server_.decrypt(plaintext).error().code, ErrorCode::kCorruption);
}

}  // namespace
}  // namespace pagestore
