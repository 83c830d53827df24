#pragma once

#include <array>
#include <cstdint>

namespace pagestore::compute {

// Why the store's page cannot replace a written page. behavior.md explains each.
enum class ResidualCause : uint8_t {
  kUnflushedWal,
  kNotLogged,
  kStoreIsNewer,
  kCommandId,
  kSpeculativeInsertion,
  kAllVisibleFlag,
  kVisibilityMap,
  kFreeSpaceMap,
  kSequence,
  kVacuumCycleId,
  kKernelCache,
  kStoreError,
  kUnexplained,
};

constexpr std::array kResidualCauseNames{
    "unflushed_wal",    "not_logged",     "store_is_newer", "command_id", "speculative_insertion",
    "all_visible_flag", "visibility_map", "free_space_map", "sequence",   "vacuum_cycle_id",
    "kernel_cache",     "store_error",    "unexplained"};
static_assert(kResidualCauseNames.size() == static_cast<size_t>(ResidualCause::kUnexplained) + 1);

}  // namespace pagestore::compute
