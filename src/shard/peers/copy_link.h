#pragma once

#include "net/round_trip_baseline.h"
#include "protocol/shard_messages.h"
#include "runtime/io_scheduler.h"

namespace pagestore {

// The owner of the path from one peer, for copies of layers that no read waits for. They get the
// capacity that other traffic leaves. See journal/link-priority.md.
class CopyLink {
 public:
  // A copy has max_copy_bytes, in parts of part_bytes.
  CopyLink(Scheduler& scheduler, size_t part_bytes, size_t max_copy_bytes);

  // Returns true for some seconds after parts have queued behind other traffic.
  [[nodiscard]] bool is_congested() const { return scheduler_.get_time() < congestion_end_time_; }
  // Has the result of one call with request. timeout applies to each part.
  Task<Result<Buffer>> copy_range(RpcChannelPtr channel, ReadCachedRangeRequest request,
                                  Duration timeout);

 private:
  Task<Result<Buffer>> copy_part(RpcChannelPtr channel, ReadCachedRangeRequest request,
                                 Duration timeout, IoScheduler::Permit permit);

  Scheduler& scheduler_;
  const size_t part_bytes_;
  IoScheduler transfers_;
  RoundTripBaseline baseline_;
  size_t delayed_part_count_ = 0;  // Consecutive ones.
  TimePoint congestion_end_time_ = TimePoint::min();
};

}  // namespace pagestore
