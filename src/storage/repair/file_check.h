// The check of one stored layer file, for a scrub or a read-back.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

// Reads the whole object, and computes its CRC on the thread pool. Returns kCorruption or kNotFound
// if it is damaged, and kUnsupportedFormat if it is intact and has a later version. With a pacer
// it is a scrub, which also replaces the cached chunks that differ from the object. Without one it
// is a read-back, which reads larger ranges under one of JobBudgets::read_back_permits.
Task<Status> verify_stored_file(StorageContext& context, LayerFile& file, FileInfo info,
                                ScrubPacer* pacer);

// Marks a file of layer, whose check has failed with error, as damaged. Returns error instead if
// that does not indicate damage.
Task<Status> start_file_repair(StoreState& state, LayerPtr layer, LayerFile& file, Error error);

[[nodiscard]] bool has_layer(const StoreState& state, const LayerPtr& layer);

}  // namespace pagestore::storage
