#include "security/token_clock.h"

#include <algorithm>
#include <atomic>
#include <ctime>

namespace pagestore {
namespace {

constexpr uint64_t kMaxDeviationSeconds = 10;
constexpr uint64_t kClusterTimeLifetimeSeconds = 600;

std::atomic<uint64_t> cluster_time_at_boot = 0;
std::atomic<uint64_t> expiry_boot_seconds = 0;

}  // namespace

uint64_t get_unix_seconds() {
  const uint64_t system_time = std::time(nullptr);
  const uint64_t boot_seconds = get_boot_seconds();
  if (boot_seconds >= expiry_boot_seconds) return system_time;
  const uint64_t cluster_time = cluster_time_at_boot + boot_seconds;
  const auto [earlier_time, later_time] = std::minmax(system_time, cluster_time);
  return later_time - earlier_time > kMaxDeviationSeconds ? cluster_time : system_time;
}

uint64_t get_boot_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return time.tv_sec;
}

void set_cluster_time(uint64_t boot_seconds, uint64_t unix_seconds) {
  cluster_time_at_boot = unix_seconds - boot_seconds;
  expiry_boot_seconds = boot_seconds + kClusterTimeLifetimeSeconds;
}

}  // namespace pagestore
