#pragma once

#include "storage/newest/run.h"
#include "storage/version/layer_set.h"

namespace pagestore::storage {

// The rebuild of a key changes its past versions, and adds it to layers.released_failures. Returns
// a hash of those entries that concern the stripe, in any directory. Runs with another hash can
// have the versions that have been replaced. Returns nothing while a page of it is quarantined.
[[nodiscard]] std::optional<uint64_t> compute_repair_hash(const LayerSet& layers,
                                                          const StripeId& id,
                                                          uint32_t stripe_size_pages);

}  // namespace pagestore::storage
