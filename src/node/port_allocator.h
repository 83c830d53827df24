#pragma once

#include <cstdint>
#include <map>

#include "base/result.h"
#include "node/descriptor.h"

namespace pagestore {

// Chooses loopback ports below the ephemeral range, which outgoing connections never take.
//
// Ports come in aligned blocks, and a block is taken only if all of it is free. A cluster with one
// running node therefore keeps the ports of its stopped nodes. Until its nodes listen, it holds
// each block through an abstract Unix socket, which this object owns.
class PortAllocator {
 public:
  [[nodiscard]] static bool are_ports_free(uint32_t first_port, uint32_t port_count);

  // Returns the first of port_count consecutive ports.
  Result<uint32_t> allocate_ports(uint32_t port_count);
  // Holds the blocks of ports that were allocated earlier, if these blocks are entirely free.
  [[nodiscard]] bool reserve_blocks(uint32_t first_port, uint32_t port_count);

 private:
  std::map<uint32_t, Descriptor> reservations_;  // By block index.
};

}  // namespace pagestore
