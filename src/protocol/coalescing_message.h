#pragma once

#include <cstdint>

namespace pagestore {

// From a shard worker, for all streams of the channel. While it is enabled, the log server may hold
// frames back for a few milliseconds to send them together. It changes no frame and no order.
struct SetStreamCoalescing {
  static constexpr uint16_t kType = 209;

  bool is_enabled = false;
};

}  // namespace pagestore
