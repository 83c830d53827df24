#include "tools/bench/floor_server.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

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

// Sends each request to several servers. The replies of the minority are received with later ones.
class QuorumForwarder {
 public:
  Status connect_to_servers(const std::vector<std::string>& addresses,
                            const FloorProtocol& protocol) {
    for (const std::string& address : addresses) {
      ASSIGN_OR_RETURN(sockets_.emplace_back(), connect_to_floor_server(address, protocol));
      polls_.push_back({.fd = sockets_.back().get_descriptor(), .events = POLLIN});
    }
    unanswered_counts_.resize(sockets_.size());
    return {};
  }

  Status forward_request(ByteSpan request, MutableByteSpan reply) {
    for (const Socket& socket : sockets_) RETURN_IF_ERROR(socket.send_all(request));
    for (size_t& count : unanswered_counts_) ++count;
    while (2 * std::ranges::count(unanswered_counts_, 0) <= std::ssize(sockets_)) {
      if (poll(polls_.data(), polls_.size(), -1) <= 0) continue;
      for (size_t index = 0; index < polls_.size(); ++index) {
        if (polls_[index].revents == 0) continue;
        RETURN_IF_ERROR(sockets_[index].receive_all(reply));
        --unanswered_counts_[index];
      }
    }
    return {};
  }

 private:
  std::vector<Socket> sockets_;
  std::vector<pollfd> polls_;
  std::vector<size_t> unanswered_counts_;
};

void poll_until_readable(const Socket& socket) {
  pollfd entry{.fd = socket.get_descriptor(), .events = POLLIN};
  while (poll(&entry, 1, 0) == 0) std::this_thread::yield();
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
  std::unique_ptr<FloorServer> server(new FloorServer(options.next_addresses));
  if (options.next_addresses.empty()) {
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
  QuorumForwarder forwarder;
  RETURN_IF_ERROR(forwarder.connect_to_servers(next_addresses_, protocol));
  AlignedBuffer buffer(std::max(protocol.request_bytes, protocol.reply_bytes));
  const MutableByteSpan request = buffer.get_bytes().first(protocol.request_bytes);
  const MutableByteSpan reply = buffer.get_bytes().first(protocol.reply_bytes);
  for (generator::Random random(0, connection_index);;) {
    if (protocol.operation == FloorOperation::kPolledReply) poll_until_readable(socket);
    RETURN_IF_ERROR(socket.receive_all(request));
    if (file_) {
      RETURN_IF_ERROR(execute_request(protocol, random.draw_bits(), buffer.get_bytes()));
    } else {
      RETURN_IF_ERROR(forwarder.forward_request(request, reply));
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
