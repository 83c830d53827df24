#pragma once

#include <absl/cleanup/cleanup.h>

#include "net/byte_stream.h"
#include "net/rpc.h"
#include "runtime/synchronization.h"

namespace pagestore {

// Bounds the requests of one database's clients, over all of their connections, whose memory grows
// with the history of a key or with the number of relations.
class ListingLimiter {
 public:
  static constexpr size_t kMaxRunningCount = 4;
  static constexpr size_t kMaxWaitingCount = 128;

  explicit ListingLimiter(Scheduler& scheduler)
      : scheduler_(scheduler), permits_(scheduler, kMaxRunningCount) {}

  // Returns no permit for a node, whose requests serve reads that have limits of their own.
  Task<Result<std::optional<Semaphore::Permit>>> acquire_permit(RpcChannelPtr channel,
                                                                TimePoint deadline) {
    if (is_node_channel(*channel)) co_return std::nullopt;
    if (waiting_count_ == kMaxWaitingCount) {
      co_return make_error(ErrorCode::kOverloaded,
                           "the database has too many requests for histories and lists of forks "
                           "on this worker: limit={}",
                           kMaxRunningCount + kMaxWaitingCount);
    }
    ++waiting_count_;
    const absl::Cleanup end_wait = [this] { --waiting_count_; };
    Semaphore::Permit permit = co_await permits_.acquire();
    if (channel->is_closed() || scheduler_.get_time() >= deadline) {
      co_return make_error(ErrorCode::kOverloaded, "the read was still queued at its deadline");
    }
    co_return std::optional(std::move(permit));
  }

 private:
  Scheduler& scheduler_;
  Semaphore permits_;
  size_t waiting_count_ = 0;
};

}  // namespace pagestore
