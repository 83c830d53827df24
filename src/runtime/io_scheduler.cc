#include "runtime/io_scheduler.h"

#include <algorithm>

#include "base/result.h"

namespace pagestore {
namespace {

// The minimum share of each class is the window divided by this.
constexpr std::array<size_t, kIoClassCount> kMinShareDivisors{1, 2, 4, 8, 16};

}  // namespace

IoScheduler::Permit::Permit(IoScheduler& owner, IoClass io_class, size_t byte_count)
    : owner_(&owner), operation_{io_class, byte_count, owner.scheduler_.get_time()} {
  owner.queues_[static_cast<size_t>(io_class)].active_bytes += byte_count;
}

void IoScheduler::Permit::record_completion() {
  CHECK(owner_ != nullptr, "the permit has been released");
  owner_->window_.record_completion(operation_, owner_->scheduler_.get_time());
  release();
}

void IoScheduler::Permit::release() {
  IoScheduler* const owner = std::exchange(owner_, nullptr);
  if (owner == nullptr) return;
  size_t& active_bytes = owner->queues_[static_cast<size_t>(operation_.io_class)].active_bytes;
  CHECK(active_bytes >= operation_.byte_count, "active_bytes={} byte_count={}", active_bytes,
        operation_.byte_count);
  active_bytes -= operation_.byte_count;
  owner->start_waiters();
}

Future<IoScheduler::Permit> IoScheduler::acquire_bytes(IoClass io_class, size_t byte_count) {
  byte_count = std::max(byte_count, window_.get_options().min_operation_bytes);
  const auto class_index = static_cast<size_t>(io_class);
  Queue& queue = queues_[class_index];
  if (queue.waiters.empty() && can_start(class_index)) {
    return make_ready_future(Permit(*this, io_class, byte_count));
  }
  window_.record_wait();
  queue.waiting_bytes += byte_count;
  queue.waiters.push_back({Promise<Permit>(scheduler_), byte_count});
  return queue.waiters.back().promise.get_future();
}

bool IoScheduler::can_start(size_t class_index) const {
  size_t active_bytes = 0;
  for (size_t index = 0; index <= class_index; ++index) active_bytes += queues_[index].active_bytes;
  const size_t window_bytes =
      window_.get_byte_count(static_cast<IoClass>(class_index), scheduler_.get_time());
  return active_bytes < window_bytes ||
         queues_[class_index].active_bytes * kMinShareDivisors[class_index] < window_bytes;
}

void IoScheduler::start_waiters() {
  for (size_t class_index = 0; class_index < kIoClassCount; ++class_index) {
    Queue& queue = queues_[class_index];
    while (!queue.waiters.empty() && can_start(class_index)) {
      const Waiter waiter = std::move(queue.waiters.front());
      queue.waiters.pop_front();
      queue.waiting_bytes -= waiter.byte_count;
      if (waiter.promise.is_abandoned()) continue;
      waiter.promise.set_value(Permit(*this, static_cast<IoClass>(class_index), waiter.byte_count));
    }
    if (!queue.waiters.empty()) window_.record_wait();
  }
}

}  // namespace pagestore
