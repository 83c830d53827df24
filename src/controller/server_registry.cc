#include "controller/server_registry.h"

#include <algorithm>

namespace pagestore {

Task<Status> ServerRegistry::adopt_registrations() {
  MetadataStore& store = context_.metadata_store;
  CO_ASSIGN_OR_RETURN(const auto marker, co_await store.get(kRegistrationKey));
  if (!marker || marker->revision == registration_revision_) co_return {};
  CO_ASSIGN_OR_RETURN(const auto nodes, co_await load_records<NodeRecord>(store, kNodePrefix));
  std::vector<Future<Status>> edits;
  for (const auto& [node, revision] : nodes) {
    const CatalogServer* server = context_.catalog.find_server(node.name);
    if (node.role == NodeRole::kController ||
        (server != nullptr && server->record.node.incarnation >= node.incarnation)) {
      continue;
    }
    edits.push_back(context_.writer.update_server(node.name, [node](auto& record) -> Status {
      // Logs were elected without a disk that was declared lost, so that disk never returns.
      record.is_lost &=
          node.role == NodeRole::kLogServer && node.disk_uuid == record.node.disk_uuid;
      record.node = node;
      return {};
    }));
  }
  for (Future<Status>& edit : edits) CO_RETURN_IF_ERROR(co_await edit);
  registration_revision_ = marker->revision;
  co_return {};
}

Task<Result<EmptyResponse>> ServerRegistry::change_server(ChangeServerRequest request) const {
  if (context_.catalog.find_server(request.node_name) == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "no log or shard server is named {:?}",
                         request.node_name);
  }
  CO_RETURN_IF_ERROR(co_await context_.writer.update_server(
      request.node_name,
      [this, request](ServerRecord& server) { return apply_action(server, request.action); }));
  co_return EmptyResponse{};
}

Status ServerRegistry::apply_action(ServerRecord& server, ServerAction action) const {
  const std::string& name = server.node.name;
  const auto is_other_target = [&](const CatalogServer* other) {
    return other->record.node.name != name && !other->record.is_draining && !other->record.is_lost;
  };
  switch (action) {
    case ServerAction::kDrain:
      if (std::ranges::none_of(context_.catalog.get_servers(server.node.role), is_other_target)) {
        return make_error(ErrorCode::kConflict, "{} is the last {} that is not draining or lost",
                          name, server.node.role);
      }
      server.is_draining = true;
      return {};
    case ServerAction::kUndrain:
      server.is_draining = false;
      return {};
    case ServerAction::kMarkLost:
      if (context_.monitor.get_health(name) == ServerHealth::kUnknown) {
        return make_error(ErrorCode::kUnavailable, "{} has not been pinged yet", name);
      }
      if (!server.is_lost && context_.monitor.is_up(name)) {
        return make_error(ErrorCode::kConflict, "{} is up; drain it, or stop it first", name);
      }
      server.is_lost = true;
      return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "server_action={} is unknown",
                    static_cast<int>(action));
}

std::vector<ServerSummary> ServerRegistry::list_servers() const {
  std::vector<ServerSummary> summaries;
  for (const auto& [name, server] : context_.catalog.get_servers()) {
    const NodeRecord& node = server.record.node;
    const WorkerUsage usage = server.get_total_usage();
    summaries.push_back({.name = name,
                         .role = to_string(node.role),
                         .zone = node.zone,
                         .address = node.worker_addresses.front(),
                         .worker_count = static_cast<uint32_t>(node.worker_addresses.size()),
                         .incarnation = node.incarnation,
                         .is_up = context_.monitor.is_up(name),
                         .is_draining = server.record.is_draining,
                         .is_lost = server.record.is_lost,
                         .replica_count = static_cast<uint64_t>(usage.replica_count),
                         .leader_count = static_cast<uint64_t>(usage.leader_count),
                         .worker_addresses = node.worker_addresses});
  }
  return summaries;
}

}  // namespace pagestore
