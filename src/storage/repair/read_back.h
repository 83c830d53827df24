// Checks stored layer files before their last other source is deleted: the log entries of a layer,
// the inputs of a merge, or the history from which an image was computed.
#pragma once

#include "protocol/log_release_messages.h"
#include "storage/store_state.h"

namespace pagestore::storage {

// Reads back the layers that the logs can reproduce before release, but not after it. A success
// describes the layers of a published manifest. Starts the repair of a damaged layer, and returns
// kUnavailable until that has ended.
Task<Status> read_back_expiring_layers(StoreState& state, LogRelease release);

// Reads back the duplicates of the images that replace history once retention has reached
// target_lsn. Treats damage likewise.
Task<Status> read_back_duplicates(StoreState& state, Lsn target_lsn);

// Reads back the uploaded output of a merge, unless a later read_back_expiring_layers precedes the
// release of its log. Returns kCorruption or kNotFound if an object is damaged. After any other
// error, the next call skips the files that have passed.
Task<Status> read_back_output(StoreState& state, LayerPtr output);

}  // namespace pagestore::storage
