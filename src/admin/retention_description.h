#pragma once

#include "base/json.h"
#include "protocol/retention_messages.h"

namespace pagestore {

// Returns the document Retention of docs/openapi.yaml.
[[nodiscard]] Json describe_retention(const RetentionStatus& status);

}  // namespace pagestore
