#include "admin/retention_description.h"

#include <nlohmann/json.hpp>

namespace pagestore {

Json describe_retention(const RetentionStatus& status) {
  Json leases = Json::array();
  for (const RetentionStatus::Lease& lease : status.leases) {
    leases.push_back(
        {{"lsn", to_string(lease.lsn)}, {"expiry_unix_time_ms", lease.expiry_unix_time_ms}});
  }
  return {{"retention_seconds", status.retention_seconds},
          {"retention_lsn", to_string(status.retention_lsn)},
          {"leases", leases}};
}

}  // namespace pagestore
