#include "node/node_health.h"

#include "admin/controller_directory.h"
#include "metadata/store_identity.h"
#include "metadata/store_marker.h"
#include "node/node_probe.h"

namespace pagestore {
namespace {

constexpr Duration kCheckTimeout = 2s;
constexpr const char* kProbeKey = "pagestore/health-probe";

Task<> check_workers(RpcEndpoint& endpoint, MetadataStore& store, const NodeRegistration& node,
                     NodeHealth& health) {
  const Result<NodeProbe> probe =
      co_await probe_node(endpoint, node.role, node.name, node.worker_addresses, kCheckTimeout / 2);
  health.workers = probe ? Status() : Failure(probe.error());
  health.recovery = health.workers;
  if (probe && probe->recovering_log_count > 0) {
    health.recovery = make_error(ErrorCode::kUnavailable,
                                 "recovering_log_count={}; if this lasts, start the log servers "
                                 "that are down, or mark a single one as lost",
                                 probe->recovering_log_count);
  }
  if (!probe) co_return;
  // A process that was paused or cut off during its replacement still answers, but gets no work.
  const auto stored = co_await load_record<NodeRecord>(store, make_node_key(node.name));
  if (stored && !stored->record.worker_addresses.empty() &&
      stored->record.worker_addresses != node.worker_addresses) {
    health.workers = health.recovery = make_error(
        ErrorCode::kFenced, "the process at address={} has replaced this one as {}; stop this one",
        stored->record.worker_addresses.front(), node.name);
  }
}

Task<> check_metadata(RpcEndpoint& endpoint, MetadataStore& store, NodeRole role,
                      NodeHealth& health) {
  // The condition never holds. An etcd with a full quota refuses the transaction nevertheless.
  const auto revision = co_await store.commit({{{kProbeKey, 1}}, {{kProbeKey, "unused"}}});
  const bool is_writable = revision || revision.error().code == ErrorCode::kConflict;
  health.etcd = is_writable ? Status() : Failure(revision.error());
  if (role != NodeRole::kController) co_return;
  const auto active = co_await find_active_controller(store, endpoint);
  health.leadership = active ? Status() : Failure(active.error());
}

Task<Status> check_object_store(MetadataStore& store, ObjectStore& object_store,
                                std::string& identity_name) {
  if (identity_name.empty()) {
    CO_ASSIGN_OR_RETURN(const auto identity,
                        co_await load_record<StoreIdentityRecord>(store, kStoreIdentityKey));
    identity_name = identity.record.object_name;
  }
  if (!identity_name.empty()) co_return co_await check_store_identity(object_store, identity_name);
  co_return make_error(ErrorCode::kUnavailable, "the cluster has no object store yet");
}

// Sets status before it waits for etcd, whose outage is not one of the object store.
Task<> update_store_status(MetadataStore& store, ObjectStore& object_store,
                           std::string& identity_name, Status& status) {
  status = co_await check_object_store(store, object_store, identity_name);
  if (!status) co_return;
  if (const Result<RequiredMarkers> markers = co_await load_required_markers(store)) {
    status = co_await check_required_markers(object_store, identity_name, *markers);
  }
}

}  // namespace

Task<NodeHealth> check_node_health(Runtime& runtime, RpcEndpoint& endpoint, MetadataStore& store,
                                   const NodeRegistration& node, std::string& store_identity_name) {
  const Status timeout =
      make_error(ErrorCode::kTimeout, "no answer within {} s", kCheckTimeout / 1s);
  NodeHealth health{timeout, timeout, timeout,
                    node.role == NodeRole::kController ? timeout : Status(), timeout};
  const TimePoint deadline = runtime.get_time() + kCheckTimeout;
  TaskGroup checks;
  checks.spawn(check_workers(endpoint, store, node, health));
  checks.spawn(check_metadata(endpoint, store, node.role, health));
  checks.spawn(
      update_store_status(store, *node.object_store, store_identity_name, health.object_store));
  while (checks.get_task_count() > 0 && runtime.get_time() < deadline)
    co_await sleep_for(runtime, 2ms);
  co_return health;
}

}  // namespace pagestore
