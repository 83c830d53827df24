// Limits on what the clients of one worker hold. Nodes are exempt.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "runtime/network.h"
#include "security/identity.h"

namespace pagestore {

constexpr size_t kMaxClientConnectionCount = 16384;
constexpr size_t kMaxDatabaseConnectionCount = 1024;
// The largest frame, except for an append. It equals a connection's receive buffer.
constexpr size_t kMaxSmallFrameBytes = 256 * kKiB;
// The types of AppendRequest and AppendPartRequest.
constexpr std::array<uint16_t, 3> kAppendFrameTypes{101, 106, 121};
// The elements of any one list in a client's request.
constexpr size_t kMaxRequestElementCount = 65536;
// The sum of the larger frames that have been announced but have not arrived completely.
constexpr size_t kMaxClientPartialFrameBytes = kGiB;
constexpr size_t kMaxDatabasePartialFrameBytes = 384 * kMiB;

// What one client connection holds. Releases it on destruction.
class ClientQuota {
 public:
  struct Usage {
    size_t connection_count = 0;
    size_t partial_frame_bytes = 0;
  };
  struct WorkerUsage {
    Usage total;
    absl::flat_hash_map<uint64_t, Usage> by_database_id;  // Tokens for the cluster have ID 0.
  };

  // Returns kOverloaded at a limit on connections.
  static Result<std::unique_ptr<ClientQuota>> acquire(std::shared_ptr<WorkerUsage> usage,
                                                      const Identity& identity);
  ~ClientQuota();

  // Call before the allocation for an incomplete frame, and with 0 while there is none.
  Status set_partial_frame(uint16_t frame_type, size_t frame_bytes) {
    if (frame_bytes <= kMaxSmallFrameBytes && reserved_bytes_ == 0) [[likely]]
      return {};
    return frame_bytes <= kMaxSmallFrameBytes ? reserve_bytes(0)
                                              : reserve_large_frame(frame_type, frame_bytes);
  }

 private:
  ClientQuota(std::shared_ptr<WorkerUsage> usage, const Identity& identity);

  Status reserve_large_frame(uint16_t frame_type, size_t byte_count);
  Status reserve_bytes(size_t byte_count);

  const std::shared_ptr<WorkerUsage> usage_;
  const uint64_t database_id_;
  const bool can_append_;
  size_t reserved_bytes_ = 0;
};

}  // namespace pagestore
