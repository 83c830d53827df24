#pragma once

#include "controller/term_context.h"
#include "protocol/admin_messages.h"

namespace pagestore {

// Maintains the server records: copies the registrations of nodes, and applies operators' actions.
class ServerRegistry {
 public:
  explicit ServerRegistry(const TermContext& context) : context_(context) {}

  // Copies every registration that is newer than its server record, if any node has registered
  // since the last successful call.
  Task<Status> adopt_registrations();

  Task<Result<EmptyResponse>> change_server(ChangeServerRequest request) const;
  [[nodiscard]] std::vector<ServerSummary> list_servers() const;

 private:
  Status apply_action(ServerRecord& server, ServerAction action) const;

  const TermContext& context_;
  uint64_t registration_revision_ = 0;
};

}  // namespace pagestore
