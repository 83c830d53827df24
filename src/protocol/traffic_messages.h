#pragma once

#include "net/rpc.h"

namespace pagestore {

// Returns the bytes that all workers of a log server have sent since its start.
struct GetLogTrafficRequest {
  static constexpr uint16_t kType = 120;
  struct Response {
    uint64_t incarnation = 0;
    uint64_t replicated_bytes = 0;
    uint64_t streamed_bytes = 0;
    uint64_t archived_bytes = 0;
  };
};

}  // namespace pagestore
