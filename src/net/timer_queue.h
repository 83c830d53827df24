#pragma once

#include <optional>
#include <vector>

#include "runtime/scheduler.h"

namespace pagestore {

// A binary heap of timers with removal, which allocates nothing in the steady state. Timers with
// equal deadlines keep their order.
class TimerQueue {
 public:
  TimerId add(TimePoint deadline, Callback callback);
  // Has no effect if the timer is gone.
  void remove(TimerId id);

  [[nodiscard]] bool is_empty() const { return heap_.empty(); }
  // Returns TimePoint::max() if there is no timer.
  [[nodiscard]] TimePoint get_first_deadline() const {
    return heap_.empty() ? TimePoint::max() : heap_.front().deadline;
  }
  // Removes the first timer, which must exist.
  Callback take_first() { return take_at(0); }

 private:
  struct Entry {
    TimePoint deadline;
    uint64_t sequence_number;
    uint32_t slot_index;

    bool operator<(const Entry& other) const {
      return deadline != other.deadline ? deadline < other.deadline
                                        : sequence_number < other.sequence_number;
    }
  };
  // A TimerId is a slot's generation and index. Generations have 40 bits and indexes 24.
  struct Slot {
    Callback callback;
    uint64_t generation = 1;
    size_t heap_index = 0;
  };

  Callback take_at(size_t heap_index);
  // Stores entry in the heap, starting from the vacant heap_index.
  void sift_entry(size_t heap_index, Entry entry);
  void store_entry(size_t heap_index, const Entry& entry);

  std::vector<Entry> heap_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  uint64_t last_sequence_number_ = 0;
};

}  // namespace pagestore
