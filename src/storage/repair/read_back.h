// Checks stored layer files before their last other source is deleted: the log entries of a layer,
// the inputs of a merge, or the history from which an image was computed.
#pragma once

#include "storage/store_state.h"

namespace pagestore::storage {

// Reads back the layers that the log can still reproduce, but not after retention has reached
// target_lsn, and waits for the repair of the damaged ones. A success describes the layers that the
// store has at the return. Returns kNotLeader once the store is not the writer of writer_term.
Task<Status> read_back_expiring_layers(StoreState& state, uint64_t writer_term, Lsn target_lsn);

// Reads back the uploaded output of a merge, unless a later read_back_expiring_layers precedes the
// release of its log. Returns kCorruption or kNotFound if an object is damaged. After any other
// error, the next call skips the files that have passed.
Task<Status> read_back_output(StoreState& state, LayerPtr output);

}  // namespace pagestore::storage
