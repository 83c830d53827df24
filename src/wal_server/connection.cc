#include "wal_server/connection.h"

#include <sys/epoll.h>
#include <sys/socket.h>

namespace pagestore::wal_server {
namespace {

constexpr uint32_t kMaxMessageSize = 10'000;  // PostgreSQL's limit for a startup packet.

Failure make_socket_error(std::string_view operation) {
  return make_error(ErrorCode::kUnavailable, "{} failed: {}", operation,
                    std::system_category().message(errno));
}

}  // namespace

std::optional<uid_t> Connection::find_peer_user_id() const {
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (::getsockopt(socket_.get_number(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 ||
      peer.uid == static_cast<uid_t>(-1)) {
    return std::nullopt;
  }
  return peer.uid;
}

Task<Status> Connection::wait_until_readable(int descriptor) {
  Signal readable(runtime_);
  const auto watch = runtime_.watch_descriptor(descriptor, [&readable] { readable.notify_all(); });
  while (runtime_.get_time() < deadline_) {
    if (co_await readable.wait_until(deadline_)) co_return {};
  }
  co_return make_error(ErrorCode::kTimeout, "the client has not answered in time");
}

// The event loop reports only readable descriptors. An epoll instance with an event is one.
Task<Status> Connection::wait_until_writable() {
  if (errno != EAGAIN) co_return make_socket_error("send");
  const Descriptor poller(::epoll_create1(EPOLL_CLOEXEC));
  epoll_event event{.events = EPOLLOUT};
  if (::epoll_ctl(poller.get_number(), EPOLL_CTL_ADD, socket_.get_number(), &event) != 0)
    co_return make_socket_error("epoll_ctl");
  co_return co_await wait_until_readable(poller.get_number());
}

Task<Result<size_t>> Connection::receive_bytes(MutableByteSpan output) {
  while (true) {
    const ssize_t size = ::recv(socket_.get_number(), output.data(), output.size(), 0);
    if (size > 0) co_return size;
    if (size == 0) co_return make_error(ErrorCode::kUnavailable, "the client has disconnected");
    if (errno != EAGAIN) co_return make_socket_error("recv");
    CO_RETURN_IF_ERROR(co_await wait_until_readable(socket_.get_number()));
  }
}

Task<Status> Connection::receive_ciphertext() {
  CO_ASSIGN_OR_RETURN(const size_t size, co_await receive_bytes(tls_.prepare_read(false)));
  tls_.commit_read(size);
  co_return {};
}

// Plaintext is never read ahead, so no byte from before the handshake is taken as protected.
Task<Status> Connection::start_tls(SSL_CTX& context) {
  tls_.start_server(context);
  for (bool is_finished = false; !is_finished;) {
    CO_RETURN_IF_ERROR(co_await receive_ciphertext());
    CO_ASSIGN_OR_RETURN(is_finished, tls_.continue_handshake());
    while (!tls_.send_output(socket_.get_number()))
      CO_RETURN_IF_ERROR(co_await wait_until_writable());
  }
  co_return {};
}

Task<Result<Bytes>> Connection::read_bytes(size_t byte_count) {
  Bytes bytes(byte_count);
  for (MutableByteSpan rest = bytes; !rest.empty();) {
    size_t size = 0;
    if (has_tls()) {
      CO_ASSIGN_OR_RETURN(size, tls_.decrypt(rest));
      if (size < rest.size()) CO_RETURN_IF_ERROR(co_await receive_ciphertext());
    } else {
      CO_ASSIGN_OR_RETURN(size, co_await receive_bytes(rest));
    }
    rest = rest.subspan(size);
  }
  co_return bytes;
}

Task<Result<Bytes>> Connection::read_packet() {
  co_await yield_to_io(runtime_);  // A client that sends without pause must not hold the loop.
  CO_ASSIGN_OR_RETURN(const Bytes header, co_await read_bytes(sizeof(uint32_t)));
  const uint32_t size = boost::endian::load_big_u32(header.data());
  if (size < header.size() || size > kMaxMessageSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "a message has size={}; expected {} to {}",
                         size, header.size(), kMaxMessageSize);
  }
  co_return co_await read_bytes(size - header.size());
}

Task<Result<Message>> Connection::read_message() {
  CO_ASSIGN_OR_RETURN(const Bytes type, co_await read_bytes(1));
  CO_ASSIGN_OR_RETURN(Bytes body, co_await read_packet());
  co_return Message{static_cast<char>(type[0]), std::move(body)};
}

Task<Status> Connection::write_bytes(Bytes bytes) {
  for (MutableByteSpan rest = bytes; !rest.empty();) {
    const iovec segment{rest.data(), rest.size()};
    const ssize_t size = has_tls()
                             ? tls_.write_segments(socket_.get_number(), {&segment, 1})
                             : ::send(socket_.get_number(), rest.data(), rest.size(), MSG_NOSIGNAL);
    if (size < 0) CO_RETURN_IF_ERROR(co_await wait_until_writable());
    rest = rest.subspan(std::max<ssize_t>(size, 0));
  }
  co_return {};
}

Task<Status> Connection::write_message(const Message& message) {
  Message frame;
  frame.add_integer(message.type).add_integer<uint32_t>(sizeof(uint32_t) + message.body.size());
  return write_bytes(std::move(frame.add_bytes(message.body).body));
}

}  // namespace pagestore::wal_server
