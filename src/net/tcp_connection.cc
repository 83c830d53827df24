#include "net/tcp_connection.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <boost/asio/steady_timer.hpp>
#include <list>

#include "base/fork_guard.h"
#include "net/authenticator.h"

namespace pagestore {

namespace {

// A connection fails after this long without an acknowledgement from the peer's kernel.
constexpr int kUserTimeoutMs = 10'000;
constexpr int kKeepaliveIntervalSeconds = 3;
constexpr Duration kConnectAttemptDelay = 250ms;
constexpr uint32_t kMaxStallMs = 1000;
// The kernel of a paused client answers keepalive probes, so kUserTimeoutMs does not apply.
constexpr Duration kPartialFrameTimeout = 10s;
// See compute_read_deadline.
constexpr int kReadSliceDivisor = 4;
constexpr Duration kMinReadSlice = 500us;
constexpr Duration kMaxReadSlice = 20ms;

Error make_socket_error(const boost::system::error_code& error) {
  return {ErrorCode::kUnavailable,
          error == boost::asio::error::eof ? "connection closed by the peer" : error.message()};
}

std::optional<tcp_info> read_established_info(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      info.tcpi_state != TCP_ESTABLISHED) {
    return std::nullopt;
  }
  return info;
}

bool is_within(uint32_t age_ms, Duration duration) {
  // The kernel measures in ticks of up to 10 ms.
  constexpr Duration kMaxClockError = 20ms;
  return std::chrono::milliseconds(age_ms) + kMaxClockError < duration;
}

}  // namespace

// Reno is the one algorithm that every kernel has and allows to every process.
void disable_pacing(int descriptor) {
  constexpr std::string_view kAlgorithm = "reno";
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
}

void configure_socket(int descriptor) {
  const auto set_option = [descriptor](int level, int name, int value) {
    ::setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  // Also on outgoing connections, so that their TIME_WAIT state blocks no listener.
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kUserTimeoutMs);
  disable_pacing(descriptor);
}

DetachedConnection::~DetachedConnection() {
  if (descriptor >= 0) ::close(descriptor);
}

struct TcpConnection::ConnectAttempts {
  std::string host;
  std::deque<Endpoint> untried_endpoints;
  boost::asio::steady_timer timer;
  std::list<boost::asio::ip::tcp::socket> sockets;
};

TcpConnection::TcpConnection(TcpNetwork& network) : network_(network), socket_(network.context_) {}

TcpConnection::~TcpConnection() = default;

std::shared_ptr<Connection> TcpConnection::create_handle() {
  return {this, [self = shared_from_this()](Connection* connection) mutable {
            connection->close();
            self.reset();
          }};
}

void TcpConnection::connect(std::string host, std::deque<Endpoint> endpoints) {
  if (is_closed_) return;
  is_outgoing_ = true;
  attempts_ = std::make_unique<ConnectAttempts>(std::move(host), std::move(endpoints),
                                                boost::asio::steady_timer(network_.context_));
  start_connect_attempt();
}

void TcpConnection::start_connect_attempt() {
  const Endpoint endpoint = attempts_->untried_endpoints.front();
  attempts_->untried_endpoints.pop_front();
  if (network_.authenticator_ == nullptr && !endpoint.address().is_loopback()) {
    return fail({ErrorCode::kUnauthenticated,
                 "a connection beyond loopback needs a CA certificate and a token: give "
                 "--credentials DIR or PAGESTORE_CREDENTIALS"});
  }
  boost::asio::ip::tcp::socket& socket = attempts_->sockets.emplace_back(network_.context_);
  boost::system::error_code error;
  if (const ForkGuard guard; !socket.open(endpoint.protocol(), error)) {
    configure_socket(socket.native_handle());
    disconnect_socket_in_children(socket.native_handle());
  }
  socket.async_connect(endpoint,
                       [self = shared_from_this(), &socket](boost::system::error_code error) {
                         if (self->attempts_) self->finish_connect_attempt(socket, error);
                       });
  if (attempts_->untried_endpoints.empty()) return;
  attempts_->timer.expires_after(kConnectAttemptDelay);
  attempts_->timer.async_wait([self = shared_from_this()](boost::system::error_code error) {
    if (error || !self->attempts_ || self->attempts_->untried_endpoints.empty()) return;
    self->start_connect_attempt();
  });
}

void TcpConnection::finish_connect_attempt(boost::asio::ip::tcp::socket& socket,
                                           boost::system::error_code error) {
  // TCP connects a socket to itself if it draws the unused target port as its own.
  if (!error && socket.local_endpoint(error) == socket.remote_endpoint(error)) {
    error = boost::asio::error::connection_refused;
  }
  if (error) {
    attempts_->sockets.remove_if(
        [address = &socket](const auto& other) { return &other == address; });
    if (!attempts_->untried_endpoints.empty()) return start_connect_attempt();
    if (attempts_->sockets.empty()) fail(make_socket_error(error));
    return;
  }
  socket_ = std::move(socket);
  std::string host = std::move(attempts_->host);
  attempts_.reset();
  if (network_.authenticator_ == nullptr) return establish(nullptr);
  network_.authenticator_->start_client(shared_from_this(), std::move(host));
}

void TcpConnection::adopt_socket(boost::asio::ip::tcp::socket socket) {
  socket_ = std::move(socket);
  configure_socket(socket_.native_handle());
}

void TcpConnection::set_peer(Identity identity, std::unique_ptr<ClientQuota> quota) {
  peer_identity_ = std::move(identity);
  quota_ = std::move(quota);
}

void TcpConnection::establish(std::unique_ptr<TlsSession> tls) {
  tls_ = std::move(tls);
  is_established_ = true;
  if (get_queued_bytes() != 0) schedule_flush();
  schedule_delivery();
}

void TcpConnection::detach(DetachHandler on_detached) {
  CHECK(is_established_ && !is_closed_ && quota_ == nullptr && !allows_parallel_writes_);
  handlers_ = nullptr;
  is_reading_paused_ = true;
  on_detached_ = std::move(on_detached);
  boost::system::error_code error;
  std::ignore = socket_.cancel(error);
  network_.scheduler_.post([self = shared_from_this()] { self->finish_detach(); });
}

void TcpConnection::finish_detach() {
  if (!on_detached_ || is_reading_) return;
  auto detached = std::make_unique<DetachedConnection>();
  boost::system::error_code error;
  detached->protocol = socket_.local_endpoint(error).protocol();
  detached->descriptor = socket_.release(error);
  detached->tls = std::move(tls_);
  detached->peer_identity = peer_identity_;
  detached->parser = std::exchange(parser_, {});
  detached->writer = std::exchange(writer_, {});
  is_closed_ = true;
  std::exchange(on_detached_, nullptr)(std::move(detached));
}

void TcpConnection::attach(DetachedConnection& detached) {
  boost::system::error_code error;
  if (socket_.assign(detached.protocol, detached.descriptor, error)) {
    return fail(make_socket_error(error));
  }
  detached.descriptor = -1;
  peer_identity_ = std::move(detached.peer_identity);
  parser_ = std::move(detached.parser);
  writer_ = std::move(detached.writer);
  establish(std::move(detached.tls));
}

void TcpConnection::fail(Error error) {
  attempts_.reset();
  if (!failure_) failure_ = std::move(error);
  schedule_delivery();
}

void TcpConnection::refuse(Error error) {
  send(make_closing_frame(error));
  fail(std::move(error));
}

void TcpConnection::fail_if_stalled() {
  // Unread bytes can have closed the receive window.
  if (int unread_bytes = 0; quota_ != nullptr && quota_->has_partial_frame() &&
                            !is_reading_paused_ &&
                            ::ioctl(socket_.native_handle(), FIONREAD, &unread_bytes) == 0 &&
                            unread_bytes == 0 && !has_received_within(kPartialFrameTimeout)) {
    return fail({ErrorCode::kUnavailable, "the client has stopped sending within a frame"});
  }
  if (!is_write_blocked_ || !exceeds_reply_limit()) return;
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
      info.tcpi_last_data_sent >= kMaxStallMs) {
    fail({ErrorCode::kUnavailable, "the client does not read its replies"});
  }
}

void TcpConnection::start(Handlers handlers) {
  if (is_closed_) return;
  handlers_ = std::make_shared<Handlers>(std::move(handlers));
  schedule_delivery();
}

void TcpConnection::close() {
  if (std::exchange(is_closed_, true)) return;
  attempts_.reset();
  if (!parallel_writer_) close_socket();
  quota_.reset();
  const std::shared_ptr<Handlers> handlers = std::exchange(handlers_, nullptr);
}

void TcpConnection::close_socket() {
  if (is_established_ && !is_write_blocked_) {
    writer_.write_frames(socket_.native_handle(), tls_.get());
    if (tls_) tls_->send_close_notify(socket_.native_handle());
  }
  boost::system::error_code error;
  std::ignore = socket_.close(error);
  writer_ = {};
}

void TcpConnection::send(Frame frame) {
  if (is_closed_) return;
  writer_.add_frame(std::move(frame));
  if (quota_ != nullptr) quota_->set_unsent_bytes(get_queued_bytes());
  schedule_flush();
}

void TcpConnection::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  network_.unflushed_connections_.push_back(shared_from_this());
}

void TcpConnection::run_scheduled_flush() {
  is_flush_scheduled_ = false;
  write_frames();
  if (get_queued_bytes() != 0 || handlers_ == nullptr || !handlers_->on_drain) return;
  const std::shared_ptr<Handlers> handlers = handlers_;
  handlers->on_drain();
}

void TcpConnection::flush() {
  network_.start_parallel_writes({shared_from_this()});
  write_frames();
}

void TcpConnection::write_frames() {
  if (!is_established_ || is_write_blocked_ || is_closed_ || parallel_writer_) return;
  const int error_number = writer_.write_frames(socket_.native_handle(), tls_.get());
  if (quota_ != nullptr) quota_->set_unsent_bytes(get_queued_bytes());
  if (error_number == EAGAIN) {
    wait_until_writable();
  } else if (error_number != 0) {
    is_write_blocked_ = true;
    fail(make_socket_error({error_number, boost::system::system_category()}));
  }
}

bool TcpConnection::can_write_in_parallel() const {
  return allows_parallel_writes_ && is_established_ && !is_write_blocked_ && !is_closed_ &&
         !parallel_writer_;
}

void TcpConnection::start_parallel_write() {
  parallel_bytes_ = writer_.get_queued_bytes();
  parallel_writer_ = std::make_unique<FrameWriter>(std::exchange(writer_, {}));
}

// After a failure, the next flush fails too.
void TcpConnection::run_parallel_write() {
  parallel_writer_->write_frames(socket_.native_handle(), tls_.get());
}

void TcpConnection::finish_parallel_write() {
  parallel_writer_->add_frames(std::move(writer_));
  writer_ = std::move(*std::exchange(parallel_writer_, nullptr));
  parallel_bytes_ = 0;
  if (is_closed_) return close_socket();
  schedule_flush();
  schedule_delivery();
}

void TcpConnection::wait_until_writable() {
  is_write_blocked_ = true;
  socket_.async_wait(boost::asio::socket_base::wait_write,
                     [self = shared_from_this()](const boost::system::error_code& error) {
                       if (error) return self->fail(make_socket_error(error));
                       self->is_write_blocked_ = false;
                       self->schedule_flush();
                     });
}

void TcpConnection::set_reading_paused(bool is_paused) {
  if (std::exchange(is_reading_paused_, is_paused) && !is_paused) schedule_delivery();
}

bool TcpConnection::has_received_within(Duration duration) {
  const std::optional<tcp_info> info = read_established_info(socket_.native_handle());
  return info && is_within(info->tcpi_last_data_recv, duration);
}

bool TcpConnection::is_send_stalled() {
  const std::optional<tcp_info> info = read_established_info(socket_.native_handle());
  return info && info->tcpi_retransmits >= 2;
}

bool TcpConnection::is_draining_backlog(Duration duration) {
  // More than a few requests, which the kernel of a paused server acknowledges too.
  constexpr int kMinBacklogBytes = 4096;
  const std::optional<tcp_info> info = read_established_info(socket_.native_handle());
  int byte_count = 0;
  // No segment is in flight while the peer's window is closed.
  return info && info->tcpi_unacked != 0 && is_within(info->tcpi_last_ack_recv, duration) &&
         ::ioctl(socket_.native_handle(), TIOCOUTQ, &byte_count) == 0 &&
         byte_count >= kMinBacklogBytes;
}

void TcpConnection::schedule_delivery() {
  if (handlers_ == nullptr) return;
  network_.scheduler_.post([self = shared_from_this()] { self->deliver_frames(); });
}

Result<std::optional<Frame>> TcpConnection::take_frame() {
  while (true) {
    Result<std::optional<Frame>> frame = parser_.take_frame();
    if (!frame || *frame) return frame;
    if (quota_ != nullptr) {
      RETURN_IF_ERROR(quota_->set_partial_frame(parser_.get_incomplete_frame_type(),
                                                parser_.get_incomplete_frame_bytes()));
    }
    if (tls_ == nullptr || !tls_->can_decrypt()) return frame;
    ASSIGN_OR_RETURN(const size_t byte_count,
                     tls_->decrypt(parser_.prepare_read(allows_large_receive_buffers())));
    parser_.commit_read(byte_count);
  }
}

void TcpConnection::deliver_frames() {
  const std::shared_ptr<Handlers> handlers = handlers_;  // A handler may close the connection.
  if (handlers == nullptr || parallel_writer_) return;
  const std::optional<TimePoint> read_deadline = compute_read_deadline();
  while (!is_closed_ && !is_reading_paused_) {
    Result<std::optional<Frame>> frame = take_frame();
    if (!frame) {
      refuse(std::move(frame.error()));
      break;
    }
    if (*frame) {
      handlers->on_frame(std::move(**frame));
    } else if (!read_deadline || network_.scheduler_.get_time() >= *read_deadline ||
               !read_available_bytes()) {
      break;
    }
  }
  if (is_closed_ || on_detached_) return;
  if (failure_) {
    close();
    if (handlers->on_close) handlers->on_close(*failure_);
  } else if (is_established_ && !is_reading_paused_ && !is_reading_) {
    is_reading_ = true;
    network_.connections_to_read_.push_back(shared_from_this());
  }
}

MutableByteSpan TcpConnection::prepare_read() {
  // This also releases the buffer of a large frame.
  const MutableByteSpan space = parser_.prepare_read(allows_large_receive_buffers());
  return tls_ != nullptr ? tls_->prepare_read(allows_large_receive_buffers()) : space;
}

void TcpConnection::commit_read(size_t byte_count) {
  if (tls_ != nullptr) {
    tls_->commit_read(byte_count);
  } else {
    parser_.commit_read(byte_count);
  }
}

bool TcpConnection::read_available_bytes() {
  if (failure_ || parallel_writer_) return false;
  const MutableByteSpan space = prepare_read();
  const ssize_t byte_count =
      ::recv(socket_.native_handle(), space.data(), space.size(), MSG_DONTWAIT);
  if (byte_count > 0) commit_read(byte_count);
  return byte_count > 0;
}

// A saturated loop gives each connection one read in each round. One between nodes carries the
// traffic of thousands of clients, so it also gets a fraction of the time for which it has waited.
std::optional<TimePoint> TcpConnection::compute_read_deadline() const {
  if (quota_ != nullptr || !is_established_ || is_reading_) return std::nullopt;
  const TimePoint now = network_.scheduler_.get_time();
  const Duration slice =
      std::min(now - read_start_time_, network_.scheduler_.get_backlog_duration()) /
      kReadSliceDivisor;
  if (slice < kMinReadSlice) return std::nullopt;
  return now + std::min(slice, kMaxReadSlice);
}

void TcpConnection::start_read() {
  if (on_detached_) {
    is_reading_ = false;
    return network_.scheduler_.post([self = shared_from_this()] { self->finish_detach(); });
  }
  if (is_closed_) return;
  read_start_time_ = network_.scheduler_.get_time();
  const MutableByteSpan space = prepare_read();
  socket_.async_read_some(
      boost::asio::buffer(space.data(), space.size()),
      [self = shared_from_this()](const boost::system::error_code& error, size_t byte_count) {
        self->network_.jobs_.record_wakeup();
        self->is_reading_ = false;
        self->commit_read(byte_count);
        if (self->on_detached_) return self->finish_detach();
        if (error && !self->failure_) self->failure_ = make_socket_error(error);
        self->deliver_frames();
      });
}

}  // namespace pagestore
