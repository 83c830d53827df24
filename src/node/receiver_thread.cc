#include "node/receiver_thread.h"

#include <future>
#include <thread>

#include "net/cluster_binding.h"
#include "net/system_runtime.h"
#include "shard/ingest/shared_stream_receiver.h"

namespace pagestore {

Result<SharedStreamReceiver*> start_receiver_thread(CredentialsPtr credentials,
                                                    std::string cluster_uuid) {
  std::promise<Result<SharedStreamReceiver*>> outcome;
  auto result = outcome.get_future();
  std::thread([credentials = std::move(credentials), cluster_uuid = std::move(cluster_uuid),
               outcome = std::move(outcome)]() mutable {
    pthread_setname_np(pthread_self(), "stream-receiver");
    const auto created = SystemRuntime::create(credentials);
    if (!created) return outcome.set_value(Failure(created.error()));
    SystemRuntime& runtime = **created;
    const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(runtime);
    serve_cluster(*endpoint, cluster_uuid, ErrorCode::kUnavailable);
    SharedStreamReceiver receiver(runtime, *endpoint,
                                  std::bind_front(&SystemRuntime::post_from_any_thread, &runtime));
    outcome.set_value(&receiver);
    while (true) runtime.run();
  }).detach();
  return result.get();
}

}  // namespace pagestore
