// What the parts of the active controller share during one term.
#pragma once

#include "controller/catalog_writer.h"
#include "controller/placement/placer.h"
#include "protocol/controller_messages.h"
#include "protocol/log_messages.h"
#include "protocol/shard_messages.h"
#include "runtime/retry.h"

namespace pagestore {

using ShardKey = std::pair<DatabaseId, ShardId>;

struct TermContext {
  Runtime& runtime;
  RpcEndpoint& endpoint;
  MetadataStore& metadata_store;
  ObjectStore& object_store;
  const ControllerOptions& options;
  const Catalog& catalog;
  CatalogWriter& writer;
  const ServerMonitor& monitor;
  const Placer& placer;
  // See RepairQueue::request_repair. call_worker does this for a server that is down.
  std::function<void(DatabaseId)> request_repair;

  template <typename Request, typename Response = typename Request::Response>
  Future<Result<Response>> call_worker(const WorkerId& worker, const Request& request,
                                       Duration timeout) const {
    if constexpr (requires { request.database_id; }) {
      if (!monitor.is_up(worker.node_name)) request_repair(request.database_id);
    }
    const Address address = catalog.get_address(worker);
    if (!address.empty()) return endpoint.call(address, request, timeout);
    return make_ready_future<Result<Response>>(make_error(ErrorCode::kUnavailable,
                                                          "node={} has no worker_index={}",
                                                          worker.node_name, worker.worker_index));
  }

  // Sends an idempotent request to the appointed leader of request.database_id, and repeats it
  // after transient failures until deadline. Returns kNotFound once the database is deleted.
  template <typename Request>
  Task<Result<typename Request::Response>> call_log_leader(Request request,
                                                           TimePoint deadline) const {
    Retrier retrier(runtime, {2ms, 200ms, deadline});
    while (true) {
      CO_ASSIGN_OR_RETURN(const WorkerId leader, find_log_leader(request.database_id));
      auto response = co_await call_worker(leader, request, 1s);
      // A leader that has not received the route yet may answer kNotFound.
      if (!response && response.error().code == ErrorCode::kNotFound) {
        response.error().code = ErrorCode::kUnavailable;
      }
      if (response || !co_await retrier.wait_for_retry(response.error().code)) co_return response;
    }
  }

  Result<WorkerId> find_log_leader(DatabaseId database_id) const;
  // Fails if worker would probably not win an election. Precedes each move of a working leader.
  Task<Status> check_candidate(DatabaseId database_id, WorkerId worker) const;
  Task<Result<ShardMap>> change_map(DatabaseId database_id, MapChange change) const {
    return call_log_leader(ChangeMapRequest{database_id, std::move(change), writer.get_term()},
                           runtime.get_time() + 10s);
  }

  struct ShardReplica {
    ShardId shard_id = ShardId::kNone;
    WorkerId worker;
  };
  using ReplicaSelector = absl::AnyInvocable<std::vector<ShardReplica>(const DatabaseRecord&)>;

  // Returns when the selected replicas have caught up and are warm, or have caught up and
  // warm_up_timeout has passed. The selection is repeated for each poll, so it follows failovers.
  // Returns kTimeout after catch_up_timeout, and kConflict if the selection is empty.
  Task<Status> wait_until_replicas_ready(DatabaseId database_id, ReplicaSelector select) const;

  // Waits while the test hook of this name is active.
  Task<> hold_at_hook(std::string_view hook_name) const;
};

}  // namespace pagestore
