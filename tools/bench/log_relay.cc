#include "tools/bench/log_relay.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "node/cluster_layout.h"

namespace pagestore::bench {
namespace {

constexpr const char* kLogRole = "log-server";
constexpr size_t kBufferBytes = 256 * kKiB;

// Returns an end of a connection as /proc/net/tcp lists it.
std::string format_endpoint(const Socket& socket, decltype(getsockname) get_name) {
  sockaddr_in address{};
  socklen_t address_size = sizeof(address);
  get_name(socket.get_descriptor(), reinterpret_cast<sockaddr*>(&address), &address_size);
  return fmt::format("{:08X}:{:04X}", address.sin_addr.s_addr, ntohs(address.sin_port));
}

// Returns true if the process has the other end of a loopback connection.
bool is_peer_process(const Socket& socket, pid_t process_id) {
  constexpr int kInodeColumnIndex = 9;
  const std::string endpoints =
      format_endpoint(socket, getpeername) + " " + format_endpoint(socket, getsockname);
  std::ifstream table("/proc/net/tcp");
  std::string inode;
  for (std::string line; inode.empty() && std::getline(table, line);) {
    if (line.find(endpoints) == std::string::npos) continue;
    std::istringstream columns(line);
    for (int index = 0; index <= kInodeColumnIndex; ++index) columns >> inode;
  }
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process_id), error),
       end;
       !error && entry != end; entry.increment(error)) {
    std::error_code link_error;  // The descriptor may have been closed.
    if (std::filesystem::read_symlink(*entry, link_error) == "socket:[" + inode + "]") return true;
  }
  return false;
}

void shut_down(const Socket& socket) { shutdown(socket.get_descriptor(), SHUT_RDWR); }

}  // namespace

Result<std::unique_ptr<LogRelay>> LogRelay::start(const std::string& cluster_directory) {
  std::unique_ptr<LogRelay> relay(new LogRelay);
  const LocalCluster cluster(cluster_directory);
  ASSIGN_OR_RETURN(ClusterLayout layout, ClusterLayout::load(cluster_directory));
  for (const LocalNode& node : layout.nodes) {
    for (uint32_t index = 0; node.role == kLogRole && index < node.worker_count; ++index) {
      RETURN_IF_ERROR(relay->add_listener(node.name, node.get_address(index)));
    }
  }
  layout.arguments_by_role[kLogRole].push_back(fmt::format("--advertise-host={}", kLocalRelayHost));
  RETURN_IF_ERROR(cluster.stop());
  RETURN_IF_ERROR(cluster.start({.arguments_by_role = layout.arguments_by_role}));
  return relay;
}

LogRelay::~LogRelay() {
  std::ranges::for_each(listeners_, shut_down);
  accepting_threads_.clear();
  for (const Connection& connection : connections_) {
    shut_down(connection.client);
    shut_down(connection.server);
  }
}

Status LogRelay::add_listener(const std::string& log_node_name, const std::string& server_address) {
  const std::string address = kLocalRelayHost + server_address.substr(server_address.rfind(':'));
  ASSIGN_OR_RETURN(Socket listener, Socket::listen_tcp(address));
  accepting_threads_.emplace_back(&LogRelay::accept_connections, this,
                                  std::cref(listeners_.emplace_back(std::move(listener))),
                                  log_node_name, server_address);
  return {};
}

void LogRelay::accept_connections(const Socket& listener, const std::string& log_node_name,
                                  const std::string& server_address) {
  while (Result<Socket> client = listener.accept_connection()) {
    Result<Socket> server = Socket::connect_tcp(server_address);
    if (!server) continue;
    const std::lock_guard lock(mutex_);
    Connection& connection =
        connections_.emplace_back(std::move(*client), std::move(*server), log_node_name);
    forwarding_threads_.emplace_back(
        [this, &connection] { forward_bytes(connection, connection.client, connection.server); });
    forwarding_threads_.emplace_back(
        [this, &connection] { forward_bytes(connection, connection.server, connection.client); });
  }
}

void LogRelay::forward_bytes(Connection& connection, const Socket& source,
                             const Socket& destination) {
  Bytes buffer(kBufferBytes);
  while (true) {
    const ssize_t count = recv(source.get_descriptor(), buffer.data(), buffer.size(), 0);
    if (count < 0 && errno == EINTR) continue;
    wait_while_cut(connection);
    if (count <= 0 || !destination.send_all(ByteSpan(buffer).first(count))) break;
  }
  shut_down(source);
  shut_down(destination);
}

void LogRelay::wait_while_cut(Connection& connection) {
  const auto is_on_link = [&](const Link& link) {
    if (link.log_node_name != connection.log_node_name) return false;
    const auto [entry, is_new] = connection.is_owned_by_process.try_emplace(link.process_id);
    if (is_new) entry->second = is_peer_process(connection.client, link.process_id);
    return entry->second;
  };
  std::unique_lock lock(mutex_);
  link_restored_.wait(lock, [&] { return std::ranges::none_of(cut_links_, is_on_link); });
}

LogRelay::Cut LogRelay::cut_link(pid_t process_id, const std::string& log_node_name) {
  const std::lock_guard lock(mutex_);
  const auto link = cut_links_.insert(cut_links_.end(), {process_id, log_node_name});
  return {nullptr, [this, link](void* /*pointer*/) {
            const std::lock_guard restore_lock(mutex_);
            cut_links_.erase(link);
            link_restored_.notify_all();
          }};
}

}  // namespace pagestore::bench
