// Allocates the disk space of an entry before it is accepted. An accepted entry that did not fit
// would block the checkpoints behind it, without which no segment is released.
#include <absl/cleanup/cleanup.h>

#include "log/journal/journal.h"

namespace pagestore {

size_t Journal::count_required_files(size_t byte_count) const {
  // The rest is for padding, and for the unused end of a segment.
  const size_t usable_bytes = options_.segment_bytes / 8 * 7;
  const size_t required_bytes = unsynced_bytes_ + byte_count;
  // With one segment, a refusal would lead to no release.
  if (segments_.size() <= 1 && required_bytes <= usable_bytes) return 0;
  const size_t free_bytes =
      is_segment_writable() ? usable_bytes - std::min(write_offset_, usable_bytes) : 0;
  return (required_bytes - std::min(required_bytes, free_bytes) + usable_bytes - 1) / usable_bytes;
}

Duration Journal::get_allocation_duration() const {
  const TimePoint now = runtime_.get_time();
  return allocation_duration_ + (now - allocation_start_time_.value_or(now));
}

Task<Status> Journal::reserve_space(size_t byte_count) {
  const auto try_reserve = [&] {
    return byte_count == 0 || pool_.try_claim_files(count_required_files(byte_count));
  };
  if (reserving_call_count_ == 0 && try_reserve()) co_return {};
  ++reserving_call_count_;
  reserving_bytes_ += byte_count;
  const absl::Cleanup finish_call = [&] {
    --reserving_call_count_;
    reserving_bytes_ -= byte_count;
    capacity_signal_.notify_all();
  };
  const Semaphore::Permit permit = co_await reservation_mutex_.acquire();
  // The callers that have queued behind an allocation must not all append in one step.
  resumed_bytes_ += byte_count;
  if (resumed_bytes_ > options_.max_frame_bytes) {
    resumed_bytes_ = byte_count;
    co_await yield_to_io(runtime_);
  }
  for (Status status; !try_reserve();) {
    if (!status) {
      co_return make_error(ErrorCode::kOverloaded, "the journal cannot allocate byte_count={}: {}",
                           byte_count, status.error().message);
    }
    allocation_start_time_ = runtime_.get_time();
    status = co_await pool_.provide_spare_files(count_required_files(byte_count));
    allocation_duration_ = get_allocation_duration();
    allocation_start_time_.reset();
  }
  co_return {};
}

}  // namespace pagestore
