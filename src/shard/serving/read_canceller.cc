#include "shard/serving/read_canceller.h"

#include <algorithm>

namespace pagestore {

void ReadCanceller::schedule_check(TimePoint deadline) {
  // A check visits every running read.
  constexpr Duration kMinCheckInterval = 5ms;
  deadline = std::max(deadline, last_check_time_ + kMinCheckInterval);
  if (deadline >= next_check_time_) return;
  next_check_time_ = deadline;
  timer_.start(deadline - scheduler_.get_time(), [this] {
    cancel_expired_reads();
    cancel_excess_reads();
  });
}

void ReadCanceller::cancel_expired_reads() {
  last_check_time_ = scheduler_.get_time();
  next_check_time_ = TimePoint::max();
  size_t overdue_count = std::ranges::count_if(
      reads_.get_entries(), [](const Reads::Entry& entry) { return entry.context.is_overdue; });
  TimePoint next_deadline = TimePoint::max();
  std::vector<Reads::Entry*> expired_entries;
  for (Reads::Entry& entry : reads_.get_entries()) {
    Read& read = entry.context;
    if (read.is_overdue) continue;
    if (read.deadline > last_check_time_) {
      next_deadline = std::min(next_deadline, read.deadline);
    } else if (overdue_count++ < kMaxOverdueCount) {
      read.is_overdue = true;
    } else {
      expired_entries.push_back(&entry);
    }
  }
  schedule_check(next_deadline);
  Reads::interrupt_tasks(expired_entries);
}

void ReadCanceller::cancel_excess_reads() {
  if (running_count_ <= max_running_count_) return;
  std::vector<Reads::Entry*> entries;
  for (Reads::Entry& entry : reads_.get_entries()) {
    entry.context.first_check_time = std::min(entry.context.first_check_time, last_check_time_);
    entries.push_back(&entry);
  }
  const size_t excess_count = entries.size() - max_running_count_;
  const size_t middle_index = max_running_count_ / 2;
  if (last_check_time_ >= entries[middle_index - 1]->context.first_check_time + kStallDuration) {
    // Stalled reads time out together, and their successors need kStallDuration to show the same.
    stall_end_time_ = last_check_time_ + 2 * kStallDuration;
  }
  is_stalled_ = last_check_time_ < stall_end_time_;
  // After stalled reads, the newest are the likeliest to need only the local disk.
  const auto excess_entries =
      std::span(entries).subspan(is_stalled_ ? middle_index : max_running_count_, excess_count);
  Reads::interrupt_tasks(excess_entries);
  is_stalled_ = false;
}

Failure ReadCanceller::make_cancellation_error() const {
  if (is_stalled_) {
    return make_error(ErrorCode::kUnavailable,
                      "running_count={} reads are waiting for the object store or the disk",
                      running_count_);
  }
  return make_error(ErrorCode::kOverloaded, "the read passed its deadline or max_running_count={}",
                    max_running_count_);
}

}  // namespace pagestore
