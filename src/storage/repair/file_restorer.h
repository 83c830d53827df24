// Writes the original content of a damaged layer file under its own name again. The manifests in
// the metadata's backup still name that file after a repair has replaced it.
#pragma once

#include "storage/publication/publisher.h"

namespace pagestore::storage {

// Restores each damaged file of layer whose blocks all have an intact copy, and logs the others.
Task<> restore_damaged_files(StoreState& state, Publisher& publisher, LayerPtr layer);

}  // namespace pagestore::storage
