// For the detection and the bypass of a broken link between two nodes.
#pragma once

#include "net/rpc.h"

namespace pagestore {

// To a log worker, which sends the request with type and payload to address. An error means that
// no reply came from there.
struct RelayRequest {
  static constexpr uint16_t kType = 336;
  struct Response {
    VersionedBuffer payload;
    std::optional<Error> error;  // Of the handler at address.
  };

  Address address;
  uint16_t type = 0;
  VersionedBuffer payload;
};

// To a log worker or a shard worker, which answers at once with kPaddingBytes.
struct PaddedProbeRequest {
  static constexpr uint16_t kType = 337;
  static constexpr size_t kPaddingBytes = 16 * kKiB;  // Needs packets of the full size.
  using Response = Buffer;

  Buffer padding;
};

}  // namespace pagestore
