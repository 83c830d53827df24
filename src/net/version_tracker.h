#pragma once

#include "base/result.h"
#include "base/version.h"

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
  // Returns Frame::active_version for an outgoing frame.
  [[nodiscard]] uint32_t get_stated_version() const { return is_node_ ? get_active_version() : 0; }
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
