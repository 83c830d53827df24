#pragma once

#include "cli/client_command.h"
#include "mount/overlay_directory.h"

namespace pagestore {

// Succeeds if the overlay of description was created from database_name. Reads no page, so it needs
// no retained LSN. Compares only the name if is_local_only is true, or if the cluster does not
// answer or lacks the database. Otherwise the overlay must be complete, and its lease is shortened.
Status check_overlay_origin(const GlobalOptions& options, const mount::OverlayDirectory& directory,
                            const mount::OverlayDescription& description,
                            const std::string& database_name, bool is_local_only);

}  // namespace pagestore
