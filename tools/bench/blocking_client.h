#pragma once

#include <memory>
#include <stop_token>

#include "client/client.h"
#include "net/system_runtime.h"
#include "tools/bench/timeline.h"

namespace pagestore::bench {

// Runs the event loop until task has finished. Returns kUnavailable as soon as stop_token is set.
template <typename TaskResult>
TaskResult run_task(SystemRuntime& runtime, const std::stop_token& stop_token,
                    Task<TaskResult> task) {
  struct Runner {
    static Task<> store_result(SystemRuntime& runtime, Task<TaskResult> task,
                               std::optional<TaskResult>& result) {
      co_await yield_to_io(runtime);
      result.emplace(co_await task);
      runtime.stop();
    }
  };
  std::optional<TaskResult> result;
  TaskGroup group;
  group.spawn(Runner::store_result(runtime, std::move(task), result));
  const std::stop_callback on_stop(stop_token,
                                   [&] { runtime.post_from_any_thread([&] { runtime.stop(); }); });
  while (!result && !stop_token.stop_requested()) runtime.run();
  if (!result) return make_error(ErrorCode::kUnavailable, "cancelled at the end of the run");
  return std::move(*result);
}

// Runs make_task(Client&), which returns a Task of a Result, on a temporary event loop.
template <typename Function>
auto call_with_client(const ClusterAccess& cluster, const std::stop_token& stop_token,
                      Function make_task)
    -> decltype(make_task(std::declval<Client&>()).await_resume()) {
  ASSIGN_OR_RETURN(CredentialsPtr credentials,
                   Credentials::load_client(cluster.credential_sources));
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(std::move(credentials)));
  const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(*runtime);
  Client client(*runtime, *endpoint, {.seed_addresses = cluster.seed_addresses});
  return run_task(*runtime, stop_token, make_task(client));
}

inline Result<DatabaseRoute> fetch_route(const ClusterAccess& cluster,
                                         const std::stop_token& stop_token,
                                         const std::string& name) {
  return call_with_client(cluster, stop_token, [&](Client& client) {
    return client.call_controller(GetRouteRequest{name});
  });
}

}  // namespace pagestore::bench
