#pragma once

#include <absl/container/flat_hash_set.h>

#include "storage/fsm/fsm_resolver.h"
#include "storage/job_budgets.h"
#include "storage/write_buffer.h"

namespace pagestore::storage {

// What the stores of one worker share. Code that only reads gets one of its base classes.
class StorageContext : public ReadContext {
 public:
  using ReadContext::ReadContext;

  FsmResolver fsm_resolver{runtime, options.fsm_index_bytes};
  WriteBuffer write_buffer{runtime, memory, options, metrics, snapshots};
  JobBudgets jobs{runtime, options};
};

}  // namespace pagestore::storage
