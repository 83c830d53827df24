// Blocking stream sockets, for the floors and for the control of generator processes.
#pragma once

#include <utility>

#include "base/codec.h"

namespace pagestore::bench {

// Returns kIoError with operation and the description of errno.
[[nodiscard]] Failure make_system_error(std::string_view operation);

class Socket {
 public:
  Socket() = default;
  Socket(Socket&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  Socket& operator=(Socket&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~Socket();

  // Returns the two ends of one connection.
  static Result<std::pair<Socket, Socket>> create_unix_pair();
  // An address is HOST:PORT, and resolves to IPv4. Connections send without delay.
  static Result<Socket> listen_tcp(const std::string& address);
  static Result<Socket> connect_tcp(const std::string& address);

  Result<Socket> accept_connection() const;
  [[nodiscard]] std::string get_local_address() const;

  Status send_all(ByteSpan bytes) const;
  // Returns kUnavailable if the peer closes the connection first.
  Status receive_all(MutableByteSpan bytes) const;

  template <typename Message>
  Status send_message(const Message& message) const {
    const Buffer payload = encode(message);
    Bytes frame;
    append_fixed<uint64_t>(frame, payload.size());
    frame.append(payload);
    return send_all(frame);
  }
  template <typename Message>
  Result<Message> receive_message() const {
    std::array<uint8_t, sizeof(uint64_t)> header{};
    RETURN_IF_ERROR(receive_all(header));
    Bytes payload(load<uint64_t>(header.data()));
    RETURN_IF_ERROR(receive_all(payload));
    return decode<Message>(std::move(payload));
  }

  [[nodiscard]] int get_descriptor() const { return descriptor_; }

 private:
  explicit Socket(int descriptor) : descriptor_(descriptor) {}

  static Result<Socket> create_tcp_socket();

  int descriptor_ = -1;
};

}  // namespace pagestore::bench
