#include "admin/usage_description.h"

#include <nlohmann/json.hpp>

namespace pagestore {
namespace {

// The largest database has some 100,000 objects, which S3 lists in pages of 1,000.
constexpr Duration kMeasurementTimeout = 1min;

}  // namespace

Task<Result<Json>> describe_usage(AdminSession session, DatabaseId database_id) {
  const GetUsageRequest request{database_id, session.runtime.get_random()};
  CO_ASSIGN_OR_RETURN(const DatabaseUsage usage,
                      co_await session.client.call_controller(request, kMeasurementTimeout));
  co_return Json{{"id", database_id},
                 {"lsn", to_string(usage.lsn)},
                 {"logical_bytes", usage.logical_bytes},
                 {"stored_bytes", usage.stored_bytes},
                 {"log_bytes", usage.log_bytes},
                 {"read_count", usage.read_count}};
}

Json describe_limits(const LimitStatus& status) {
  return {{"max_log_bytes_per_second", status.limits.max_log_bytes_per_second},
          {"max_logical_bytes", status.limits.max_logical_bytes},
          {"max_lease_seconds", status.limits.max_lease_seconds},
          {"exceeds_size_limit", status.exceeds_size_limit}};
}

}  // namespace pagestore
