// The owner of one device, object store or link, for one event loop.
#pragma once

#include <array>
#include <deque>

#include "runtime/future.h"
#include "runtime/io_window.h"

namespace pagestore {

// Starts operations by the priority of their classes, within an IoWindow. An operation starts if
// its own and the higher classes have less than the window in progress, or if its class has less
// than its minimum share. So no class waits for a lower one, and none starves. Within a class,
// operations start in the order of the calls. Must outlive its permits and waiters.
class IoScheduler {
 public:
  // Held while the operation is in progress.
  class [[nodiscard]] Permit {
   public:
    Permit(Permit&& other) noexcept
        : owner_(std::exchange(other.owner_, nullptr)), operation_(other.operation_) {}
    ~Permit() { release(); }

    // Releases the permit, and reports the time since its grant as the resource's latency. After a
    // failure, a cancellation or a hit in a cache, only destroy the permit.
    void record_completion();

   private:
    friend class IoScheduler;
    Permit(IoScheduler& owner, IoClass io_class, size_t byte_count);
    void release();

    IoScheduler* owner_;
    IoOperation operation_;
  };

  IoScheduler(Scheduler& scheduler, const IoWindowOptions& options)
      : scheduler_(scheduler), window_(options) {}
  IoScheduler(const IoScheduler&) = delete;

  // Any byte_count is granted eventually, but a large operation delays the higher classes inside
  // the resource, so callers divide it. A task that holds a permit must not wait for another.
  Future<Permit> acquire_bytes(IoClass io_class, size_t byte_count);
  // For an operation that another queue has admitted. It starts at once, and lower classes yield.
  Permit add_admitted_bytes(IoClass io_class, size_t byte_count) {
    return {*this, io_class, std::max(byte_count, window_.get_options().min_operation_bytes)};
  }

  [[nodiscard]] size_t get_window_bytes() const { return window_.get_byte_count(); }
  [[nodiscard]] size_t get_active_bytes(IoClass io_class) const {
    return queues_[static_cast<size_t>(io_class)].active_bytes;
  }
  // Includes the calls that were cancelled since the last grant to io_class.
  [[nodiscard]] size_t get_waiting_bytes(IoClass io_class) const {
    return queues_[static_cast<size_t>(io_class)].waiting_bytes;
  }

 private:
  struct Waiter {
    Promise<Permit> promise;
    size_t byte_count;
  };
  struct Queue {
    std::deque<Waiter> waiters;
    size_t waiting_bytes = 0;
    size_t active_bytes = 0;
  };

  [[nodiscard]] bool can_start(size_t class_index) const;
  void start_waiters();

  Scheduler& scheduler_;
  IoWindow window_;
  std::array<Queue, kIoClassCount> queues_;
};

}  // namespace pagestore
