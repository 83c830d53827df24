#pragma once

#include "runtime/scheduler.h"

namespace pagestore {

// A Connection whose peer can be sending although no frame arrives: during the handshake, and
// within a large frame. Simulated connections deliver whole frames.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  [[nodiscard]] virtual bool has_received_within(Duration duration) = 0;
  // Returns true if the kernel holds a backlog to send, of which the peer has acknowledged a part
  // within duration.
  [[nodiscard]] virtual bool is_draining_backlog(Duration duration) = 0;
  // Returns true if the oldest unacknowledged packet has timed out at least twice.
  [[nodiscard]] virtual bool is_send_stalled() = 0;
  // Returns the whole size of the frame that has arrived in part, or 0.
  [[nodiscard]] virtual size_t get_incomplete_frame_bytes() const = 0;
  // As in ClientQuota. Always false for a node.
  [[nodiscard]] virtual bool exceeds_reply_limit() const = 0;
};

class RpcChannel;

// Returns nullptr if channel is closed or simulated.
[[nodiscard]] ByteStream* find_byte_stream(const RpcChannel& channel);

// Returns false for a client, and once channel is closed.
[[nodiscard]] bool is_node_channel(const RpcChannel& channel);

}  // namespace pagestore
