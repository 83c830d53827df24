#pragma once

#include <memory>
#include <stop_token>

#include "client/client.h"
#include "net/system_runtime.h"
#include "tools/bench/timeline.h"

namespace pagestore::bench {

// Runs make_task(Client&), which returns a Task of a Result, on a temporary event loop. Returns
// kUnavailable as soon as stop_token is set.
template <typename Function>
auto call_with_client(const ClusterAccess& cluster, const std::stop_token& stop_token,
                      Function make_task)
    -> decltype(make_task(std::declval<Client&>()).await_resume()) {
  ASSIGN_OR_RETURN(CredentialsPtr credentials,
                   Credentials::load_client(cluster.credential_sources));
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(std::move(credentials)));
  const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(*runtime);
  Client client(*runtime, *endpoint, {.seed_addresses = cluster.seed_addresses});
  using TaskResult = decltype(make_task(client).await_resume());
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
  group.spawn(Runner::store_result(*runtime, make_task(client), result));
  const std::stop_callback on_stop(
      stop_token, [&] { runtime->post_from_any_thread([&] { runtime->stop(); }); });
  while (!result && !stop_token.stop_requested()) runtime->run();
  if (!result) return make_error(ErrorCode::kUnavailable, "cancelled at the end of the run");
  return std::move(*result);
}

inline Result<DatabaseRoute> fetch_route(const ClusterAccess& cluster,
                                         const std::stop_token& stop_token,
                                         const std::string& name) {
  return call_with_client(cluster, stop_token, [&](Client& client) {
    return client.call_controller(GetRouteRequest{name});
  });
}

}  // namespace pagestore::bench
