// The messages of PostgreSQL's frontend/backend protocol on one accepted socket.
#pragma once

#include <boost/endian/conversion.hpp>

#include "base/codec.h"
#include "net/system_runtime.h"
#include "net/tls_session.h"
#include "node/descriptor.h"
#include "runtime/synchronization.h"

namespace pagestore::wal_server {

struct Message {
  template <std::integral T>
  Message& add_integer(T value) {
    append_fixed(body, boost::endian::native_to_big(value));
    return *this;
  }
  Message& add_bytes(ByteSpan bytes) {
    body.append(bytes);
    return *this;
  }
  Message& add_string(std::string_view text) { return add_bytes(to_bytes(text)).add_integer('\0'); }

  char type = 0;
  Bytes body;
};

template <std::integral T>
[[nodiscard]] T read_integer(ByteReader& reader) {
  return boost::endian::big_to_native(reader.read_fixed<T>());
}

// One task may read while one other writes.
class Connection {
 public:
  Connection(SystemRuntime& runtime, Descriptor socket)
      : runtime_(runtime), socket_(std::move(socket)) {}
  Connection(const Connection&) = delete;
  ~Connection() { tls_.send_close_notify(socket_.get_number()); }

  // Every wait that starts from now on fails with kTimeout at deadline, unless that is extended.
  void set_deadline(TimePoint deadline) { deadline_ = deadline; }
  // Returns nullopt unless the socket is a Unix socket.
  [[nodiscard]] std::optional<uid_t> find_peer_user_id() const;
  [[nodiscard]] bool has_tls() const { return tls_.is_started(); }
  Task<Status> start_tls(SSL_CTX& context);

  // Reads a message without a type, as the first ones are.
  Task<Result<Bytes>> read_packet();
  Task<Result<Message>> read_message();
  Task<Status> write_bytes(Bytes bytes);
  Task<Status> write_message(const Message& message);

 private:
  Task<Status> wait_until_readable(int descriptor);
  Task<Status> wait_until_writable();
  Task<Result<size_t>> receive_bytes(MutableByteSpan output);
  Task<Status> receive_ciphertext();
  Task<Result<Bytes>> read_bytes(size_t byte_count);

  SystemRuntime& runtime_;
  const Descriptor socket_;
  TlsSession tls_;
  TimePoint deadline_;
};

}  // namespace pagestore::wal_server
