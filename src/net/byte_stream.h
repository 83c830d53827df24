#pragma once

#include "runtime/scheduler.h"

namespace pagestore {

// A Connection whose peer can be sending although no frame arrives: during the handshake, and
// within a large frame. Simulated connections deliver whole frames.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  [[nodiscard]] virtual bool has_received_within(Duration duration) = 0;
};

}  // namespace pagestore
