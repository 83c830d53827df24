#pragma once

#include "base/codec.h"
#include "runtime/network.h"

namespace pagestore {

// What one endpoint knows of its cluster's active version. Every frame of a node states it, so
// nothing that results from an activation reaches a node before the activation itself.
class VersionTracker {
 public:
  // From now on the endpoint uses, states and raises the active version of this process.
  void set_node() { is_node_ = true; }

  [[nodiscard]] uint32_t get_request_version() const {
    return is_node_ ? get_active_version() : client_version_;
  }
  // Returns an outgoing frame, which states the active version of a node.
  [[nodiscard]] Frame make_frame(uint16_t type, uint32_t version, SplitBuffer payload) const {
    return {.type = type,
            .payload = std::move(payload.first_part),
            .other_parts = std::move(payload.other_parts),
            .version = version,
            .active_version = is_node_ ? get_active_version() : 0};
  }
  // active_version is from a frame of a peer in this cluster that has the scope of a node.
  void adopt_stated_version(uint32_t active_version);

 private:
  bool is_node_ = false;
  uint32_t client_version_ = get_program_version();
};

// Succeeds if version is the program's or the previous one. The error for a later one is transient,
// because the client repeats its request at the active version.
Status check_request_version(uint32_t version);

}  // namespace pagestore
