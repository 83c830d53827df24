// Requests for the cluster's active version, which the active controller answers.
#pragma once

#include "net/rpc.h"

namespace pagestore {

struct ClusterVersions {
  struct Controller {
    std::string name;
    uint32_t version = 0;  // As in ServerSummary.
  };

  uint32_t active_version = 0;
  std::vector<Controller> controllers;
};

struct GetVersionsRequest {
  static constexpr uint16_t kType = 95;
  using Response = ClusterVersions;
};

// Succeeds if version is active already. Returns kConflict while a node has another version.
struct ActivateVersionRequest {
  static constexpr uint16_t kType = 96;
  using Response = EmptyResponse;

  uint32_t version = 0;
};

}  // namespace pagestore
