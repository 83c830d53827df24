#pragma once

#include "router/log_watches.h"

namespace pagestore {

struct StreamOptions {
  // A live subscriber whose channel has queued more than this moves to a catch-up cursor. So do all
  // that get an entry while the stream loop has more than this to handle.
  size_t max_queued_bytes = 64 * kMiB;
  // Log bytes that a catch-up cursor routes, on the thread pool, in one step; up to 16 times
  // as many while it is far behind.
  size_t catch_up_step_bytes = 512 * kKiB;
  // The stored size of the steps that the cursors of a worker hold, for each LogReadClass.
  size_t max_catch_up_bytes = 256 * kMiB;
  // The leader refers a subscriber to a follower if it lags by more than this. The default is
  // below LogOptions::cache_bytes, so a catch-up does not read the leader's disk.
  uint64_t max_leader_catch_up_bytes = 32 * kMiB;
  // The live cursor routes an entry of this size on another thread, so that it does not delay the
  // frames of other logs. For a smaller one the two hand-overs cost more; see
  // journal/stream-loop.md.
  size_t min_parallel_entry_bytes = 512 * kKiB;
  TailLimits tail_limits;

  // Of the last committed entries, which the stream loop keeps while their log has a catch-up.
  [[nodiscard]] size_t get_retained_bytes() const { return 4 * catch_up_step_bytes; }
};

}  // namespace pagestore
