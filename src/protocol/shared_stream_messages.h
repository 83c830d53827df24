// The workers of one shard server can get their live frames from a log worker on one shared
// connection, so that an append costs one send for each server. Every other message stays on the
// worker's own channel. All of these messages need version 9.
#pragma once

#include "protocol/stream_messages.h"

namespace pagestore {

// To a shard worker, at most once on each channel: a log also has live subscribers at another
// worker of its server. token is random, and names the channel on the shared connection.
struct SharedStreamOffer {
  static constexpr uint16_t kType = 210;

  uint64_t token = 0;
};

// From a shard server, on its shared connection. The log worker ignores an unknown token.
struct SharedStreamState {
  static constexpr uint16_t kType = 211;

  uint64_t token = 0;
  bool is_enabled = false;  // False while the worker has a backlog, so that its own channel fills.
};

// On the shared connection. If that closes, the workers close their channels.
struct SharedStreamFrame {
  static constexpr uint16_t kType = 212;

  uint64_t token = 0;
  uint64_t fence_count = 0;  // The worker handles frame after this many StreamFences.
  StreamFrame frame;         // Without a map or a finding.
};

// On the worker's own channel, whenever its live frames change from one connection to the other.
struct StreamFence {
  static constexpr uint16_t kType = 213;

  // The worker handles this many SharedStreamFrames in all before the channel's next message.
  uint64_t shared_frame_count = 0;
};

}  // namespace pagestore
