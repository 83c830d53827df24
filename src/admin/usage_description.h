#pragma once

#include "admin/admin_session.h"
#include "protocol/usage_messages.h"

namespace pagestore {

Task<Result<Json>> describe_usage(AdminSession session, DatabaseId database_id);
[[nodiscard]] Json describe_limits(const LimitStatus& status);

}  // namespace pagestore
