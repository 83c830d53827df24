#pragma once

#include "protocol/stream_messages.h"

namespace pagestore {

// From a shard replica that cannot reach the log's leader, to the source of its stream, which
// sends report to leader_address.
struct RelayedProgress {
  static constexpr uint16_t kType = 208;

  Address leader_address;
  StreamProgress report;
};

}  // namespace pagestore
