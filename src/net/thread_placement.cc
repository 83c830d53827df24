#include "net/thread_placement.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <tuple>
#include <utility>
#include <vector>

namespace pagestore {
namespace {

constexpr int kMinPartitionedCpuCount = 16;
constexpr size_t kPollingCpuDivisor = 8;
constexpr int kBackgroundNiceIncrement = 10;
constexpr uint64_t kShortTimeSliceNs = 200'000;

struct CpuPartition {
  cpu_set_t all_cpus{};
  cpu_set_t shared_cpus{};
  cpu_set_t background_cpus{};
  std::vector<int> reservable_cpus;
};

// Never freed, because detached threads outlive static destructors.
const CpuPartition* cpu_partition = nullptr;
const int process_nice_value = ::nice(0);
thread_local ThreadRole current_role = ThreadRole::kForeground;

int get_switch(const char* name, int default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atoi(text) : default_value;
}

void apply_role_affinity() {
  if (cpu_partition == nullptr) return;
  if (current_role == ThreadRole::kBackground && CPU_COUNT(&cpu_partition->background_cpus) > 0) {
    ::sched_setaffinity(0, sizeof(cpu_set_t), &cpu_partition->background_cpus);
    return;
  }
  if (current_role == ThreadRole::kForeground && get_switch("PS_FOREALL", 0) != 0) {
    ::sched_setaffinity(0, sizeof(cpu_set_t), &cpu_partition->all_cpus);
    return;
  }
  ::sched_setaffinity(0, sizeof(cpu_set_t),
                      current_role == ThreadRole::kEventLoop ? &cpu_partition->all_cpus
                                                             : &cpu_partition->shared_cpus);
}

// Since Linux 6.12, a waking thread preempts one with a longer slice. 0 selects the default.
void set_time_slice(int policy, int nice_increment, uint64_t slice_ns) {
  struct {  // The first version of sched_attr, which glibc 2.36 does not declare.
    uint32_t size = 48;
    uint32_t policy = 0;
    uint64_t flags = 0;
    int32_t nice = 0;
    uint32_t priority = 0;
    uint64_t runtime_ns = 0;
    uint64_t deadline_ns = 0;
    uint64_t period_ns = 0;
  } attributes;
  attributes.policy = policy;
  attributes.nice = std::min(process_nice_value + nice_increment, 19);
  attributes.runtime_ns = slice_ns;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// An abstract socket name is a lock that needs no file and ends with its process.
bool try_lock_cpu(int descriptor, int cpu) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "pagestore-cpu-{}", cpu);
  return ::bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

}  // namespace

void partition_cpus() {
  CpuPartition partition;
  if (::sched_getaffinity(0, sizeof(cpu_set_t), &partition.all_cpus) != 0) return;
  const int cpu_count = CPU_COUNT(&partition.all_cpus);
  if (cpu_count < kMinPartitionedCpuCount) return;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (!CPU_ISSET(cpu, &partition.all_cpus)) continue;
    if (CPU_COUNT(&partition.background_cpus) < get_switch("PS_BG", 0)) {
      CPU_SET(cpu, &partition.background_cpus);
      CPU_CLR(cpu, &partition.all_cpus);
    } else if (CPU_COUNT(&partition.shared_cpus) < get_switch("PS_SH", cpu_count * 7 / 16)) {
      CPU_SET(cpu, &partition.shared_cpus);
    } else {
      partition.reservable_cpus.push_back(cpu);
    }
  }
  // Linux gives the interrupt of a device with one queue to the last CPU.
  partition.reservable_cpus.pop_back();
  cpu_partition = new CpuPartition(std::move(partition));
}

const cpu_set_t* find_shared_cpus() {
  return cpu_partition != nullptr ? &cpu_partition->shared_cpus : nullptr;
}

void set_thread_role(ThreadRole role) {
  current_role = role;
  apply_role_affinity();
  if (role == ThreadRole::kEventLoop) ::prctl(PR_SET_TIMERSLACK, 1);
  if (role == ThreadRole::kBackground) {
    set_time_slice(get_switch("PS_IDLE", 0) != 0 ? SCHED_IDLE : SCHED_BATCH, kBackgroundNiceIncrement, 0);
  } else if (::sched_getscheduler(0) == SCHED_OTHER) {
    set_time_slice(SCHED_OTHER, 0, kShortTimeSliceNs);
  }
}

void reset_thread_role() {
  constexpr int kDefaultTimerSlackNs = 50'000;
  ::prctl(PR_SET_TIMERSLACK, kDefaultTimerSlackNs);
  if (::sched_getscheduler(0) == SCHED_OTHER) set_time_slice(SCHED_OTHER, 0, 0);
}

std::optional<CpuReservation> CpuReservation::try_reserve(bool is_polling) {
  const int descriptor = ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return std::nullopt;
  // The start is random, so that a thread does not return to a CPU that another program uses.
  const std::vector<int>& cpus = cpu_partition->reservable_cpus;
  const size_t general_count = cpus.size() - cpus.size() / kPollingCpuDivisor;
  const size_t first_index = std::random_device()() % general_count;
  for (size_t offset = 0; offset < (is_polling ? cpus.size() : general_count); ++offset) {
    const bool is_only_for_polling = offset >= general_count;
    const int cpu = cpus[is_only_for_polling ? offset : (first_index + offset) % general_count];
    if (!try_lock_cpu(descriptor, cpu)) continue;
    cpu_set_t cpu_set{};
    CPU_SET(cpu, &cpu_set);
    ::sched_setaffinity(0, sizeof(cpu_set), &cpu_set);
    return CpuReservation(descriptor, is_only_for_polling);
  }
  ::close(descriptor);
  return std::nullopt;
}

CpuReservation::CpuReservation(CpuReservation&& other) noexcept
    : lock_descriptor_(std::exchange(other.lock_descriptor_, -1)),
      is_only_for_polling_(other.is_only_for_polling_) {}

CpuReservation& CpuReservation::operator=(CpuReservation&& other) noexcept {
  std::swap(lock_descriptor_, other.lock_descriptor_);
  std::swap(is_only_for_polling_, other.is_only_for_polling_);
  return *this;
}

CpuReservation::~CpuReservation() {
  if (lock_descriptor_ < 0) return;
  apply_role_affinity();
  ::close(lock_descriptor_);
}

}  // namespace pagestore
