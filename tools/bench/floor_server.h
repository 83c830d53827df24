// The server side of the floors: bare TCP with one blocking thread for each connection.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <thread>

#include "base/blocking_file.h"
#include "tools/bench/socket.h"

namespace pagestore::bench {

constexpr uint32_t kSmallFloorMessageBytes = 40;

enum class FloorOperation : uint32_t {
  kReply,        // Uses no disk.
  kRead,         // One direct read of the reply, at a random offset.
  kWrite,        // One direct, synchronous overwrite with the request.
  kPolledReply,  // Like kReply, but the server polls for requests instead of sleeping.
};

// The first bytes of a connection. Requests and replies then have these fixed lengths.
struct FloorProtocol {
  FloorOperation operation = FloorOperation::kReply;
  uint32_t request_bytes = kSmallFloorMessageBytes;
  uint32_t reply_bytes = kSmallFloorMessageBytes;
};

Result<Socket> connect_to_floor_server(const std::string& address, const FloorProtocol& protocol);

struct FloorServerOptions {
  std::string listen_address = "127.0.0.1:0";  // IPv4.
  std::filesystem::path directory;             // For an unnamed temporary file.
  // If not empty, these servers all execute each request instead, and a majority answers it.
  std::vector<std::string> next_addresses;
};

// Destruction waits until the clients have closed their connections.
class FloorServer {
 public:
  static Result<std::unique_ptr<FloorServer>> start(const FloorServerOptions& options);
  ~FloorServer();

  [[nodiscard]] std::string get_address() const { return listener_.get_local_address(); }

 private:
  explicit FloorServer(std::vector<std::string> next_addresses)
      : next_addresses_(std::move(next_addresses)) {}

  void accept_connections();
  Status serve_connection(const Socket& socket, uint64_t connection_index);
  Status execute_request(const FloorProtocol& protocol, uint64_t random_bits,
                         MutableByteSpan buffer);

  const std::vector<std::string> next_addresses_;
  std::optional<BlockingFile> file_;
  std::atomic<uint64_t> write_count_ = 0;
  Socket listener_;
  std::jthread accept_thread_;
};

}  // namespace pagestore::bench
