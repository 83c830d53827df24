#include "controller/version_activation.h"

#include <map>

#include "base/log.h"
#include "controller/server_registry.h"
#include "metadata/cluster_version.h"

namespace pagestore {
namespace {

// Returns the last start of each node, running or not, that has not been removed.
Task<Result<std::map<std::string, NodeRecord>>> load_nodes(const TermContext& context) {
  CO_ASSIGN_OR_RETURN(auto registrations,
                      co_await load_records<NodeRecord>(context.metadata_store, kNodePrefix));
  std::map<std::string, NodeRecord> nodes;
  for (const auto& [node, revision] : registrations) nodes[node.name] = node;
  for (const auto& [name, server] : context.catalog.get_servers()) {
    // A server that has not started since a recovery of etcd has no registration.
    const NodeRecord& node = nodes.try_emplace(name, server.record.node).first->second;
    if (node.incarnation == server.record.node.incarnation &&
        !is_listed_server(server, context.monitor)) {
      nodes.erase(name);
    }
  }
  co_return nodes;
}

Task<Status> check_node_versions(const TermContext& context, uint32_t version) {
  CO_ASSIGN_OR_RETURN(const auto nodes, co_await load_nodes(context));
  std::vector<std::string> older_nodes;
  for (const auto& [name, node] : nodes) {
    if (*node.version >= version) continue;
    older_nodes.push_back(fmt::format("{} has version={}", name, *node.version));
  }
  if (older_nodes.empty()) co_return {};
  co_return make_error(ErrorCode::kConflict,
                       "cannot activate version={}, because {}; start each with the new program, "
                       "or run `node remove`",
                       version, fmt::join(older_nodes, ", "));
}

// Replaces stored.record within this term. Returns kUnavailable if a condition does not hold.
Task<Status> replace_record(const TermContext& context, Stored<VersionRecord>& stored,
                            VersionRecord record,
                            std::vector<Transaction::Condition> conditions = {}) {
  conditions.push_back({kVersionKey, stored.revision});
  conditions.push_back({make_ended_term_key(context.writer.get_term()), 0});
  const Result<uint64_t> revision = co_await context.metadata_store.commit(
      {std::move(conditions), {{kVersionKey, encode_record(record)}}});
  if (!revision && revision.error().code == ErrorCode::kConflict) {
    co_return make_error(ErrorCode::kUnavailable,
                         "a registration or another request has interrupted the activation");
  }
  CO_RETURN_IF_ERROR(revision);
  stored = {record, *revision};
  co_return {};
}

Task<Status> exclude_older_programs(const TermContext& context, Stored<VersionRecord>& stored,
                                    uint32_t version) {
  CO_ASSIGN_OR_RETURN(const auto marker, co_await context.metadata_store.get(kRegistrationKey));
  CO_RETURN_IF_ERROR(co_await check_node_versions(context, version));
  const VersionRecord record{stored.record.active_version, version};
  // This controller lacks a registration if it was removed while it did not answer.
  CO_RETURN_IF_ERROR(check_program_version(record, get_program_version()));
  co_return co_await replace_record(context, stored, record,
                                    {{kRegistrationKey, marker ? marker->revision : 0}});
}

}  // namespace

Task<Result<ClusterVersions>> load_versions(const TermContext& context) {
  CO_ASSIGN_OR_RETURN(const auto nodes, co_await load_nodes(context));
  ClusterVersions versions{get_active_version()};
  for (const auto& [name, node] : nodes) {
    if (node.role == NodeRole::kController) versions.controllers.push_back({name, *node.version});
  }
  co_return versions;
}

Task<Result<EmptyResponse>> activate_version(const TermContext& context, BackupWriter& backups,
                                             uint32_t version) {
  CO_ASSIGN_OR_RETURN(auto stored,
                      co_await load_record<VersionRecord>(context.metadata_store, kVersionKey));
  if (version < stored.record.active_version) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "version={} is below active_version={}, which cannot be rolled back",
                         version, stored.record.active_version);
  }
  if (version > stored.record.min_program_version) {
    CO_RETURN_IF_ERROR(co_await exclude_older_programs(context, stored, version));
    co_await context.hold_at_hook("hold.activation.excluded");
  }
  if (version > stored.record.active_version) {
    CO_RETURN_IF_ERROR(co_await store_version_object(context.object_store, version));
    co_await context.hold_at_hook("hold.activation.stored");
    CO_RETURN_IF_ERROR(co_await replace_record(context, stored, {version}));
  }
  if (version > get_active_version()) {
    set_active_version(version);
    log_info("version_activated", {{"active_version", version}});
  }
  // With a later position in the backup, nodes refuse a snapshot of etcd from before the
  // activation.
  CO_RETURN_IF_ERROR(co_await context.writer.confirm_term());
  backups.schedule_cluster_backup();
  // A backup in the former format lacks the controllers.
  CO_RETURN_IF_ERROR(co_await backups.request_server_backup());
  co_return EmptyResponse{};
}

}  // namespace pagestore
