#include "http/http_server.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <future>

namespace pagestore {
namespace {

using Connection = boost::asio::ip::tcp::iostream;
using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

std::string read_response(Connection& connection) {
  return {std::istreambuf_iterator<char>(connection), {}};
}

TEST(HttpServerTest, ConnectionAboveLimitGets503WhileAllOthersWaitForHandler) {
  std::array<std::promise<HttpResponder>, 3> responders;
  size_t request_count = 0;
  const auto store_responder = [&](const HttpServerRequest& /*request*/, HttpResponder responder) {
    responders.at(request_count++).set_value(std::move(responder));
  };
  const auto server =
      HttpServer::start("127.0.0.1", 0, nullptr, store_responder, {.max_connection_count = 2});
  ASSERT_TRUE(server);
  const boost::asio::ip::tcp::endpoint address(boost::asio::ip::address_v4::loopback(),
                                               static_cast<uint16_t>((*server)->get_port()));
  std::array<Connection, 3> connections;
  const auto start_request = [&](size_t index) {
    connections[index].connect(address);
    connections[index] << "GET / HTTP/1.1\r\n\r\n" << std::flush;
    auto responder = responders[index].get_future();
    CHECK(responder.wait_for(60s) == std::future_status::ready);
    return responder.get();
  };
  const HttpResponder first_responder = start_request(0);
  const HttpResponder second_responder = start_request(1);

  Connection refused_connection(address);
  EXPECT_THAT(read_response(refused_connection),
              AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("overloaded")));

  first_responder({});
  EXPECT_THAT(read_response(connections[0]), StartsWith("HTTP/1.1 200"));
  start_request(2)({});
  EXPECT_THAT(read_response(connections[2]), StartsWith("HTTP/1.1 200"));
  second_responder({});
  EXPECT_THAT(read_response(connections[1]), StartsWith("HTTP/1.1 200"));
}

}  // namespace
}  // namespace pagestore
