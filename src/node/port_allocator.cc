#include "node/port_allocator.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>
#include <random>

#include "security/local_registry.h"

namespace pagestore {
namespace {

constexpr uint32_t kBlockPortCount = 64;
constexpr uint32_t kFirstPort = 10240;
constexpr uint32_t kDefaultEphemeralPort = 32768;
constexpr int kMaxAttemptCount = 1000;

// Returns the end of the range of ports to choose from.
uint32_t get_end_port() {
  uint32_t first_ephemeral_port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port;
  // A machine may have made nearly all ports ephemeral.
  return first_ephemeral_port >= 2 * kFirstPort ? first_ephemeral_port : kDefaultEphemeralPort;
}

bool is_port_free(uint32_t port) {
  const Descriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  setsockopt(probe.get_number(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_port = htons(static_cast<uint16_t>(port)),
                            .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return bind(probe.get_number(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) ==
         0;
}

// A cluster whose nodes have all been killed still has clients that know its ports.
bool has_registered_port(uint32_t first_port, uint32_t port_count) {
  std::vector<std::string> addresses;
  for (uint32_t port = first_port; port < first_port + port_count || port % kBlockPortCount != 0;
       ++port) {
    addresses.push_back(fmt::format("127.0.0.1:{}", port));
  }
  return !find_local_authority(addresses).empty();
}

}  // namespace

bool PortAllocator::are_ports_free(uint32_t first_port, uint32_t port_count) {
  for (uint32_t port = first_port; port < first_port + port_count; ++port) {
    if (!is_port_free(port)) return false;
  }
  return true;
}

bool PortAllocator::reserve_blocks(uint32_t first_port, uint32_t port_count) {
  const uint32_t last_block = (first_port + port_count - 1) / kBlockPortCount;
  for (uint32_t block = first_port / kBlockPortCount; block <= last_block; ++block) {
    if (reservations_.contains(block)) continue;
    Descriptor reservation(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    sockaddr_un address{.sun_family = AF_UNIX};
    fmt::format_to(&address.sun_path[1], "pagestore-ports-{}", block * kBlockPortCount);
    if (bind(reservation.get_number(), reinterpret_cast<const sockaddr*>(&address),
             sizeof(address)) != 0 ||
        !are_ports_free(block * kBlockPortCount, kBlockPortCount)) {
      return false;
    }
    reservations_.emplace(block, std::move(reservation));
  }
  return true;
}

Result<uint32_t> PortAllocator::allocate_ports(uint32_t port_count) {
  const uint32_t end_port = get_end_port();
  std::random_device random;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const uint32_t first_port =
        (kFirstPort + random() % (end_port - kFirstPort)) / kBlockPortCount * kBlockPortCount;
    const auto held_block = reservations_.lower_bound(first_port / kBlockPortCount);
    const bool overlaps_held_block = held_block != reservations_.end() &&
                                     held_block->first * kBlockPortCount < first_port + port_count;
    if (first_port + port_count <= end_port && !overlaps_held_block &&
        (attempt >= kMaxAttemptCount / 2 || !has_registered_port(first_port, port_count)) &&
        reserve_blocks(first_port, port_count)) {
      return first_port;
    }
  }
  return make_error(ErrorCode::kUnavailable, "found no {} consecutive free ports from {} to {}",
                    port_count, kFirstPort, end_port - 1);
}

}  // namespace pagestore
