#pragma once

#include "admin/admin_session.h"

namespace pagestore {

// Asks the workers that host route, or with nullptr all workers of shard servers that are not lost,
// for their quarantined keys. Servers that do not answer are named in the result.
Task<Result<Json>> describe_quarantine(AdminSession session, const DatabaseRoute* route);

}  // namespace pagestore
