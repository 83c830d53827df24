// Whether a starting compute takes over from a server outside the cluster, and has all its data.
#pragma once

#include "compute/compute.h"

namespace pagestore::compute {

enum class MoveIn : uint8_t {
  kNone,       // The database has no source, or a compute has taken over from it.
  kUndecided,  // Release 0.3.0 or earlier has imported it, and no later compute has run.
  kPending,
};

// position precedes the opening of the caller's writer.
[[nodiscard]] MoveIn get_move_in(const ComputeContext& context, const ComputeFiles& files,
                                 const WalPosition& position, const postgres::WalCursor& log_end);

// For MoveIn::kPending. Returns kConflict unless the options accept a loss, or their
// source_directory shows a server that has shut down at log_end and has no unlogged data.
Task<Status> check_source_directory(const ComputeContext& context, postgres::WalCursor log_end);

}  // namespace pagestore::compute
