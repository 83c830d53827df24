#include "tools/s3_model/blocking_http.h"

#include <absl/strings/ascii.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <mutex>
#include <thread>

#include "net/host_and_port.h"

namespace pagestore::s3_model {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using SystemError = boost::system::error_code;

constexpr uint64_t kMaxBodyBytes = uint64_t{5} << 30;  // S3's limit for one PUT.
// Beast reads at most this much at once, and no more than the buffer's free capacity.
constexpr size_t kReadBufferBytes = 65536;

struct Connection {
  explicit Connection(asio::io_context& context) : socket(context) {
    buffer.reserve(kReadBufferBytes);
  }

  tcp::socket socket;
  boost::beast::flat_buffer buffer;
};

std::map<std::string, std::string> convert_headers(const http::fields& fields) {
  std::map<std::string, std::string> headers;
  for (const auto& field : fields) {
    headers[absl::AsciiStrToLower(std::string(field.name_string()))] = field.value();
  }
  return headers;
}

// Returns nullopt if the connection has ended, or has sent a malformed request.
std::optional<HttpServerRequest> read_request(Connection& connection) {
  SystemError error;
  http::request_parser<http::string_body> parser;
  parser.body_limit(kMaxBodyBytes);
  http::read_header(connection.socket, connection.buffer, parser, error);
  if (!error && parser.get().count(http::field::expect) > 0) {
    http::write(connection.socket, http::response<http::empty_body>(http::status::continue_, 11),
                error);
  }
  if (!error) http::read(connection.socket, connection.buffer, parser, error);
  if (error) return std::nullopt;
  http::request<http::string_body> message = parser.release();
  HttpServerRequest request{.method = message.method_string(),
                            .headers = convert_headers(message),
                            .body = std::move(message.body())};
  if (!request.set_target(message.target())) return std::nullopt;
  return request;
}

bool write_response(Connection& connection, HttpServerResponse source) {
  http::response<http::string_body> response;
  response.result(source.status);
  response.body() = std::move(source.body);
  response.prepare_payload();
  if (!source.content_type.empty()) response.set(http::field::content_type, source.content_type);
  for (const auto& [name, value] : source.headers) response.set(name, value);
  SystemError error;
  http::write(connection.socket, response, error);
  return !error;
}

class Server final : public BlockingHttpServer {
 public:
  explicit Server(Handler handler) : handler_(std::move(handler)) {}

  ~Server() override {
    is_stopping_ = true;
    ::shutdown(acceptor_.native_handle(), SHUT_RDWR);
    if (accept_thread_.joinable()) accept_thread_.join();
    for (Session& session : sessions_) session.shut_down();
  }

  Status start_listening(const std::string& address) {
    ASSIGN_OR_RETURN(const HostAndPort parsed, parse_address(address));
    SystemError error;
    const tcp::endpoint endpoint(asio::ip::make_address(parsed.host, error), parsed.port);
    if (!error) error = acceptor_.open(endpoint.protocol(), error);
    if (!error) error = acceptor_.set_option(tcp::acceptor::reuse_address(true), error);
    if (!error) error = acceptor_.bind(endpoint, error);
    if (!error) error = acceptor_.listen(tcp::acceptor::max_listen_connections, error);
    if (error) {
      return make_error(ErrorCode::kIoError, "cannot listen on {}: {}", address, error.message());
    }
    address_ = fmt::format("{}:{}", parsed.host, acceptor_.local_endpoint().port());
    accept_thread_ = std::thread([this] { accept_connections(); });
    return {};
  }

  [[nodiscard]] std::string get_address() const override { return address_; }

 private:
  struct Session {
    explicit Session(asio::io_context& context) : connection(context) {}
    void shut_down() { ::shutdown(connection.socket.native_handle(), SHUT_RDWR); }

    Connection connection;
    std::atomic<bool> is_finished = false;
    std::jthread thread;
  };

  void accept_connections() {
    while (!is_stopping_) {
      tcp::socket socket(context_);
      SystemError error;
      error = acceptor_.accept(socket, error);
      if (!error) error = socket.set_option(tcp::no_delay(true), error);
      sessions_.remove_if([](const Session& session) { return session.is_finished.load(); });
      if (error) continue;
      Session& session = sessions_.emplace_back(context_);
      session.connection.socket = std::move(socket);
      session.thread = std::jthread([this, &session] { serve_requests(session); });
    }
  }

  void serve_requests(Session& session) {
    while (std::optional<HttpServerRequest> request = read_request(session.connection)) {
      if (!write_response(session.connection, handler_(std::move(*request)))) break;
    }
    session.shut_down();
    session.is_finished = true;
  }

  const Handler handler_;
  asio::io_context context_;
  tcp::acceptor acceptor_{context_};
  std::string address_;
  std::atomic<bool> is_stopping_ = false;
  std::list<Session> sessions_;  // Only accept_thread_ changes it.
  std::thread accept_thread_;
};

class Client final : public BlockingHttpClient {
 public:
  explicit Client(HostAndPort address) : address_(std::move(address)) {}

  Result<HttpServerResponse> post_request(const std::string& target, std::string body) override {
    http::request<http::string_body> request(http::verb::post, target, 11, std::move(body));
    request.prepare_payload();
    http::response_parser<http::string_body> parser;
    parser.body_limit(UINT64_MAX);
    SystemError error;
    std::unique_ptr<Connection> connection = take_connection(error);
    if (!error) http::write(connection->socket, request, error);
    if (!error) http::read(connection->socket, connection->buffer, parser, error);
    if (error) {
      return make_error(ErrorCode::kUnavailable, "POST {} to {}:{}: {}", target, address_.host,
                        address_.port, error.message());
    }
    const std::lock_guard lock(mutex_);
    idle_connections_.push_back(std::move(connection));
    return HttpServerResponse{.status = parser.get().result_int(),
                              .body = std::move(parser.get().body()),
                              .headers = convert_headers(parser.get())};
  }

 private:
  std::unique_ptr<Connection> take_connection(SystemError& error) {
    if (const std::lock_guard lock(mutex_); !idle_connections_.empty()) {
      std::unique_ptr<Connection> connection = std::move(idle_connections_.back());
      idle_connections_.pop_back();
      return connection;
    }
    auto connection = std::make_unique<Connection>(context_);
    const auto endpoints =
        tcp::resolver(context_).resolve(address_.host, std::to_string(address_.port), error);
    if (!error) asio::connect(connection->socket, endpoints, error);
    if (!error) error = connection->socket.set_option(tcp::no_delay(true), error);
    return connection;
  }

  const HostAndPort address_;
  asio::io_context context_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Connection>> idle_connections_;
};

}  // namespace

Result<std::unique_ptr<BlockingHttpServer>> BlockingHttpServer::start(const std::string& address,
                                                                      Handler handler) {
  auto server = std::make_unique<Server>(std::move(handler));
  RETURN_IF_ERROR(server->start_listening(address));
  return server;
}

Result<std::unique_ptr<BlockingHttpClient>> BlockingHttpClient::create(const std::string& address) {
  ASSIGN_OR_RETURN(HostAndPort parsed, parse_address(address));
  return std::make_unique<Client>(std::move(parsed));
}

}  // namespace pagestore::s3_model
