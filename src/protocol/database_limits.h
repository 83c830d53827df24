#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace pagestore {

// At a lower rate, one append of 16 MiB would outlast the retry timeout of its writer. It is also
// the rate of a database above its size limit, whose log has to accept the records that shrink it.
constexpr uint64_t kMinLogBytesPerSecond = kMiB;
// Commands and computes renew leases of up to this duration.
constexpr uint64_t kMinLeaseLimitSeconds = 60;

// A value of 0 is no limit.
struct DatabaseLimits {
  uint64_t max_log_bytes_per_second = 0;
  uint64_t max_logical_bytes = 0;
  uint64_t max_lease_seconds = 0;

  friend bool operator==(const DatabaseLimits&, const DatabaseLimits&) = default;
};

}  // namespace pagestore
