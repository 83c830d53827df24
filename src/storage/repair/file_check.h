// The check of one stored layer file, for a scrub or a read-back.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

enum class FileCheck : uint8_t {
  kScrub,     // Also compares the cached chunks with the object, and replaces those that differ.
  kReadBack,  // Reads larger ranges, each under one of JobBudgets::read_back_permits.
};

// Reads the whole object, and computes its CRC on the thread pool. Returns kCorruption or kNotFound
// if it is damaged, and kUnsupportedFormat if it is intact and has a later version.
Task<Status> verify_stored_file(StorageContext& context, LayerFile& file, FileInfo info,
                                ScrubPacer& pacer, FileCheck check);

// Marks a file of layer, whose check has failed with error, as damaged. Returns error instead if
// that does not indicate damage.
Task<Status> start_file_repair(StoreState& state, LayerPtr layer, LayerFile& file, Error error);

[[nodiscard]] bool has_layer(const StoreState& state, const LayerPtr& layer);

}  // namespace pagestore::storage
