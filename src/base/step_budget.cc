#include "base/step_budget.h"

#include "base/result.h"

namespace pagestore {

constinit thread_local StepBudget* current_step_budget = nullptr;

void charge_step_budget(StepBudget& budget, size_t byte_count) {
  budget.used_bytes += byte_count;
  CHECK(budget.used_bytes <= budget.max_bytes,
        "a step must offload its work or yield to I/O: loop={} used_bytes={} max_bytes={}",
        budget.loop_name, budget.used_bytes, budget.max_bytes);
}

}  // namespace pagestore
