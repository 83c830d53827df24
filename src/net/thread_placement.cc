#include "net/thread_placement.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <random>
#include <sstream>
#include <tuple>
#include <utility>
#include <vector>

namespace pagestore {
namespace {

constexpr int kMinPartitionedCpuCount = 16;
constexpr size_t kPollingCpuDivisor = 8;
constexpr int kBackgroundNiceIncrement = 10;

struct CpuPartition {
  cpu_set_t all_cpus{};
  cpu_set_t shared_cpus{};
  std::vector<int> reservable_cpus;
};

// Never freed, because detached threads outlive static destructors.
const CpuPartition* cpu_partition = nullptr;
const int process_nice_value = ::nice(0);
thread_local ThreadRole current_role = ThreadRole::kForeground;

// PS_TRIALS lists variants. Each applies for one second of the monotonic clock, in turn.
struct Trial {
  int is_idle = 0, lowers_generator = 0, background_end = 14, foreground_start = 0,
      foreground_end = 14, loop_start = 0, loop_end = 32, reserved_start = 14,
      reservation_rule = 0, slice_us = 200, poll_percent = 40;
};

const Trial& get_trial() {
  static const auto* const trials = [] {
    auto* list = new std::vector<Trial>;
    const char* text = std::getenv("PS_TRIALS");
    std::istringstream input(text != nullptr ? text : "");
    for (Trial t; input >> t.is_idle >> t.lowers_generator >> t.background_end >>
                  t.foreground_start >> t.foreground_end >> t.loop_start >> t.loop_end >>
                  t.reserved_start >> t.reservation_rule >> t.slice_us >> t.poll_percent;) {
      list->push_back(t);
    }
    if (list->empty()) list->emplace_back();
    return list;
  }();
  const auto second = std::chrono::steady_clock::now().time_since_epoch() / std::chrono::seconds(1);
  return (*trials)[second % trials->size()];
}

thread_local bool is_generator = false;

void apply_role_affinity() {
  if (cpu_partition == nullptr) return;
  const Trial& trial = get_trial();
  std::pair range(trial.foreground_start, trial.foreground_end);
  if (current_role == ThreadRole::kEventLoop) range = {trial.loop_start, trial.loop_end};
  if (current_role == ThreadRole::kBackground) range = {0, trial.background_end};
  cpu_set_t cpus{};
  for (int cpu = range.first; cpu < range.second; ++cpu) CPU_SET(cpu, &cpus);
  ::sched_setaffinity(0, sizeof(cpus), &cpus);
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
    if (CPU_COUNT(&partition.shared_cpus) < cpu_count * 7 / 16) {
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
    set_time_slice(get_trial().is_idle != 0 ? SCHED_IDLE : SCHED_BATCH, kBackgroundNiceIncrement, 0);
  } else {
    set_time_slice(SCHED_OTHER, 0, get_trial().slice_us * 1000ULL);
  }
}

bool refresh_trial(bool marks_generator) {
  thread_local const Trial* applied = nullptr;
  is_generator |= marks_generator;
  const Trial* trial = &get_trial();
  if (cpu_partition == nullptr || std::exchange(applied, trial) == trial) return false;
  if (is_generator) current_role = trial->lowers_generator != 0 ? ThreadRole::kBackground : ThreadRole::kBlockingIo;
  set_thread_role(current_role);
  return true;
}

// Rules: 0 all threads with frequent events, 1 polling threads, 2 loops, 3 none.
bool trial_reserves(bool polls) {
  const int rule = get_trial().reservation_rule;
  return rule == 0 || (rule == 1 && polls) || (rule == 2 && current_role == ThreadRole::kEventLoop);
}
bool trial_polls_anywhere() { return get_trial().reservation_rule == 3; }
double get_trial_poll_load() { return get_trial().poll_percent / 100.0; }

void reset_thread_role() {
  constexpr int kDefaultTimerSlackNs = 50'000;
  ::prctl(PR_SET_TIMERSLACK, kDefaultTimerSlackNs);
  if (::sched_getscheduler(0) == SCHED_OTHER) set_time_slice(SCHED_OTHER, 0, 0);
}

std::optional<CpuReservation> CpuReservation::try_reserve(bool is_polling) {
  const int descriptor = ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return std::nullopt;
  // The start is random, so that a thread does not return to a CPU that another program uses.
  std::vector<int> cpus;
  for (int cpu = get_trial().reserved_start; cpu < 31; ++cpu) cpus.push_back(cpu);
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
