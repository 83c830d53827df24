#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "node/node_host.h"

namespace pagestore {

class SharedStreamReceiver;

// One worker of a node process, with its own event loop and clients of etcd and the object store.
// It listens first, because the registration needs its address, and serves after the registration.
class WorkerThread {
 public:
  using StopStep = Task<> (RoleWorker::*)(TimePoint deadline);

  // options must outlive the worker.
  WorkerThread(const NodeOptions& options, uint32_t worker_index, Address listen_address);
  // Only before start_serving; afterwards the thread runs until the process exits.
  ~WorkerThread();

  // Returns the bound address. Call once.
  Result<Address> wait_until_listening() { return bound_address_.get_future().get(); }
  // receiver is null unless the node is a shard server.
  void start_serving(NodeIdentity identity, SharedStreamReceiver* receiver) {
    receiver_ = receiver;
    identity_.set_value(std::move(identity));
  }
  // Thread-safe. Fails if the event loops have started, and one has not run a callback for 30 s.
  Status check_liveness() const;
  // Thread-safe. Runs step, if the worker is serving.
  void start_stop_preparation(StopStep step, Duration timeout);
  [[nodiscard]] bool is_preparing_stop() const { return is_preparing_stop_; }

 private:
  Status run(const Address& listen_address);
  Task<> prepare_for_stop(Runtime& runtime, RoleWorker& worker, StopStep step, Duration timeout);
  Task<> record_heartbeats(Runtime& runtime, SideLoop* stream_loop);

  const NodeOptions& options_;
  uint32_t worker_index_;
  std::promise<Result<Address>> bound_address_;
  SharedStreamReceiver* receiver_ = nullptr;  // Set before identity_.
  std::promise<std::optional<NodeIdentity>> identity_;
  std::atomic<std::chrono::steady_clock::time_point> heartbeat_time_{};  // Zero before the first.
  std::function<void(StopStep, Duration)> post_stop_preparation_;        // Set before is_serving_.
  std::atomic<bool> is_serving_ = false;
  std::atomic<bool> is_preparing_stop_ = false;
  std::thread thread_;
};

}  // namespace pagestore
