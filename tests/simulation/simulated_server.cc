#include "tests/simulation/simulated_server.h"

#include <spdlog/spdlog.h>

#include "shard/ingest/shared_stream_receiver.h"

namespace pagestore::simulation {

namespace {

constexpr Duration kRestartDelay = 500ms;

}  // namespace

// It shares the event loop of the workers.
struct SimulatedServer::Receiver {
  explicit Receiver(Runtime& runtime) : runtime(runtime) {}

  Runtime& runtime;
  const std::shared_ptr<bool> lifetime = std::make_shared<bool>();
  const CallbackPoster post = [&runtime = runtime,
                               reference = std::weak_ptr(lifetime)](Callback callback) {
    runtime.post([reference, callback = std::move(callback)]() mutable {
      if (!reference.expired()) callback();
    });
  };
  const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(runtime);
  SharedStreamReceiver receiver{runtime, *endpoint, post};
};

SimulatedServer::~SimulatedServer() { crash(CrashKind::kProcessKill); }

SimulatedServer::SimulatedServer(Simulator& simulator, const std::string& name, NodeRole role,
                                 uint32_t worker_count, const ServerOptions& options)
    : node_(simulator.add_node(name)),
      options_(options),
      registration_{
          .name = name,
          .role = role,
          .zone = options.zone.empty() ? name : options.zone,
          .data_directory = kDataDirectory,
      } {
  for (uint32_t index = 0; index < worker_count; ++index) {
    registration_.worker_addresses.push_back(fmt::format("{}:{}", name, index + 1));
  }
  start();
}

void SimulatedServer::start() {
  registration_.object_store = &node_.get_object_store();  // A crash can replace it.
  if (!is_destroyed_ && !std::exchange(is_running_, true)) startup_task_.spawn(run_startup());
}

void SimulatedServer::destroy() {
  is_destroyed_ = true;
  crash(CrashKind::kPowerLoss);
}

Task<> SimulatedServer::prepare_for_stop(Duration timeout) {
  const TimePoint deadline = node_.get_runtime().get_time() + timeout;
  for (Worker& worker : workers_) co_await worker.role_worker->prepare_for_stop(deadline);
}

void SimulatedServer::crash(CrashKind kind) {
  is_running_ = false;
  stop_cause_.reset();
  node_.crash(kind, [this] {
    startup_task_.cancel_all();
    workers_.clear();
    receiver_ = nullptr;
  });
}

Task<> SimulatedServer::run_startup() {
  while (true) {
    const Result<NodeIdentity> identity =
        co_await register_node(node_.get_runtime(), node_.get_metadata_store(), registration_);
    if (identity) {
      if (registration_.role == NodeRole::kShardServer) {
        receiver_ = std::make_unique<Receiver>(node_.get_runtime());
      }
      for (uint32_t index = 0; index < identity->worker_count; ++index)
        add_worker(*identity, index);
      co_return;
    }
    spdlog::warn("start failed: {}", identity.error());
    co_await sleep_for(node_.get_runtime(), kRestartDelay);
  }
}

void SimulatedServer::add_worker(const NodeIdentity& identity, uint32_t worker_index) {
  Runtime& runtime = node_.get_runtime();
  Worker& worker = workers_.emplace_back();
  worker.endpoint = RpcEndpoint::create(runtime);
  CHECK(worker.endpoint->listen(registration_.worker_addresses[worker_index]));
  const std::string directory = get_worker_directory(kDataDirectory, worker_index);
  HistoryGuard& guard = worker.history_guard.emplace(
      runtime, node_.get_metadata_store(), node_.get_object_store(),
      HistoryGuard::Options{registration_.role, identity, worker_index, directory,
                            [this](const Error& error) { stop_cause_ = error; }});
  WorkerContext& context =
      worker.context.emplace(runtime, *worker.endpoint, guard, guard.get_object_store(), identity,
                             worker_index, directory, &guard);
  if (registration_.role == NodeRole::kLogServer) worker.stream_loop = node_.create_side_loop();
  worker.role_worker = create_role_worker(
      registration_.role, context,
      {options_.controller, options_.log, options_.stream, options_.shard},
      worker.stream_loop.get(),
      receiver_ ? SharedStreamLink{&receiver_->receiver, receiver_->post} : SharedStreamLink{});
}

}  // namespace pagestore::simulation
