// The time at which this process issues and checks tokens. Safe for concurrent use.
#pragma once

#include <cstdint>

namespace pagestore {

// Returns the system's time, unless that is more than 10 s from a recent cluster time.
[[nodiscard]] uint64_t get_unix_seconds();

// Unaffected by changes of the system's time. Includes suspensions.
[[nodiscard]] uint64_t get_boot_seconds();

// Records that the cluster's time was unix_seconds when get_boot_seconds returned boot_seconds.
void set_cluster_time(uint64_t boot_seconds, uint64_t unix_seconds);

}  // namespace pagestore
