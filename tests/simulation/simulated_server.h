#pragma once

#include <list>

#include "metadata/history_guard.h"
#include "metadata/node_registration.h"
#include "node/role_worker.h"
#include "simulation/simulator.h"

namespace pagestore::simulation {

struct ServerOptions {
  LogOptions log;
  StreamOptions stream;
  ShardWorkerOptions shard;
  ControllerOptions controller;
  std::string zone;  // Empty gives each server its own.
};

// One node with the production workers of its role, and a supervisor that retries a failed start.
class SimulatedServer {
 public:
  static constexpr const char* kDataDirectory = "/data";

  // Starts the process. options outlives the server.
  SimulatedServer(Simulator& simulator, const std::string& name, NodeRole role,
                  uint32_t worker_count, const ServerOptions& options);
  ~SimulatedServer();

  // Has no effect if the process is running or the server is destroyed.
  void start();
  // Runs RoleWorker::prepare_for_stop of each worker in turn. The process must outlive the task.
  Task<> prepare_for_stop(Duration timeout);
  void crash(CrashKind kind);
  void destroy();

  // Returns why the node has refused etcd since its last start. A process would have exited.
  [[nodiscard]] const std::optional<Error>& get_stop_cause() const { return stop_cause_; }
  [[nodiscard]] bool is_destroyed() const { return is_destroyed_; }
  [[nodiscard]] SimulatedNode& get_node() { return node_; }
  [[nodiscard]] const std::string& get_name() const { return registration_.name; }
  [[nodiscard]] NodeRole get_role() const { return registration_.role; }
  [[nodiscard]] const Address& get_address() const { return registration_.worker_addresses[0]; }

 private:
  struct Worker {
    std::unique_ptr<RpcEndpoint> endpoint;
    std::optional<HistoryGuard> history_guard;
    std::optional<WorkerContext> context;
    std::unique_ptr<SideLoop> stream_loop;
    std::unique_ptr<RoleWorker> role_worker;
  };

  struct Receiver;

  Task<> run_startup();
  void add_worker(const NodeIdentity& identity, uint32_t worker_index);

  SimulatedNode& node_;
  const ServerOptions& options_;
  NodeRegistration registration_;
  bool is_running_ = false;
  bool is_destroyed_ = false;
  std::optional<Error> stop_cause_;
  std::unique_ptr<Receiver> receiver_;  // Of a running shard server.
  std::list<Worker> workers_;
  TaskGroup startup_task_;
};

}  // namespace pagestore::simulation
