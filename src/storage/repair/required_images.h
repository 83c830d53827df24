// Tells which images retention relies on. A replay of the log does not reproduce these, because the
// history of other keys from which they derive can have been dropped.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

// Returns the LSN above which the log and the other layers reproduce every image.
[[nodiscard]] Lsn get_last_required_image_lsn(const StoreState& state);

// Returns true if layer can hold an image that is the only base of a key of a materialized copy.
[[nodiscard]] bool can_hold_copied_base(const LayerSet& layers, const LayerInfo& layer,
                                        const Barrier& copy);

// Returns true if, in the stored layers, a dependent key has a piece in (after_lsn, lsn] that no
// image includes, at lsn or as the source of a copy that is not materialized.
// Damage that prevents the answer counts as true.
Task<Result<bool>> lacks_dependent_image(StoreState& state, LayerSet layers, Lsn after_lsn,
                                         Lsn lsn);

}  // namespace pagestore::storage
