#pragma once

#include <sched.h>
#include <sys/uio.h>

#include <deque>
#include <memory>
#include <vector>

#include "base/result.h"
#include "runtime/scheduler.h"

struct io_uring;  // NOLINT(readability-identifier-naming): declared by liburing.

namespace pagestore {

// One event loop's io_uring. Operations beyond the capacity of the ring wait in a queue.
class IoRing {
 public:
  struct Operation {
    enum class Kind : uint8_t { kRead, kWrite, kWriteDurably, kSync };

    Kind kind = Kind::kRead;
    int descriptor = -1;
    uint64_t offset = 0;
    std::vector<iovec> segments;  // One for a read.
    // Receives a byte count or a negated errno. Owns the descriptor and the memory of segments.
    absl::AnyInvocable<void(int)> on_complete;
  };

  static Result<std::unique_ptr<IoRing>> create();
  // Waits for the submitted operations, without calling their handlers.
  ~IoRing();

  // Returns a descriptor that is readable while there are completions.
  [[nodiscard]] int get_descriptor() const;
  // Confines the kernel threads that run this thread's blocking operations. May have no effect.
  void set_worker_cpus(const cpu_set_t& cpus);

  void enqueue(Operation operation);
  // Calls no handler.
  void submit_queued_operations();
  // Submits the queued operations and calls the handlers of the completed ones. Returns false if
  // the kernel has refused a submission, which the next call repeats.
  bool process_operations();

 private:
  explicit IoRing(std::unique_ptr<io_uring> ring);
  void prepare_queued_operations();

  std::unique_ptr<io_uring> ring_;
  std::deque<std::unique_ptr<Operation>> queued_operations_;
  size_t in_flight_count_ = 0;
};

}  // namespace pagestore
