// The lease that keeps the LSN of an overlay readable.
#pragma once

#include "admin/admin_session.h"
#include "mount/overlay_directory.h"

namespace pagestore {

// Returns "mount-copy:HOST:PATH", or "mount:HOST:PATH" if is_temporary is true. If that is no valid
// holder, a part of it is followed by its checksum.
[[nodiscard]] std::string make_lease_holder(const mount::OverlayDirectory& directory,
                                            bool is_temporary);

// Returns the longest lease that the cluster grants to an overlay whose copy is unfinished, and
// warns if that expires.
Task<Result<Duration>> choose_copy_lease_duration(AdminSession& session, DatabaseId database_id);

// Shortens the lease of a complete overlay, which its mount can have been unable to do.
Task<Status> shorten_copy_lease(Client& client, const mount::OverlayDirectory& directory,
                                const mount::OverlayDescription& description);

}  // namespace pagestore
