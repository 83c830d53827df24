// The TLS state of one connection. OpenSSL reads and writes buffers of this class and never the
// socket, so one system call moves many records, and a handshake can run on another thread.
#pragma once

#include <openssl/bio.h>
#include <sys/uio.h>

#include "base/bytes.h"
#include "security/openssl.h"

namespace pagestore {

// Used by one thread at a time.
class TlsSession {
 public:
  TlsSession() = default;
  TlsSession(TlsSession&&) = delete;  // OpenSSL holds its address.

  // Until one of these is called, the session holds only its input.
  void start_server(SSL_CTX& context);
  // The server's certificate must be valid for host, a DNS name or an IP address.
  Status start_client(SSL_CTX& context, const std::string& host);
  [[nodiscard]] bool is_started() const { return ssl_ != nullptr; }
  // Consumes the input, and returns true if the handshake has finished. A certificate that is not
  // trusted gives kUnauthenticated.
  Result<bool> continue_handshake();

  // Returns space for ciphertext, which grows while reads fill it.
  [[nodiscard]] MutableByteSpan prepare_read(bool allows_large_buffer = true);
  void commit_read(size_t byte_count);
  [[nodiscard]] ByteSpan get_input() const;
  [[nodiscard]] bool can_decrypt() const;
  // Returns the byte count, which is below plaintext.size() only if the input is used up.
  Result<size_t> decrypt(MutableByteSpan plaintext);

  // Adds records to the output. Returns false if the session has failed.
  [[nodiscard]] bool encrypt(ByteSpan plaintext);
  // Returns true if the kernel has accepted all of the output, and otherwise sets errno.
  [[nodiscard]] bool send_output(int descriptor);
  // Like a non-blocking writev. After EAGAIN, the next call's segments must start with the same
  // bytes, because some of them have been encrypted.
  ssize_t write_segments(int descriptor, std::span<const iovec> segments);
  // Sends the alert unless earlier output is pending or the socket is full. No write may follow.
  void send_close_notify(int descriptor);

  // For tests.
  void set_records_per_key(uint64_t record_count) { records_per_key_ = record_count; }

 private:
  void create_ssl(SSL_CTX& context);
  [[nodiscard]] static const BIO_METHOD* get_bio_method();
  // Encrypts a prefix of segments in records of the maximum size.
  [[nodiscard]] bool encrypt_segments(std::span<const iovec> segments);
  [[nodiscard]] bool is_waiting_for_input() const;

  OpenSslPtr<SSL> ssl_;
  Bytes input_;
  size_t input_start_offset_ = 0;
  size_t input_end_offset_ = 0;
  Bytes output_;
  size_t sent_output_bytes_ = 0;
  size_t output_plaintext_bytes_ = 0;  // Of the segments that output_ holds.
  // RFC 8446, section 5.5, allows 2^24.5 records for one AES-GCM key. OpenSSL does not count them.
  uint64_t records_per_key_ = uint64_t{1} << 23;
  uint64_t key_record_count_ = 0;
};

}  // namespace pagestore
