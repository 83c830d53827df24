#include "tools/bench/floor_server.h"

#include <fcntl.h>
#include <sys/socket.h>

#include "runtime/disk.h"
#include "tools/generator/model/random.h"

namespace pagestore::bench {
namespace {

constexpr size_t kFileBytes = 256 * kMiB;
constexpr size_t kMaxMessageBytes = 64 * kMiB;

size_t round_up_to_block(size_t byte_count) {
  return (byte_count + kDirectIoAlignment - 1) / kDirectIoAlignment * kDirectIoAlignment;
}

// A zeroed buffer that is aligned for direct I/O.
class AlignedBuffer {
 public:
  explicit AlignedBuffer(size_t byte_count)
      : blocks_(round_up_to_block(byte_count) / kDirectIoAlignment) {}
  // The length is rounded up to the alignment.
  MutableByteSpan get_bytes() { return {blocks_.front().bytes, blocks_.size() * sizeof(Block)}; }

 private:
  struct alignas(kDirectIoAlignment) Block {
    uint8_t bytes[kDirectIoAlignment];
  };
  std::vector<Block> blocks_;
};

// With O_DSYNC, each write is a write and an fdatasync in one system call.
Result<BlockingFile> create_written_file(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(BlockingFile file,
                   BlockingFile::open(directory, O_RDWR | O_TMPFILE | O_DIRECT | O_DSYNC));
  AlignedBuffer buffer(16 * kMiB);
  const MutableByteSpan bytes = buffer.get_bytes();
  generator::Random random(0, 0);
  for (size_t offset = 0; offset < bytes.size(); offset += 8)
    store(&bytes[offset], random.draw_bits());
  for (size_t offset = 0; offset < kFileBytes; offset += bytes.size()) {
    RETURN_IF_ERROR(file.write_at(offset, bytes));
  }
  return file;
}

Result<FloorProtocol> receive_protocol(const Socket& socket) {
  std::array<uint8_t, sizeof(FloorProtocol)> bytes{};
  RETURN_IF_ERROR(socket.receive_all(bytes));
  const auto protocol = load<FloorProtocol>(bytes.data());
  const auto [min_bytes, max_bytes] = std::minmax(protocol.request_bytes, protocol.reply_bytes);
  if (min_bytes > 0 && max_bytes <= kMaxMessageBytes) return protocol;
  return make_error(ErrorCode::kInvalidArgument,
                    "request_bytes={} and reply_bytes={} must be between 1 and {}",
                    protocol.request_bytes, protocol.reply_bytes, kMaxMessageBytes);
}

}  // namespace

Result<Socket> connect_to_floor_server(const std::string& address, const FloorProtocol& protocol) {
  ASSIGN_OR_RETURN(Socket socket, Socket::connect_tcp(address));
  Bytes bytes;
  append_fixed(bytes, protocol);
  RETURN_IF_ERROR(socket.send_all(bytes));
  return socket;
}

Result<std::unique_ptr<FloorServer>> FloorServer::start(const FloorServerOptions& options) {
  std::unique_ptr<FloorServer> server(new FloorServer(options.next_address));
  if (options.next_address.empty()) {
    ASSIGN_OR_RETURN(server->file_, create_written_file(options.directory));
  }
  ASSIGN_OR_RETURN(server->listener_, Socket::listen_tcp(options.listen_address));
  server->accept_thread_ = std::jthread(&FloorServer::accept_connections, server.get());
  return server;
}

FloorServer::~FloorServer() { shutdown(listener_.get_descriptor(), SHUT_RDWR); }

void FloorServer::accept_connections() {
  std::vector<std::jthread> threads;
  while (Result<Socket> socket = listener_.accept_connection()) {
    threads.emplace_back([this, socket = std::move(*socket), index = threads.size()] {
      std::ignore = serve_connection(socket, index);  // The client reports the closed connection.
    });
  }
}

Status FloorServer::serve_connection(const Socket& socket, uint64_t connection_index) {
  ASSIGN_OR_RETURN(const FloorProtocol protocol, receive_protocol(socket));
  Socket next;
  if (!file_) {
    ASSIGN_OR_RETURN(next, connect_to_floor_server(next_address_, protocol));
  }
  AlignedBuffer buffer(std::max(protocol.request_bytes, protocol.reply_bytes));
  const MutableByteSpan request = buffer.get_bytes().first(protocol.request_bytes);
  const MutableByteSpan reply = buffer.get_bytes().first(protocol.reply_bytes);
  for (generator::Random random(0, connection_index);;) {
    RETURN_IF_ERROR(socket.receive_all(request));
    if (file_) {
      RETURN_IF_ERROR(execute_request(protocol, random.draw_bits(), buffer.get_bytes()));
    } else {
      RETURN_IF_ERROR(next.send_all(request));
      RETURN_IF_ERROR(next.receive_all(reply));
    }
    RETURN_IF_ERROR(socket.send_all(reply));
  }
}

Status FloorServer::execute_request(const FloorProtocol& protocol, uint64_t random_bits,
                                    MutableByteSpan buffer) {
  const size_t slot_count = kFileBytes / buffer.size();
  if (protocol.operation == FloorOperation::kRead) {
    return file_->read_at(random_bits % slot_count * buffer.size(), buffer).map([](size_t) {});
  }
  if (protocol.operation != FloorOperation::kWrite) return {};
  return file_->write_at(write_count_++ % slot_count * buffer.size(), buffer);
}

}  // namespace pagestore::bench
