// Changes at the controller that must not take effect after a later change of their subject. The
// network can deliver an attempt long after its client has given it up.
#pragma once

#include <variant>

#include "protocol/admin_messages.h"
#include "protocol/branch_messages.h"
#include "protocol/import_messages.h"
#include "protocol/retention_messages.h"
#include "protocol/usage_messages.h"

namespace pagestore {

template <typename Request>
concept OrderedChange =
    std::same_as<Request, CreateDatabaseRequest> || std::same_as<Request, ChangeServerRequest> ||
    std::same_as<Request, SetRetentionRequest> || std::same_as<Request, ReleaseLeaseRequest> ||
    std::same_as<Request, LeaseLsnRequest> || std::same_as<Request, MigrateShardRequest> ||
    std::same_as<Request, CreateBranchRequest> || std::same_as<Request, RenameDatabaseRequest> ||
    std::same_as<Request, SetLimitsRequest>;

struct ChangeSequence {
  uint64_t term_id = 0;
  uint64_t number = 0;  // 0 asks for a sequence.
};

// If sequence is outdated, nothing changes, and the response is a new one for the next attempt.
template <OrderedChange Request>
struct OrderedRequest {
  static constexpr uint16_t kType = Request::kType + 1000;
  using Response = std::variant<ChangeSequence, typename Request::Response>;

  Request change;
  ChangeSequence sequence;
};

// Returns false for a request that records nothing, or that its client keeps repeating.
template <OrderedChange Request>
[[nodiscard]] bool needs_sequence(const Request& request) {
  if constexpr (std::same_as<Request, ChangeServerRequest>) {
    return request.action != ServerAction::kHandOver && request.action != ServerAction::kAwaitReady;
  } else if constexpr (std::same_as<Request, LeaseLsnRequest>) {
    return request.holder.empty();
  }
  return true;
}

}  // namespace pagestore
