// Sends each input to an HttpServer on loopback, as the bytes of one connection.
#include <boost/asio/ip/tcp.hpp>
#include <nlohmann/json.hpp>

#include "base/quote.h"
#include "http/http_server.h"
#include "node/descriptor.h"

namespace pagestore::fuzz {
namespace {

using boost::asio::ip::tcp;

// Quotes each string of the request in an error, as the handlers of a node do.
void refuse_request(const HttpServerRequest& request, const HttpResponder& respond) {
  CHECK(request.target.starts_with(request.path) && !request.segments.empty());
  std::string text = quote_text(request.method) + quote_text(request.body);
  for (const std::string& segment : request.segments) text += quote_text(segment);
  for (const auto* entries : {&request.query, &request.headers}) {
    for (const auto& [name, value] : *entries) text += quote_text(name) + quote_text(value);
  }
  respond(make_error_response(
      make_error(ErrorCode::kNotFound, "path={} is unknown: {}", request.path, text).value()));
}

// The alarm of libFuzzer's timeout can interrupt each call.
std::string exchange_bytes(uint16_t port, std::string_view request) {
  const Descriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  const int number = socket.get_number();
  const tcp::endpoint address(boost::asio::ip::address_v4::loopback(), port);
  CHECK(TEMP_FAILURE_RETRY(::connect(number, address.data(), address.size())) == 0,
        "connect failed: errno={}", errno);
  CHECK(TEMP_FAILURE_RETRY(::send(number, request.data(), request.size(), MSG_NOSIGNAL)) ==
        std::ssize(request));
  ::shutdown(number, SHUT_WR);
  std::string response;
  for (std::array<char, 4 * kKiB> buffer{};;) {
    const ssize_t size = TEMP_FAILURE_RETRY(::recv(number, buffer.data(), buffer.size(), 0));
    if (size <= 0) return response;
    response.append(buffer.data(), size);
  }
}

}  // namespace
}  // namespace pagestore::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pagestore;
  static const auto* const server =
      HttpServer::start("127.0.0.1", 0, nullptr, fuzz::refuse_request).value().release();
  if (size == 0) return -1;
  const std::string response = fuzz::exchange_bytes(server->get_port(), to_text({data, size}));
  CHECK(response.starts_with("HTTP/1.1 4"), "response={}", quote_text(response));
  CHECK(Json::accept(response.substr(response.find("\r\n\r\n"))), "response={}",
        quote_text(response));
  return 0;
}
