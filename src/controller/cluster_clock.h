#pragma once

#include "metadata/records.h"
#include "runtime/scheduler.h"

namespace pagestore {

// The time by which retention windows and leases expire, in milliseconds since the Unix epoch. It
// advances with the active controller's monotonic clock, and each term continues from the last
// transaction of its predecessor. So it stands still without a controller, and no wall clock can
// make it jump.
class ClusterClock {
 public:
  explicit ClusterClock(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Call it once in a term, before get_time_ms. databases are all of the cluster's.
  Task<Status> load_time(MetadataStore& store, std::span<const Stored<DatabaseRecord>> databases);

  [[nodiscard]] uint64_t get_time_ms();
  // Adds the present time to a transaction of the term.
  void store_time(Transaction& transaction);
  // For display. Ignores a difference between the two clocks of under a minute, so that the result
  // for one time_ms is stable.
  [[nodiscard]] uint64_t convert_to_wall_time(uint64_t time_ms);

 private:
  struct Origin {
    uint64_t time_ms = 0;
    TimePoint monotonic_time;
  };

  Scheduler& scheduler_;
  std::optional<Origin> origin_;  // Set by load_time.
};

}  // namespace pagestore
