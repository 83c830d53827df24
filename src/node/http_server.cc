#include "node/http_server.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <poll.h>

#include <boost/asio/ip/tcp.hpp>

#include "net/tls_session.h"
#include "node/descriptor.h"

namespace pagestore {
namespace {

using Clock = std::chrono::steady_clock;
using Endpoint = boost::asio::ip::tcp::endpoint;

constexpr size_t kThreadCount = 8;
constexpr std::string_view kTlsRequiredResponse =
    "HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\nbeyond loopback, use https\n";

thread_local Clock::time_point accept_time;

// Time in the queue counts towards the timeout, so a backlog of idle peers ends all at once.
class TimestampingPool final : public httplib::ThreadPool {
 public:
  TimestampingPool() : ThreadPool(kThreadCount) {}

  void enqueue(std::function<void()> task) override {
    ThreadPool::enqueue([task = std::move(task), time = Clock::now()] {
      accept_time = time;
      task();
    });
  }
};

Endpoint get_endpoint(int descriptor, decltype(::getpeername) get_name) {
  Endpoint endpoint;
  socklen_t byte_count = endpoint.capacity();
  get_name(descriptor, endpoint.data(), &byte_count);
  return endpoint;
}

class BoundedStream final : public httplib::Stream {
 public:
  explicit BoundedStream(int descriptor) : descriptor_(descriptor) {
    ::fcntl(descriptor, F_SETFL, O_NONBLOCK);
  }

  // Returns false if nothing arrives in time.
  bool is_tls_requested() {
    uint8_t first_byte = 0;
    return is_readable() && ::recv(descriptor_, &first_byte, 1, MSG_PEEK) == 1 &&
           first_byte == SSL3_RT_HANDSHAKE;
  }

  bool accept_tls(SSL_CTX& context) {
    tls_.start_server(context);
    while (receive_ciphertext()) {
      const Result<bool> is_finished = tls_.continue_handshake();
      if (!send_ciphertext() || !is_finished) return false;
      if (*is_finished) return true;
    }
    return false;
  }

  void finish_tls() {
    tls_.shut_down();
    send_ciphertext();
  }

  [[nodiscard]] const SSL* get_ssl() const { return tls_.get_ssl(); }

  ssize_t read(char* bytes, size_t max_bytes) override {
    const MutableByteSpan space(reinterpret_cast<uint8_t*>(bytes), max_bytes);
    if (!tls_.is_started()) return receive(space);
    do {
      const Result<size_t> byte_count = tls_.decrypt(space);
      if (!byte_count) return -1;
      if (*byte_count != 0) return static_cast<ssize_t>(*byte_count);
    } while (receive_ciphertext());
    return -1;
  }

  ssize_t write(const char* bytes, size_t byte_count) override {
    if (tls_.is_started()) {
      const bool is_sent = tls_.encrypt(to_bytes({bytes, byte_count})) && send_ciphertext();
      return is_sent ? static_cast<ssize_t>(byte_count) : -1;
    }
    return is_writable() ? ::send(descriptor_, bytes, byte_count, MSG_NOSIGNAL) : -1;
  }

  [[nodiscard]] bool is_readable() const override {
    return wait_for_event(POLLIN, accept_time + kHttpRequestTimeout);
  }
  [[nodiscard]] bool is_writable() const override {
    return wait_for_event(POLLOUT, Clock::now() + kHttpRequestTimeout);
  }
  void get_remote_ip_and_port(std::string& address, int& port) const override {
    describe_endpoint(get_endpoint(descriptor_, ::getpeername), address, port);
  }
  void get_local_ip_and_port(std::string& address, int& port) const override {
    describe_endpoint(get_endpoint(descriptor_, ::getsockname), address, port);
  }
  [[nodiscard]] socket_t socket() const override { return descriptor_; }

 private:
  static void describe_endpoint(const Endpoint& endpoint, std::string& address, int& port) {
    address = endpoint.address().to_string();
    port = endpoint.port();
  }

  [[nodiscard]] bool wait_for_event(short event, Clock::time_point deadline) const {
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    pollfd entry{.fd = descriptor_, .events = event};
    return timeout.count() > 0 && ::poll(&entry, 1, static_cast<int>(timeout.count())) == 1;
  }

  ssize_t receive(MutableByteSpan space) {
    const size_t max_bytes = std::min(space.size(), kMaxHttpRequestBytes - received_bytes_);
    if (max_bytes == 0 || !is_readable()) return -1;
    const ssize_t byte_count = ::recv(descriptor_, space.data(), max_bytes, 0);
    if (byte_count > 0) received_bytes_ += byte_count;
    return byte_count;
  }

  bool receive_ciphertext() {
    const ssize_t byte_count = receive(tls_.prepare_read());
    if (byte_count > 0) tls_.commit_read(byte_count);
    return byte_count > 0;
  }

  bool send_ciphertext() {
    while (!tls_.send_output(descriptor_)) {
      if (errno != EAGAIN || !is_writable()) return false;
    }
    return true;
  }

  const int descriptor_;
  TlsSession tls_;
  size_t received_bytes_ = 0;
};

}  // namespace

HttpServer::HttpServer(CredentialsPtr credentials) : credentials_(std::move(credentials)) {
  new_task_queue = [] { return new TimestampingPool(); };
  set_tcp_nodelay(true);
}

Result<Identity> HttpServer::authenticate(const httplib::Request& request) const {
  if (credentials_ == nullptr) return get_trusted_identity();
  const std::string prefix = "Bearer ";
  const std::string header = request.get_header_value("Authorization");
  if (is_plaintext(request) || !absl::StartsWithIgnoreCase(header, prefix)) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the request needs https and the header `Authorization: Bearer TOKEN`");
  }
  return credentials_->verify_token(header.substr(prefix.size()));
}

bool HttpServer::process_and_close_socket(socket_t descriptor) {
  const Descriptor owner(descriptor);
  BoundedStream stream(descriptor);
  if (stream.is_tls_requested()) {
    if (credentials_ == nullptr) return false;
    if (!stream.accept_tls(*credentials_->get_current_set()->server_context)) return false;
  } else if (!get_endpoint(descriptor, ::getpeername).address().is_loopback()) {
    return stream.write(kTlsRequiredResponse.data(), kTlsRequiredResponse.size()) > 0;
  }
  bool is_closed = false;
  const bool is_served =
      process_request(stream, /*close_connection=*/true, is_closed, [&](httplib::Request& request) {
        request.ssl = stream.get_ssl();
        // The library would expand these without a limit.
        request.headers.erase("Content-Encoding");
        request.ranges.clear();
      });
  if (stream.get_ssl() != nullptr) stream.finish_tls();
  return is_served;
}

}  // namespace pagestore
