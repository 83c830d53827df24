#include "net/device_budget.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <mutex>
#include "base/trial.h"

namespace pagestore {
namespace {

constexpr Duration kJournalActivityDuration = 1s;
// The rate grows by a factor of e in this much busy time, and falls likewise in idle time.
constexpr std::chrono::duration<double> kRateTimeConstant = 3s;
constexpr double kMaxLogRate = 5;
// A later time in the shared state is from another time namespace, or damaged.
constexpr Duration kMaxBacklog = 200ms;

static_assert(std::atomic<TimePoint>::is_always_lock_free &&
              std::atomic<double>::is_always_lock_free);

DeviceBudget* map_shared_budget(dev_t device) {
  const std::string name = fmt::format("/pagestore-device-budget-{}-{}", ::geteuid(), device);
  const int descriptor = ::shm_open(name.c_str(), O_RDWR | O_CREAT, 0600);
  if (descriptor < 0) return nullptr;
  void* address = MAP_FAILED;
  if (struct stat attributes{}; ::fstat(descriptor, &attributes) == 0 &&
                                attributes.st_uid == ::geteuid() &&
                                ::posix_fallocate(descriptor, 0, sizeof(DeviceBudget)) == 0) {
    address =
        ::mmap(nullptr, sizeof(DeviceBudget), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  }
  ::close(descriptor);
  return address != MAP_FAILED ? static_cast<DeviceBudget*>(address) : nullptr;
}

}  // namespace

DeviceBudget& DeviceBudget::get_for_device(dev_t device) {
  // Never freed, because detached threads outlive static destructors.
  static auto* const mutex = new std::mutex;
  static auto* const budgets = new std::map<dev_t, DeviceBudget*>;
  const std::lock_guard lock(*mutex);
  DeviceBudget*& budget = (*budgets)[device];
  if (budget == nullptr) budget = map_shared_budget(device);
  if (budget == nullptr) budget = new DeviceBudget;
  return *budget;
}

void DeviceBudget::record_journal_write(TimePoint now) {
  journal_write_time_.store(now, std::memory_order_relaxed);
}

bool DeviceBudget::is_journal_active(TimePoint now) const {
  const TimePoint write_time = journal_write_time_.load(std::memory_order_relaxed);
  return write_time > now - kJournalActivityDuration && write_time < now + kMaxBacklog;
}

TimePoint DeviceBudget::reserve_step(size_t byte_count, TimePoint now) {
  const double log_rate = std::fmin(std::fmax(log_rate_.load(), 0), kMaxLogRate);
  const auto interval = std::chrono::duration_cast<Duration>(
      kMaxStepInterval / TRIAL("RATE", 1) * (static_cast<double>(byte_count) / kStepBytes / std::exp(log_rate)));
  TimePoint previous_end = next_step_time_.load();
  TimePoint start_time;
  do {
    start_time = previous_end > now + kMaxBacklog ? now : std::max(previous_end, now);
  } while (!next_step_time_.compare_exchange_weak(previous_end, start_time + interval));
  const Duration idle_duration = now - std::clamp(previous_end, now - 1min, now);
  // A concurrent update may be lost, which only slows the adaptation.
  log_rate_.store(log_rate + (interval - idle_duration) / kRateTimeConstant);
  return start_time;
}

}  // namespace pagestore
