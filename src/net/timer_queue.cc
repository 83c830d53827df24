#include "net/timer_queue.h"

#include <utility>

#include "base/result.h"

namespace pagestore {

namespace {

constexpr int kSlotIndexBits = 24;
constexpr uint64_t kMaxSlotCount = uint64_t{1} << kSlotIndexBits;

TimerId make_timer_id(uint64_t generation, uint32_t slot_index) {
  return TimerId{generation << kSlotIndexBits | slot_index};
}

}  // namespace

TimerId TimerQueue::add(TimePoint deadline, Callback callback) {
  if (free_slot_indexes_.empty()) {
    CHECK(slots_.size() < kMaxSlotCount);
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[slot_index].callback = std::move(callback);
  heap_.emplace_back();
  sift_entry(heap_.size() - 1, {deadline, ++last_sequence_number_, slot_index});
  return make_timer_id(slots_[slot_index].generation, slot_index);
}

void TimerQueue::remove(TimerId id) {
  const uint32_t slot_index = static_cast<uint64_t>(id) % kMaxSlotCount;
  if (id == TimerId::kNone || make_timer_id(slots_[slot_index].generation, slot_index) != id)
    return;
  take_at(slots_[slot_index].heap_index);
}

Callback TimerQueue::take_at(size_t heap_index) {
  const uint32_t slot_index = heap_[heap_index].slot_index;
  const Entry last_entry = heap_.back();
  heap_.pop_back();
  if (heap_index < heap_.size()) sift_entry(heap_index, last_entry);
  ++slots_[slot_index].generation;
  free_slot_indexes_.push_back(slot_index);
  return std::exchange(slots_[slot_index].callback, nullptr);
}

void TimerQueue::sift_entry(size_t heap_index, Entry entry) {
  while (heap_index > 0 && entry < heap_[(heap_index - 1) / 2]) {
    store_entry(heap_index, heap_[(heap_index - 1) / 2]);
    heap_index = (heap_index - 1) / 2;
  }
  for (size_t child = 2 * heap_index + 1; child < heap_.size(); child = 2 * heap_index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) ++child;
    if (entry < heap_[child]) break;
    store_entry(heap_index, heap_[child]);
    heap_index = child;
  }
  store_entry(heap_index, entry);
}

void TimerQueue::store_entry(size_t heap_index, const Entry& entry) {
  heap_[heap_index] = entry;
  slots_[entry.slot_index].heap_index = heap_index;
}

}  // namespace pagestore
