#include "net/handshake.h"

#include <openssl/ssl3.h>
#include <sys/socket.h>

#include "base/fork_guard.h"

namespace pagestore {
namespace {

// A ClientHello with a post-quantum key share has about 2 KiB.
constexpr size_t kMaxClientHelloBytes = 4 * kKiB;

Bytes serialize_frame(const Frame& frame) {
  Bytes bytes;
  append_fixed(bytes, make_frame_header(frame));
  bytes.append(frame.payload);
  return bytes;
}

size_t load_big_endian(ByteSpan bytes) {
  size_t value = 0;
  for (const uint8_t byte : bytes) value = value << 8 | byte;
  return value;
}

Failure make_handshake_error(std::string_view cause) {
  return make_error(ErrorCode::kUnavailable, "{} during the handshake", cause);
}

}  // namespace

void Handshake::start_client(std::string host) {
  host_ = std::move(host);
  start_step();
}

void Handshake::start_server(AdmissionHandler admit_peer) {
  admit_peer_ = std::move(admit_peer);
  start_read();
}

void Handshake::cancel() {
  if (!is_pending()) return;
  is_cancelled_ = true;
  boost::system::error_code error;
  std::ignore = socket_.close(error);
}

void Handshake::start_read() {
  MutableByteSpan space = session_->prepare_read();
  if (is_server()) {
    space = space.first(std::min(space.size(), kMaxUnauthenticatedBytes - received_bytes_));
    if (space.empty()) return finish(make_handshake_error("too many bytes arrived"));
  }
  socket_.async_read_some(
      boost::asio::buffer(space.data(), space.size()),
      [self = shared_from_this()](const boost::system::error_code& error, size_t byte_count) {
        if (!error) return self->handle_read(byte_count);
        self->finish(make_handshake_error(
            error == boost::asio::error::eof ? "connection closed by the peer" : error.message()));
      });
}

void Handshake::handle_read(size_t byte_count) {
  session_->commit_read(byte_count);
  received_bytes_ += byte_count;
  const Result<bool> is_ready = session_->is_started() ? true : check_client_hello();
  if (!is_ready) return finish(Failure(is_ready.error()));
  if (*is_ready) return start_step();
  start_read();
}

// OpenSSL allocates tens of KiB for a session, and more for the length that a message declares.
Result<bool> Handshake::check_client_hello() {
  const ByteSpan input = session_->get_input();
  if (input[0] != SSL3_RT_HANDSHAKE) {
    const Error error{ErrorCode::kUnauthenticated,
                      "the node requires TLS, but the client has no CA certificate and no token: "
                      "give --credentials DIR or PAGESTORE_CREDENTIALS"};
    const Bytes frame = serialize_frame(make_closing_frame(error));
    ::send(socket_.native_handle(), frame.data(), frame.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    return Failure(error);
  }
  constexpr size_t kHeaderBytes = SSL3_RT_HEADER_LENGTH + SSL3_HM_HEADER_LENGTH;
  if (input.size() < kHeaderBytes) return false;
  const size_t record_bytes = load_big_endian(input.subspan(3, 2));
  const size_t message_bytes = load_big_endian(input.subspan(SSL3_RT_HEADER_LENGTH + 1, 3));
  if (record_bytes > kMaxClientHelloBytes ||
      message_bytes + SSL3_HM_HEADER_LENGTH != record_bytes) {
    return make_handshake_error("an oversized or fragmented ClientHello arrived");
  }
  return input.size() >= SSL3_RT_HEADER_LENGTH + record_bytes;
}

void Handshake::start_step() {
  jobs_.run_job(
      ThreadPool::get_handshake_pool(),
      [this] {
        if (!is_cancelled_) step_result_ = run_step();
      },
      [self = shared_from_this()] { self->finish_step(); });
}

Result<bool> Handshake::run_step() {
  const ForkGuard guard;
  if (!session_->is_started()) {
    credential_set_ = credentials_->get_current_set();
    if (is_server()) {
      session_->start_server(*credential_set_->server_context);
    } else {
      RETURN_IF_ERROR(session_->start_client(*credential_set_->client_context, host_));
    }
  }
  if (!is_tls_established_) {
    ASSIGN_OR_RETURN(is_tls_established_, session_->continue_handshake());
    if (!is_tls_established_) return false;
    if (!is_server() && !session_->encrypt(serialize_frame(
                            {kTokenFrameType, 0, Bytes(to_bytes(credential_set_->token))}))) {
      return make_handshake_error("encryption failed");
    }
  }
  ASSIGN_OR_RETURN(const bool has_frame, receive_frame());
  if (has_frame) RETURN_IF_ERROR(handle_frame());
  return has_frame;
}

// Leaves the frames that follow in the session.
Result<bool> Handshake::receive_frame() {
  while (true) {
    size_t frame_bytes = sizeof(WireHeader);
    if (frame_.size() >= sizeof(WireHeader)) {
      const auto header = load<WireHeader>(frame_.data());
      RETURN_IF_ERROR(verify_header(header, kMaxTokenBytes));
      frame_bytes += header.payload_bytes;
    }
    const size_t offset = frame_.size();
    if (offset == frame_bytes) return true;
    if (!session_->can_decrypt()) return false;
    frame_.resize(frame_bytes);
    ASSIGN_OR_RETURN(const size_t byte_count,
                     session_->decrypt(MutableByteSpan(frame_).subspan(offset)));
    frame_.resize(offset + byte_count);
  }
}

Status Handshake::handle_frame() {
  const auto header = load<WireHeader>(frame_.data());
  const ByteSpan payload = ByteSpan(frame_).subspan(sizeof(WireHeader));
  RETURN_IF_ERROR(verify_payload(header, payload));
  if (is_server()) {
    const std::string_view token = header.type == kTokenFrameType ? to_text(payload) : "";
    ASSIGN_OR_RETURN(peer_identity_, credential_set_->verifier.verify(token, get_unix_seconds()));
    return {};
  }
  if (header.type == kReplyFrameType) return {};
  ASSIGN_OR_RETURN(Error error, decode<Error>(Buffer::copy_from(payload)));
  if (is_clock_disagreement(error, credential_set_->token, get_unix_seconds())) {
    return make_error(ErrorCode::kUnavailable, "the clocks of the node and the client differ: {}",
                      error.message);
  }
  return Failure(std::move(error));
}

void Handshake::finish_step() {
  if (!socket_.is_open()) return finish(make_handshake_error("the connection was closed"));
  Status status = step_result_ ? Status() : Failure(step_result_.error());
  const bool is_last_step = !status || *step_result_;
  if (is_server() && is_last_step && is_tls_established_) {
    if (status) status = admit_peer_(peer_identity_);
    const Frame verdict = status ? Frame{kReplyFrameType} : make_closing_frame(status.error());
    if (!session_->encrypt(serialize_frame(verdict)) && status) {
      status = make_handshake_error("encryption failed");
    }
  }
  // The send buffer of a new socket holds a whole handshake.
  if (!session_->send_output(socket_.native_handle()) && status) {
    status = make_handshake_error(std::strerror(errno));
  }
  if (is_last_step || !status) return finish(std::move(status));
  start_read();
}

void Handshake::finish(Status status) {
  std::unique_ptr<TlsSession> session = std::move(session_);
  if (status) return on_completion_(std::move(session));
  on_completion_(Failure(std::move(status.error())));
}

}  // namespace pagestore
