// Whether a starting compute takes over from a server outside the cluster, and has all its data.
#pragma once

#include "compute/compute.h"

namespace pagestore::compute {

enum class MoveIn : uint8_t {
  kNone,       // The database has no source, or a compute has taken over from it.
  kUndecided,  // No compute has run since a recovery, or since an import by 0.3.0 or earlier.
  kPending,
};

// position precedes the opening of the caller's writer.
[[nodiscard]] MoveIn get_move_in(const ComputeContext& context, const ComputeFiles& files,
                                 const WalPosition& position, const postgres::WalCursor& log_end);

// For MoveIn::kPending. Returns kConflict unless the options accept a loss, or their
// source_directory shows a server that has shut down at log_end and has no unlogged data.
Task<Status> check_source_directory(const ComputeContext& context, postgres::WalCursor log_end);

// For a start after one that has passed that check, but whose server was never ready. Returns
// kConflict unless the options accept a loss, or their source_directory shows that the source has
// not run since checkpoint_lsn.
Task<Status> check_source_is_unchanged(const ComputeContext& context, Lsn checkpoint_lsn);

}  // namespace pagestore::compute
