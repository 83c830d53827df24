#include "net/version_tracker.h"

#include <algorithm>

#include "base/log.h"

namespace pagestore {

void VersionTracker::adopt_stated_version(uint32_t active_version) {
  if (active_version < kFirstRollingVersion) return;
  if (!is_node_) {
    client_version_ = std::min(active_version, get_program_version());
  } else if (active_version > get_active_version() && active_version <= get_program_version()) {
    set_active_version(active_version);
    log_info("version_activated", {{"active_version", active_version}});
  }
}

Status check_request_version(uint32_t version) {
  const uint32_t program_version = get_program_version();
  if (version == program_version || version + 1 == program_version) [[likely]] {
    return {};
  }
  return make_error(
      version > program_version ? ErrorCode::kUnavailable : ErrorCode::kUnsupportedFormat,
      "the request has protocol_version={}, and the node has version={}; upgrade the {}", version,
      program_version, version > program_version ? "node" : "client");
}

}  // namespace pagestore
