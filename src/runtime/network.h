// Ordered, checksummed message connections.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/version.h"
#include "runtime/scheduler.h"
#include "security/identity.h"

namespace pagestore {

// "HOST:PORT".
using Address = std::string;

constexpr size_t kMaxFramePayloadBytes = 320 * kMiB;

// On the wire a frame also has a length and CRCs of its header and payload.
struct Frame {
  uint16_t type = 0;
  uint64_t request_id = 0;
  Buffer payload;  // A received payload may pin a larger receive buffer.
  // The rest of the payload of a frame to send. A received frame has none.
  std::vector<Buffer> other_parts;
  // Of a request: the time for which its caller still waits, or 0 for no limit.
  uint64_t timeout_us = 0;
  uint32_t version = kFirstRollingVersion;  // Of the payload's encoding.
  uint32_t active_version = 0;  // Of the cluster if a node sends the frame; otherwise 0.

  [[nodiscard]] size_t get_payload_bytes() const {
    size_t byte_count = payload.size();
    for (const Buffer& part : other_parts) byte_count += part.size();
    return byte_count;
  }
};

// Delivers a prefix of the frames sent, in order. Destroying the last reference closes it.
class Connection {
 public:
  struct Handlers {
    absl::AnyInvocable<void(Frame)> on_frame;
    // Called at most once: connection failure, closure by the peer, or a malformed frame.
    absl::AnyInvocable<void(Error)> on_close;
    // Called when get_queued_bytes() returns to zero. May be empty.
    Callback on_drain;
  };

  virtual ~Connection() = default;

  // Starts delivery. Handlers are called from the event loop only, never inside a method of this
  // class, and never after close(). A handler may close or destroy the connection.
  virtual void start(Handlers handlers) = 0;
  // Queues frame; has no effect after closure. Frames are written in one batch before the loop
  // next polls, and connections are written in the order of their first queued frame.
  virtual void send(Frame frame) = 0;
  // Starts to write the queued frames now. For use before a long computation.
  virtual void flush() = 0;
  // Lets another thread checksum, encrypt and write large batches. It then also delays received
  // frames, and the order among connections no longer holds.
  virtual void allow_parallel_writes() {}
  // Returns the bytes sent but not yet accepted by the kernel. Senders keep this bounded.
  [[nodiscard]] virtual size_t get_queued_bytes() const = 0;
  // Stops or resumes on_frame, which backs up the peer's queue.
  virtual void set_reading_paused(bool is_paused) = 0;
  virtual void close() = 0;
  // Constant once a frame has been delivered. The peer of an outgoing connection is a node.
  [[nodiscard]] virtual const Identity& get_peer_identity() const { return get_trusted_identity(); }
};

// Stops accepting on destruction.
class Listener {
 public:
  virtual ~Listener() = default;
  // Returns the bound address, with the actual port if port 0 was requested.
  [[nodiscard]] virtual Address get_address() const = 0;
};

class Network {
 public:
  using AcceptHandler = absl::AnyInvocable<void(std::shared_ptr<Connection>)>;

  virtual ~Network() = default;
  virtual Result<std::unique_ptr<Listener>> listen(const Address& address,
                                                   AcceptHandler on_accept) = 0;
  // Returns at once. Frames queue until the connection is established; failure calls on_close.
  [[nodiscard]] virtual std::shared_ptr<Connection> connect(const Address& address) = 0;
};

}  // namespace pagestore
