// Which CPUs the threads of a process run on. Everything here affects latency only, so a refusal by
// the kernel is ignored. journal/thread-placement.md has the measurements.
#pragma once

#include <sched.h>

#include <cstdint>
#include <optional>

namespace pagestore {

enum class ThreadRole : uint8_t {
  kEventLoop,   // Any CPU, a short time slice and no timer slack.
  kForeground,  // The shared CPUs and a short time slice. May poll.
  kBlockingIo,  // The shared CPUs and a short time slice.
  kBackground,  // The shared CPUs and a low priority.
};

// On 16 or more CPUs, divides them into reservable and shared ones. The kernel often wakes a thread
// on a busy CPU although others are idle, and one of the two then waits for a time slice of 3 ms.
// Call it before any other thread exists, in a process that starts no other.
void partition_cpus();

// Returns null unless partition_cpus has divided the CPUs.
[[nodiscard]] const cpu_set_t* find_shared_cpus();

// Applies to the calling thread.
void set_thread_role(ThreadRole role);
// Restores the time slice and the timer slack, which a program would inherit from an event loop.
void reset_thread_role();

// Pins the calling thread to a reservable CPU that no other reservation on this machine holds.
// Destroy it on that thread.
class CpuReservation {
 public:
  // Returns nothing if all of them are held. A few are only for threads that poll, so that many
  // lightly loaded threads cannot keep a busy one from polling.
  // Requires find_shared_cpus() != nullptr.
  [[nodiscard]] static std::optional<CpuReservation> try_reserve(bool is_polling);

  // If so, the thread must release it when it has stopped polling.
  [[nodiscard]] bool is_only_for_polling() const { return is_only_for_polling_; }

  CpuReservation(CpuReservation&& other) noexcept;
  CpuReservation& operator=(CpuReservation&& other) noexcept;
  ~CpuReservation();

 private:
  CpuReservation(int lock_descriptor, bool is_only_for_polling)
      : lock_descriptor_(lock_descriptor), is_only_for_polling_(is_only_for_polling) {}

  int lock_descriptor_;
  bool is_only_for_polling_;
};

}  // namespace pagestore
