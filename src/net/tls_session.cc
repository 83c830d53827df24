#include "net/tls_session.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/fork_guard.h"
#include "base/quote.h"
#include "security/token_clock.h"

namespace pagestore {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kMinInputBytes = 2 * kKiB;
constexpr size_t kMaxInputBytes = 128 * kKiB;
// The plaintext of one system call. The peer decrypts one batch while this side encrypts the next.
constexpr size_t kMaxBatchBytes = 3 * kRecordBytes;

// A session borrows this while it writes, and keeps it only if its socket is full.
thread_local Bytes spare_output;

bool is_ip_address(const std::string& host) {
  in6_addr address{};
  return ::inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         ::inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

}  // namespace

const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const shared_method = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSession");
    BIO_meth_set_write(method, [](BIO* bio, const char* bytes, int byte_count) {
      static_cast<TlsSession*>(BIO_get_data(bio))
          ->output_.append(to_bytes({bytes, static_cast<size_t>(byte_count)}));
      return byte_count;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* bytes, int max_bytes) {
      auto& session = *static_cast<TlsSession*>(BIO_get_data(bio));
      const ByteSpan input = session.get_input();
      BIO_clear_retry_flags(bio);
      if (input.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const size_t byte_count = std::min<size_t>(input.size(), max_bytes);
      std::memcpy(bytes, input.data(), byte_count);
      session.input_start_offset_ += byte_count;
      return static_cast<int>(byte_count);
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) {
      return static_cast<long>(command == BIO_CTRL_FLUSH);
    });
    return method;
  }();
  return shared_method;
}

void TlsSession::create_ssl(SSL_CTX& context) {
  ssl_.reset(SSL_new(&context));
  BIO* bio = BIO_new(get_bio_method());
  CHECK(ssl_ != nullptr && bio != nullptr, "{}", take_openssl_error());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
}

void TlsSession::start_server(SSL_CTX& context) {
  create_ssl(context);
  SSL_set_accept_state(ssl_.get());
}

Status TlsSession::start_client(SSL_CTX& context, const std::string& host) {
  create_ssl(context);
  SSL_set_connect_state(ssl_.get());
  X509_VERIFY_PARAM_set_time(SSL_get0_param(ssl_.get()), static_cast<time_t>(get_unix_seconds()));
  // An empty host would turn the check off. OpenSSL recognizes an IP address.
  // RFC 6066 allows only a DNS name as the server name.
  if (!host.empty() && SSL_set1_host(ssl_.get(), host.c_str()) == 1 &&
      (is_ip_address(host) || SSL_set_tlsext_host_name(ssl_.get(), host.c_str()) == 1)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "host {} is not valid for TLS", quote_text(host));
}

bool TlsSession::is_waiting_for_input() const {
  return SSL_want_read(ssl_.get()) && get_input().empty();
}

Result<bool> TlsSession::continue_handshake() {
  ERR_clear_error();
  if (SSL_do_handshake(ssl_.get()) == 1) return true;
  if (is_waiting_for_input()) {
    SSL_free_buffers(ssl_.get());  // Has no effect on a partial record.
    return false;
  }
  const bool is_plaintext_peer = ERR_GET_REASON(ERR_peek_error()) == SSL_R_WRONG_VERSION_NUMBER;
  const std::string reason = take_openssl_error();
  if (const long result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the node's certificate is not valid for this address and CA certificate: {}",
                      X509_verify_cert_error_string(result));
  }
  if (is_plaintext_peer) {
    return make_error(ErrorCode::kUnauthenticated, "the peer does not use TLS");
  }
  return make_error(ErrorCode::kUnavailable, "the TLS handshake failed: {}", reason);
}

MutableByteSpan TlsSession::prepare_read(bool allows_large_buffer) {
  if (input_end_offset_ == input_.size()) {
    const bool is_exhausted = get_input().size() == input_.size();
    if (is_exhausted || input_.size() < (allows_large_buffer ? kMaxInputBytes : kRecordBytes)) {
      input_.resize(std::max(kMinInputBytes, 2 * input_.size()));
    }
  }
  if (get_input().empty()) input_start_offset_ = input_end_offset_ = 0;
  CHECK(input_end_offset_ < input_.size());
  return MutableByteSpan(input_).subspan(input_end_offset_);
}

void TlsSession::commit_read(size_t byte_count) { input_end_offset_ += byte_count; }

ByteSpan TlsSession::get_input() const {
  return {input_.data() + input_start_offset_, input_end_offset_ - input_start_offset_};
}

bool TlsSession::can_decrypt() const { return !get_input().empty() || SSL_pending(ssl_.get()) > 0; }

Result<size_t> TlsSession::decrypt(MutableByteSpan plaintext) {
  const ForkGuard guard;
  size_t total_bytes = 0;
  while (total_bytes < plaintext.size() && can_decrypt()) {
    size_t byte_count = 0;
    if (SSL_read_ex(ssl_.get(), &plaintext[total_bytes], plaintext.size() - total_bytes,
                    &byte_count) == 1) {
      total_bytes += byte_count;
    } else if ((SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0) {
      input_start_offset_ = input_end_offset_;  // The end of the TCP stream follows.
      ERR_clear_error();
    } else if (!is_waiting_for_input()) {
      return make_error(ErrorCode::kCorruption, "invalid TLS record: {}", take_openssl_error());
    }
  }
  return total_bytes;
}

bool TlsSession::encrypt(ByteSpan plaintext) {
  const ForkGuard guard;
  if (key_record_count_ >= records_per_key_) {
    key_record_count_ = 0;
    if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return false;
  }
  key_record_count_ += (plaintext.size() + kRecordBytes - 1) / kRecordBytes;
  size_t byte_count = 0;
  return SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &byte_count) == 1;
}

// OpenSSL has no gathering write, so a record that spans segments is assembled first.
bool TlsSession::encrypt_segments(std::span<const iovec> segments) {
  std::array<uint8_t, kRecordBytes> record;
  size_t record_bytes = 0;
  for (const iovec& segment : segments) {
    ByteSpan bytes(static_cast<const uint8_t*>(segment.iov_base),
                   std::min(segment.iov_len, kMaxBatchBytes - output_plaintext_bytes_));
    output_plaintext_bytes_ += bytes.size();
    while (!bytes.empty()) {
      const ByteSpan part = bytes.first(std::min(bytes.size(), kRecordBytes - record_bytes));
      bytes = bytes.subspan(part.size());
      if (part.size() == kRecordBytes) {
        if (!encrypt(part)) return false;
        continue;
      }
      std::memcpy(&record[record_bytes], part.data(), part.size());
      record_bytes = (record_bytes + part.size()) % kRecordBytes;
      if (record_bytes == 0 && !encrypt(record)) return false;
    }
    if (output_plaintext_bytes_ == kMaxBatchBytes) break;
  }
  return record_bytes == 0 || encrypt({record.data(), record_bytes});
}

bool TlsSession::send_output(int descriptor) {
  while (sent_output_bytes_ < output_.size()) {
    const ssize_t result = ::send(descriptor, output_.data() + sent_output_bytes_,
                                  output_.size() - sent_output_bytes_, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (result < 0) return false;
    sent_output_bytes_ += result;
  }
  sent_output_bytes_ = 0;
  output_.clear();
  return true;
}

void TlsSession::send_close_notify(int descriptor) {
  const ForkGuard guard;
  if (!is_started() || !output_.empty()) return;
  if (SSL_shutdown(ssl_.get()) >= 0) std::ignore = send_output(descriptor);
  ERR_clear_error();
}

ssize_t TlsSession::write_segments(int descriptor, std::span<const iovec> segments) {
  const ForkGuard guard;
  if (output_plaintext_bytes_ == 0) {
    if (output_.empty()) output_.swap(spare_output);
    if (!encrypt_segments(segments)) {
      ERR_clear_error();
      errno = EPROTO;
      return -1;
    }
  }
  if (!send_output(descriptor)) return -1;
  spare_output = std::exchange(output_, {});
  return static_cast<ssize_t>(std::exchange(output_plaintext_bytes_, 0));
}

}  // namespace pagestore
