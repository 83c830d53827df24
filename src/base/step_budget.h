// Bounds the bytes that one step of an event loop checksums, compresses and decompresses. Only the
// simulator sets a budget, so that a test finds a long step without measuring time.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace pagestore {

struct StepBudget {
  std::string_view loop_name;
  size_t max_bytes = SIZE_MAX;
  size_t used_bytes = 0;
};

// Of the step that runs on this thread, or null.
extern constinit thread_local StepBudget* current_step_budget;

// Aborts if that exceeds the budget, so that a debugger shows the caller.
void charge_step_budget(StepBudget& budget, size_t byte_count);

inline void count_step_bytes(size_t byte_count) {
  if (current_step_budget != nullptr) [[unlikely]] {
    charge_step_budget(*current_step_budget, byte_count);
  }
}

}  // namespace pagestore
