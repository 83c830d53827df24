#include "controller/cluster_clock.h"

#include "metadata/backup.h"
#include "metadata/record_copy.h"

namespace pagestore {
namespace {

constexpr const char* kClusterTimeKey = "pagestore/cluster-time";

struct ClusterTimeRecord {
  static constexpr Format kFormat{"PSCT", 1};

  uint64_t time_ms = 0;
};

// Returns a time that the clock had reached when it wrote the records; none if they have no time.
std::optional<uint64_t> find_last_recorded_time(std::span<const Stored<DatabaseRecord>> databases) {
  std::optional<uint64_t> last_time_ms;
  const auto add_time = [&](uint64_t time_ms) {
    last_time_ms = std::max(last_time_ms.value_or(0), time_ms);
  };
  for (const auto& [database, revision] : databases) {
    for (const TimedLsn& sample : database.retention.samples) add_time(sample.unix_time_ms);
    for (const LeaseRecord& lease : database.leases) {
      // A recovery extends a lease without changing its duration.
      const uint64_t duration_ms = 1000 * lease.max_duration_seconds + kMaxUnsavedLeaseExtensionMs;
      if (lease.renewal_deadline_ms == kEstimatedExpiryMarker) continue;
      add_time(lease.expiry_unix_time_ms - std::min(duration_ms, lease.expiry_unix_time_ms));
    }
  }
  return last_time_ms;
}

}  // namespace

Task<Status> ClusterClock::load_time(MetadataStore& store,
                                     std::span<const Stored<DatabaseRecord>> databases) {
  CO_ASSIGN_OR_RETURN(const auto stored,
                      co_await load_record<ClusterTimeRecord>(store, kClusterTimeKey));
  if (stored.revision != 0) {
    origin_ = {stored.record.time_ms, scheduler_.get_time()};
  } else {
    // After a recovery, the wall clock is ahead of the records by every outage of the cluster.
    const uint64_t wall_time_ms = scheduler_.get_unix_time_ms();
    origin_ = {std::min(wall_time_ms, find_last_recorded_time(databases).value_or(wall_time_ms)),
               scheduler_.get_time()};
  }
  co_return {};
}

uint64_t ClusterClock::get_time_ms() {
  CHECK(origin_.has_value());
  return origin_->time_ms + (scheduler_.get_time() - origin_->monotonic_time) / 1ms;
}

void ClusterClock::store_time(Transaction& transaction) {
  if (!origin_) return;
  transaction.writes.push_back({kClusterTimeKey, encode_record(ClusterTimeRecord{get_time_ms()})});
}

uint64_t ClusterClock::convert_to_wall_time(uint64_t time_ms) {
  const std::chrono::milliseconds lag(
      static_cast<int64_t>(scheduler_.get_unix_time_ms() - get_time_ms()));
  return time_ms + std::chrono::duration_cast<std::chrono::minutes>(lag) / 1ms;
}

}  // namespace pagestore
