#include "node/worker_thread.h"

#include <algorithm>
#include <random>

#include "base/log.h"
#include "metadata/etcd_store.h"
#include "metadata/history_guard.h"
#include "metadata/node_registration.h"
#include "net/cluster_binding.h"
#include "net/system_side_loop.h"
#include "node/access_rules.h"
#include "node/time_exchange.h"
#include "shard/ingest/shared_stream_receiver.h"

namespace pagestore {
namespace {

constexpr Duration kHeartbeatInterval = 5s;
constexpr Duration kMaxHeartbeatAge = 30s;

[[noreturn]] void exit_with_error(const Error& error) {
  log_error("etcd_refused", {{"error", error.message}});
  std::_Exit(1);
}

}  // namespace

WorkerThread::WorkerThread(const NodeOptions& options, uint32_t worker_index,
                           Address listen_address)
    : options_(options), worker_index_(worker_index), thread_([this, listen_address] {
        if (const Status status = run(listen_address); !status) {
          bound_address_.set_value(Failure(status.error()));
        }
      }) {}

WorkerThread::~WorkerThread() {
  identity_.set_value(std::nullopt);
  thread_.join();
}

Status WorkerThread::check_liveness() const {
  const auto time = heartbeat_time_.load();
  const Duration age = std::chrono::steady_clock::now() - time;
  if (time.time_since_epoch() == 0s || age < kMaxHeartbeatAge) return {};
  return make_error(ErrorCode::kTimeout, "worker_index={} is stuck for {} s", worker_index_,
                    age / 1s);
}

Task<> WorkerThread::record_heartbeats(Runtime& runtime, SideLoop* stream_loop) {
  const auto record_heartbeat = [this] { heartbeat_time_ = std::chrono::steady_clock::now(); };
  for (;; co_await sleep_for(runtime, kHeartbeatInterval)) {
    if (stream_loop != nullptr) {
      stream_loop->post_to_side(record_heartbeat);
    } else {
      record_heartbeat();
    }
  }
}

void WorkerThread::start_stop_preparation(StopStep step, Duration timeout) {
  if (!is_serving_) return;
  is_preparing_stop_ = true;
  post_stop_preparation_(step, timeout);
}

Task<> WorkerThread::prepare_for_stop(Runtime& runtime, RoleWorker& worker, StopStep step,
                                      Duration timeout) {
  co_await (worker.*step)(runtime.get_time() + timeout);
  is_preparing_stop_ = false;
}

// Fails only before it has reported the bound address.
Status WorkerThread::run(const Address& listen_address) {
  pthread_setname_np(pthread_self(), fmt::format("worker-{}", worker_index_).c_str());
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(options_.credentials));
  runtime->enable_step_monitor();
  if (options_.role != NodeRole::kController) {
    runtime->set_high_load_poll_duration(std::chrono::microseconds(options_.busy_poll_us));
  }
  std::unique_ptr<SideLoop> stream_loop;
  if (options_.has_stream_threads) {
    ASSIGN_OR_RETURN(stream_loop,
                     create_side_loop(*runtime, fmt::format("stream-{}", worker_index_)));
  } else if (options_.role == NodeRole::kLogServer) {
    stream_loop = create_inline_side_loop(*runtime);
  }
  // A store uses one member until that fails, so each worker has its own order of the members.
  std::vector<std::string> etcd_endpoints = options_.etcd_endpoints;
  std::ranges::shuffle(etcd_endpoints, std::mt19937_64(runtime->get_random()));
  ASSIGN_OR_RETURN(const auto metadata_store, open_etcd_store(*runtime, std::move(etcd_endpoints)));
  ASSIGN_OR_RETURN(const auto object_store,
                   open_object_store(*runtime, options_.object_store_location));
  const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(*runtime, authorize_request);
  ASSIGN_OR_RETURN(Address bound_address, endpoint->listen(listen_address));
  bound_address_.set_value(std::move(bound_address));

  std::optional<NodeIdentity> identity = identity_.get_future().get();
  if (!identity) return {};
  // A server's address alone can pass to another cluster, while the client's cluster still runs.
  const bool is_controller = options_.role == NodeRole::kController;
  serve_cluster(*endpoint, identity->cluster_uuid,
                is_controller ? ErrorCode::kNotFound : ErrorCode::kUnavailable);
  const std::string directory = get_worker_directory(options_.data_directory, worker_index_);
  HistoryGuard history_guard(*runtime, *metadata_store, *object_store,
                             {options_.role, *identity, worker_index_, directory, exit_with_error});
  WorkerContext context{.runtime = *runtime,
                        .endpoint = *endpoint,
                        .metadata_store = history_guard,
                        .object_store = history_guard.get_object_store(),
                        .node = std::move(*identity),
                        .worker_index = worker_index_,
                        .data_directory = directory,
                        .history_guard = &history_guard};
  const auto worker = create_role_worker(
      options_.role, context, options_.role_options, stream_loop.get(),
      {receiver_, std::bind_front(&SystemRuntime::post_from_any_thread, runtime.get())});
  TaskGroup tasks;
  tasks.spawn(record_heartbeats(*runtime, stream_loop.get()));
  serve_time_exchange(context, tasks);
  if (is_controller && options_.credentials) tasks.spawn(distribute_cluster_time(context));
  if (is_controller) tasks.spawn(maintain_controller_registration(context));
  post_stop_preparation_ = [&](StopStep step, Duration timeout) {
    runtime->post_from_any_thread(
        [&, step, timeout] { tasks.spawn(prepare_for_stop(*runtime, *worker, step, timeout)); });
  };
  is_serving_ = true;
  while (true) runtime->run();
}

}  // namespace pagestore
