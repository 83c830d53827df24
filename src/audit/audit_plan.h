// Chooses the keys to audit among those that a window of the log touches. Performs no I/O.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/log_entry.h"

namespace pagestore::audit {

// The keys of one replay of the window. It has either pages or forks.
struct AuditBatch {
  std::vector<PageKey> pages;           // Sorted; none is an FSM page.
  std::vector<PageKey> fsm_heap_pages;  // Those of pages whose FSM slots are compared too.
  std::vector<ForkId> forks;            // Whose sizes are compared.
};

struct SampleOptions {
  uint64_t seed = 0;
  // Adds slots of one FSM leaf, a read of which can make its owner read thousands of heap pages.
  bool includes_fsm = false;
};

// Returns batches of a bounded size with every key, or with a few dozen if sample is set. Omits the
// destination of a directory copy, whose pages do not derive from their own previous versions.
Result<std::vector<AuditBatch>> plan_audit(std::span<const LogEntry> entries,
                                           const std::optional<SampleOptions>& sample);

[[nodiscard]] PageKey get_fsm_leaf_key(const PageKey& heap_key);

}  // namespace pagestore::audit
