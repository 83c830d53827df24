#include "admin/retention_description.h"

#include <nlohmann/json.hpp>

namespace pagestore {

Json describe_retention(const LeaseListing& listing) {
  const RetentionStatus& status = listing.status;
  Json leases = Json::array();
  for (size_t index = 0; index < status.leases.size(); ++index) {
    leases.push_back({{"lsn", to_string(status.leases[index].lsn)},
                      {"expiry_unix_time_ms", status.leases[index].expiry_unix_time_ms},
                      {"holder", listing.holders[index]}});
  }
  return {{"retention_seconds", status.retention_seconds},
          {"retention_lsn", to_string(status.retention_lsn)},
          {"leases", leases}};
}

}  // namespace pagestore
