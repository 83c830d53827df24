#include "http/http_server.h"

#include <absl/strings/ascii.h>

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <map>
#include <thread>

#include "base/log.h"
#include "base/metrics.h"

namespace pagestore {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using asio::ip::tcp;
using TlsStream = asio::ssl::stream<beast::tcp_stream&>;

constexpr auto kAwait = asio::as_tuple(asio::use_awaitable);
constexpr uint8_t kTlsHandshakeRecordType = 22;
constexpr size_t kMaxDiscardedBytes = kMiB;
constexpr Duration kLingerTimeout = 1s;
constexpr Duration kAcceptRetryDelay = 100ms;

const CounterFamily kResponses("http_responses_total", "Responses of the HTTP port",
                               {{"class", {"2xx", "3xx", "4xx", "5xx"}}});

http::response<http::string_body> convert_response(HttpServerResponse source) {
  kResponses.get_counter({{"class", fmt::format("{}xx", source.status / 100)}}).Increment();
  http::response<http::string_body> response;
  response.result(source.status);
  response.set(http::field::content_type, source.content_type);
  response.set(http::field::cache_control, "no-store");
  response.set("X-Content-Type-Options", "nosniff");
  for (const auto& [name, value] : source.headers) response.set(name, value);
  response.keep_alive(false);
  response.body() = std::move(source.body);
  response.prepare_payload();
  return response;
}

HttpServerResponse refuse_request(unsigned status, std::string message) {
  return make_error_response({ErrorCode::kInvalidArgument, std::move(message)}, status);
}

HttpServerResponse describe_read_failure(beast::error_code error, const HttpLimits& limits) {
  if (error == http::error::body_limit) {
    return refuse_request(413, fmt::format("the body exceeds {} bytes", limits.max_body_bytes));
  }
  if (error == http::error::header_limit || error == http::error::buffer_overflow) {
    return refuse_request(431, fmt::format("the header exceeds {} bytes", limits.max_header_bytes));
  }
  return refuse_request(400, "the request is not valid HTTP: " + error.message());
}

bool is_loopback_peer(const tcp::socket& socket) {
  beast::error_code error;
  const asio::ip::address address = socket.remote_endpoint(error).address();
  if (address.is_v6() && address.to_v6().is_v4_mapped()) {
    return make_address_v4(asio::ip::v4_mapped, address.to_v6()).is_loopback();
  }
  return !error && address.is_loopback();
}

// Closing a socket with unread input resets it, and the client can then lose the response.
awaitable<void> discard_input(beast::tcp_stream& stream) {
  beast::error_code error;
  std::ignore = stream.socket().shutdown(tcp::socket::shutdown_send, error);
  stream.expires_after(kLingerTimeout);
  std::array<char, 4 * kKiB> buffer{};
  for (size_t discarded_count = 0; !error && discarded_count < kMaxDiscardedBytes;) {
    size_t byte_count = 0;
    std::tie(error, byte_count) = co_await stream.async_read_some(asio::buffer(buffer), kAwait);
    discarded_count += byte_count;
  }
}

struct HttpConnection {
  beast::tcp_stream stream;
  asio::ip::address peer_address;
  // When it was accepted, or when the handler responded. Has no value while the handler runs.
  std::optional<std::chrono::steady_clock::time_point> transfer_start_time;
};

class BeastServer final : public HttpServer {
 public:
  BeastServer(CredentialsPtr credentials, HttpHandler handler, HttpLimits limits)
      : credentials_(std::move(credentials)), handler_(std::move(handler)), limits_(limits) {}

  ~BeastServer() override {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

  Status listen(const std::string& host, uint32_t port) try {
    const tcp::endpoint endpoint = *tcp::resolver(context_).resolve(host, std::to_string(port));
    acceptor_ = tcp::acceptor(context_, endpoint, /*reuse_addr=*/true);
    port_ = acceptor_.local_endpoint().port();
    co_spawn(context_, accept_connections(), asio::detached);
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "http");
      context_.run();
    });
    return {};
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot listen on {}:{} for HTTP: {}", host, port,
                      error.code().message());
  }

  [[nodiscard]] uint32_t get_port() const override { return port_; }

 private:
  awaitable<void> accept_connections() {
    while (true) {
      auto [error, socket] = co_await acceptor_.async_accept(kAwait);
      if (error) {
        log_warning("accept_failed", {{"error", error.message()}});
        asio::steady_timer timer(context_, kAcceptRetryDelay);
        co_await timer.async_wait(kAwait);
      } else if (connections_.size() >= limits_.max_connection_count && !evict_connection()) {
        refuse_connection(socket);
      } else {
        const asio::ip::address peer_address = socket.remote_endpoint(error).address();
        const auto connection = connections_.emplace_back(std::make_shared<HttpConnection>(
            beast::tcp_stream(std::move(socket)), peer_address, std::chrono::steady_clock::now()));
        co_spawn(context_, serve_connection(*connection),
                 [this, connection](const std::exception_ptr& /*exception*/) {
                   std::erase(connections_, connection);
                 });
      }
    }
  }

  // Closes the longest transfer of the peer address with the most connections. Returns false if
  // every connection waits for the handler.
  bool evict_connection() {
    std::map<asio::ip::address, int> counts_by_address;
    for (const auto& connection : connections_) ++counts_by_address[connection->peer_address];
    const auto victim = std::ranges::min_element(connections_, {}, [&](const auto& connection) {
      return std::tuple(!connection->transfer_start_time,
                        -counts_by_address[connection->peer_address],
                        connection->transfer_start_time);
    });
    if (!(*victim)->transfer_start_time) return false;
    (*victim)->stream.close();
    connections_.erase(victim);
    return true;
  }

  // The response fits in the buffer of a new socket.
  void refuse_connection(tcp::socket& socket) const {
    const Error cause{ErrorCode::kOverloaded,
                      fmt::format("the limit is {} connections", limits_.max_connection_count)};
    beast::error_code error;
    std::ignore = socket.non_blocking(true, error);
    http::write(socket, convert_response(make_error_response(cause)), error);
  }

  awaitable<void> serve_connection(HttpConnection& connection) {
    beast::tcp_stream& stream = connection.stream;
    stream.expires_after(limits_.transfer_timeout);
    beast::flat_buffer buffer(limits_.max_header_bytes + kKiB);
    const auto [error, byte_count] = co_await stream.async_read_some(buffer.prepare(1), kAwait);
    if (error) co_return;
    buffer.commit(byte_count);
    const bool starts_tls =
        *static_cast<const uint8_t*>(buffer.data().data()) == kTlsHandshakeRecordType;
    if (credentials_ && starts_tls) {
      co_await serve_tls(connection, buffer);
    } else if (credentials_ && !is_loopback_peer(stream.socket())) {
      co_await send_response(stream, refuse_request(400, "this port requires https"));
    } else {
      co_await serve_request(connection, stream, buffer);
    }
    co_await discard_input(stream);
  }

  awaitable<void> serve_tls(HttpConnection& connection, beast::flat_buffer& buffer) {
    beast::tcp_stream& stream = connection.stream;
    const std::shared_ptr<const CredentialSet> credentials = credentials_->get_current_set();
    SSL_CTX_up_ref(credentials->server_context.get());
    asio::ssl::context tls_context(credentials->server_context.get());
    TlsStream tls(stream, tls_context);
    const auto [error, byte_count] =
        co_await tls.async_handshake(TlsStream::server, buffer.data(), kAwait);
    if (error) co_return;
    buffer.consume(byte_count);
    co_await serve_request(connection, tls, buffer);
    stream.expires_after(kLingerTimeout);
    co_await tls.async_shutdown(kAwait);
  }

  template <typename Stream>
  awaitable<void> serve_request(HttpConnection& connection, Stream& stream,
                                beast::flat_buffer& buffer) {
    http::request_parser<http::string_body> parser;
    parser.header_limit(limits_.max_header_bytes);
    parser.body_limit(limits_.max_body_bytes);
    auto error = std::get<0>(co_await http::async_read_header(stream, buffer, parser, kAwait));
    if (!error) error = std::get<0>(co_await http::async_read(stream, buffer, parser, kAwait));
    if (error) co_return co_await send_response(stream, describe_read_failure(error, limits_));
    auto& message = parser.get();
    HttpServerRequest request{.method = std::string(message.method_string()),
                              .body = std::move(message.body()),
                              .uses_tls = std::is_same_v<Stream, TlsStream>};
    for (const auto& field : message) {
      request.headers[absl::AsciiStrToLower(std::string(field.name_string()))] = field.value();
    }
    if (const Status status = request.set_target(message.target()); !status) {
      co_return co_await send_response(stream, make_error_response(status.error()));
    }
    if (!connection.stream.socket().is_open()) co_return;  // It has been evicted.
    connection.transfer_start_time.reset();
    HttpServerResponse response = co_await call_handler(std::move(request));
    connection.transfer_start_time = std::chrono::steady_clock::now();
    co_await send_response(stream, std::move(response));
  }

  awaitable<HttpServerResponse> call_handler(HttpServerRequest request) {
    HttpServerResponse response;
    asio::steady_timer completion(context_, asio::steady_timer::time_point::max());
    handler_(std::move(request), [&, this](HttpServerResponse result) {
      asio::post(context_, [&, result = std::move(result)]() mutable {
        response = std::move(result);
        completion.cancel();
      });
    });
    co_await completion.async_wait(kAwait);
    co_return response;
  }

  template <typename Stream>
  awaitable<void> send_response(Stream& stream, HttpServerResponse response) {
    beast::get_lowest_layer(stream).expires_after(limits_.transfer_timeout);
    const auto message = convert_response(std::move(response));
    co_await http::async_write(stream, message, kAwait);
  }

  const CredentialsPtr credentials_;
  const HttpHandler handler_;
  const HttpLimits limits_;
  uint32_t port_ = 0;
  asio::io_context context_;
  tcp::acceptor acceptor_{context_};
  std::vector<std::shared_ptr<HttpConnection>> connections_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start(std::string host, uint32_t port,
                                                      CredentialsPtr credentials,
                                                      HttpHandler handler, HttpLimits limits) {
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  auto server = std::make_unique<BeastServer>(std::move(credentials), std::move(handler), limits);
  RETURN_IF_ERROR(server->listen(host, port));
  return server;
}

}  // namespace pagestore
