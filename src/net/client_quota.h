// Limits on what the clients of one worker hold. Nodes are exempt.
#pragma once

#include <absl/container/node_hash_map.h>

#include <array>

#include "runtime/network.h"
#include "security/identity.h"

namespace pagestore {

// set_client_buffer_limit lowers the limits on connections and on partial frames.
constexpr size_t kMaxClientConnectionCount = 16384;
constexpr size_t kMaxDatabaseConnectionCount = 1024;
// The largest frame, except for an append. It equals a connection's receive buffer.
constexpr size_t kMaxSmallFrameBytes = 256 * kKiB;
// The types of AppendRequest and AppendPartRequest.
constexpr std::array<uint16_t, 3> kAppendFrameTypes{101, 106, 121};
// The elements of any one list in a client's request.
constexpr size_t kMaxRequestElementCount = 65536;
// A connection's first receive buffer holds a frame of this size.
constexpr size_t kMaxUnchargedFrameBytes = 32 * kKiB;
// The sum of the larger frames that have been announced but have not arrived completely.
constexpr size_t kMaxClientPartialFrameBytes = kGiB;
constexpr size_t kMaxDatabasePartialFrameBytes = 384 * kMiB;

// The reads whose replies can be large: ReadLogRequest, GetPagesRequest to ListForksRequest, and
// AwaitLogRequest.
constexpr std::array<uint16_t, 7> kReadFrameTypes{104, 300, 301, 302, 303, 304, 420};

// Sets the limit of each worker of this process on its clients' unsent replies, and the same limit
// on their large receive buffers and on one database's partial frames. The connections themselves
// may take four times as much. There is no limit by default.
void set_client_buffer_limit(size_t max_bytes);

// What one client connection holds. Releases it on destruction.
class ClientQuota {
 public:
  struct Usage {
    size_t connection_count = 0;
    size_t partial_frame_bytes = 0;
    size_t unsent_bytes = 0;
  };
  struct WorkerUsage {
    Usage total;
    size_t backlogged_database_count = 0;                 // Those with unsent_bytes.
    absl::node_hash_map<uint64_t, Usage> by_database_id;  // Tokens for the cluster have ID 0.
  };

  // Returns kOverloaded at a limit on connections.
  static Result<std::unique_ptr<ClientQuota>> acquire(std::shared_ptr<WorkerUsage> usage,
                                                      const Identity& identity);
  ~ClientQuota();

  // Call before the allocation for an incomplete frame, and with 0 while there is none.
  Status set_partial_frame(uint16_t frame_type, size_t frame_bytes) {
    if (frame_bytes <= kMaxUnchargedFrameBytes) [[likely]]
      return reserved_bytes_ == 0 ? Status() : reserve_bytes(0);
    return frame_bytes <= kMaxSmallFrameBytes ? reserve_bytes(frame_bytes)
                                              : reserve_large_frame(frame_type, frame_bytes);
  }

  [[nodiscard]] bool has_partial_frame() const { return reserved_bytes_ > 0; }

  void set_unsent_bytes(size_t byte_count);
  // Returns true if the worker's unsent replies have reached their limit, and this database has at
  // least an equal share of it.
  [[nodiscard]] bool exceeds_reply_limit() const;
  [[nodiscard]] bool allows_large_receive_buffers() const;

 private:
  ClientQuota(std::shared_ptr<WorkerUsage> usage, const Identity& identity);

  Status reserve_large_frame(uint16_t frame_type, size_t byte_count);
  Status reserve_bytes(size_t byte_count);

  const std::shared_ptr<WorkerUsage> usage_;
  const uint64_t database_id_;
  const bool can_append_;
  Usage& database_usage_ = usage_->by_database_id[database_id_];
  size_t unsent_bytes_ = 0;
  size_t reserved_bytes_ = 0;
};

}  // namespace pagestore
