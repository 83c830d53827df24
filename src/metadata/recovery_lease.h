#pragma once

namespace pagestore {

// The holder of the lease that a recovery of the metadata adds to each database.
inline constexpr const char* kRecoveryLeaseHolder = "recovery";

}  // namespace pagestore
