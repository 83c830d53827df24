#include "node/node_health.h"

#include "admin/controller_directory.h"
#include "node/node_probe.h"

namespace pagestore {
namespace {

constexpr Duration kCheckTimeout = 2s;

Task<> check_workers(RpcEndpoint& endpoint, const NodeRegistration& node, NodeHealth& health) {
  const Result<NodeProbe> probe =
      co_await probe_node(endpoint, node.role, node.name, node.worker_addresses, kCheckTimeout / 2);
  health.workers = probe ? Status() : Failure(probe.error());
  health.recovery = health.workers;
  if (probe && probe->recovering_log_count > 0) {
    health.recovery =
        make_error(ErrorCode::kUnavailable, "recovering_log_count={}", probe->recovering_log_count);
  }
}

Task<> check_metadata(RpcEndpoint& endpoint, MetadataStore& store, NodeRole role,
                      NodeHealth& health) {
  const auto marker = co_await store.get(kClusterKey);
  health.etcd = marker ? Status() : Failure(marker.error());
  if (role != NodeRole::kController) co_return;
  const auto active = co_await find_active_controller(store, endpoint);
  health.leadership = active ? Status() : Failure(active.error());
}

}  // namespace

Task<NodeHealth> check_node_health(Runtime& runtime, RpcEndpoint& endpoint, MetadataStore& store,
                                   const NodeRegistration& node) {
  const Status timeout =
      make_error(ErrorCode::kTimeout, "no answer within {} s", kCheckTimeout / 1s);
  NodeHealth health{timeout, timeout, timeout,
                    node.role == NodeRole::kController ? timeout : Status()};
  const TimePoint deadline = runtime.get_time() + kCheckTimeout;
  TaskGroup checks;
  checks.spawn(check_workers(endpoint, node, health));
  checks.spawn(check_metadata(endpoint, store, node.role, health));
  while (checks.get_task_count() > 0 && runtime.get_time() < deadline)
    co_await sleep_for(runtime, 2ms);
  co_return health;
}

}  // namespace pagestore
