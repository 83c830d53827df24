#pragma once

#include "log/replica.h"
#include "metadata/recovery_records.h"

namespace pagestore {

// Returns what `metadata recover` needs to know of replica, which has voters.
[[nodiscard]] StoredLog make_stored_log(const Replica& replica);

}  // namespace pagestore
