// A seeded, single-threaded simulation of nodes, their disks, the network, the object store and
// the metadata store. All faults are off by default.
//
//   Simulator simulator(seed);
//   SimulatedNode& node = simulator.add_node("log1");
//   auto worker = std::make_unique<Worker>(node.get_runtime(), node.get_object_store());
//   Status status = simulator.run_task(worker->append(...));
//   simulator.run_for(1s);
//   node.crash(CrashKind::kPowerLoss, [&] { worker.reset(); });
//
// Objects that use a node must be destroyed before the simulator.
#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/runtime.h"
#include "runtime/synchronization.h"
#include "simulation/simulated_services.h"

namespace pagestore {

class SideLoop;
class Simulator;

// One machine with one process. Its workers share the runtime, and use distinct addresses (any
// "HOST:PORT") and directories.
class SimulatedNode final : private Runtime, private Network {
 public:
  SimulatedNode(Simulator& simulator, std::string name);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  // These references stay valid across crashes.
  [[nodiscard]] Runtime& get_runtime() { return *this; }
  [[nodiscard]] ObjectStore& get_object_store() { return *object_store_; }
  [[nodiscard]] MetadataStore& get_metadata_store() { return *metadata_store_; }
  [[nodiscard]] SimulatedDisk& get_disk() override { return disk_; }
  // The side loops of a node share one queue of events. Destroy them with its workers.
  [[nodiscard]] std::unique_ptr<SideLoop> create_side_loop();
  [[nodiscard]] LoopCounts get_counts() { return events_.get_counts(); }
  [[nodiscard]] LoopCounts get_side_counts() { return side_events_.get_counts(); }

  // Drops the node's timers, posted callbacks, connections, listeners and pending disk operations,
  // and ends a pause. destroy_workers must destroy every object and task that runs on the node.
  // New workers can be created as soon as this returns. Must not be called from this node's code.
  void crash(CrashKind kind = CrashKind::kPowerLoss, Callback destroy_workers = {});
  // A paused node runs no callback. Its kernel still accepts connections and frames.
  void pause() {
    events_.set_paused(true);
    pause_side_loops();
  }
  void pause_side_loops() { side_events_.set_paused(true); }
  void resume() {
    events_.set_paused(false);
    side_events_.set_paused(false);
  }
  [[nodiscard]] bool is_paused() const { return events_.is_paused(); }
  // Makes the work on the node's event loop take time. Offloaded work stays free.
  void set_cost_model(CostModel cost_model) { events_.set_cost_model(std::move(cost_model)); }
  // See base/step_budget.h.
  void set_max_step_bytes(size_t byte_count) {
    events_.set_max_step_bytes(byte_count);
    side_events_.set_max_step_bytes(byte_count);
  }
  // Shifts the node's wall clock.
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }

 private:
  TimePoint get_time() override;
  uint64_t get_unix_time_ms() override;
  uint64_t get_random() override;
  Duration get_backlog_duration() override { return events_.get_backlog_duration(); }
  void post(Callback callback) override;
  TimerId start_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId id) override;
  void offload(Callback work, Callback completion) override;
  Network& get_network() override { return *this; }
  Result<std::unique_ptr<Listener>> listen(const Address& address,
                                           AcceptHandler on_accept) override;
  std::shared_ptr<Connection> connect(const Address& address) override;

  std::string name_;
  NetworkFabric& fabric_;
  EventQueue events_;
  EventQueue side_events_;
  SimulatedDisk disk_;
  std::unique_ptr<ObjectStore> object_store_;
  absl::AnyInvocable<void()> reopen_object_store_;  // The S3 store has state, which a crash ends.
  std::unique_ptr<MetadataStore> metadata_store_;
  Duration clock_offset_{};
};

class Simulator {
 public:
  static constexpr Duration kDefaultTimeout = 10min;

  explicit Simulator(uint64_t seed = 1)
      : loop_(seed), fabric_(loop_), service_events_(loop_, "services") {}
  ~Simulator();

  // name is unique, and identifies the node in the faults of get_network().
  SimulatedNode& add_node(std::string name);

  void run_for(Duration duration);
  // Evaluates condition after each event. Returns false if timeout passes first.
  bool run_until(absl::FunctionRef<bool()> condition, Duration timeout = kDefaultTimeout);

  // Runs until the Task or Future has a result. Aborts if timeout passes first in virtual time.
  template <typename T>
  T run_task(Task<T> task, Duration timeout = kDefaultTimeout) {
    std::optional<std::conditional_t<std::is_void_v<T>, bool, T>> result;
    TaskGroup group;
    group.spawn(store_result(std::move(task), result));
    CHECK(run_until([&] { return result.has_value(); }, timeout),
          "the task did not finish: timeout_ms={}", timeout / 1ms);
    if constexpr (!std::is_void_v<T>) return std::move(*result);
  }
  template <typename T>
  T run_task(Future<T> future, Duration timeout = kDefaultTimeout) {
    return run_task(await_future(std::move(future)), timeout);
  }

  [[nodiscard]] TimePoint get_time() const { return loop_.get_time(); }
  [[nodiscard]] RandomSource& get_random_source() { return loop_.get_random_source(); }
  [[nodiscard]] NetworkFabric& get_network() { return fabric_; }
  // The contents and faults of the two services.
  [[nodiscard]] ObjectStoreState& get_object_store_state() { return object_store_state_; }
  [[nodiscard]] MetadataStoreState& get_metadata_store_state() { return metadata_store_state_; }

  // Returns a hash of the times and order of all events, frames and writes so far.
  [[nodiscard]] uint64_t get_trace_hash() const { return loop_.get_trace_hash(); }
  [[nodiscard]] std::string_view get_running_node_name() const {
    return loop_.get_running_queue_name();
  }
  [[nodiscard]] uint64_t get_event_count() const { return loop_.get_event_count(); }

 private:
  friend class SimulatedNode;

  template <typename T, typename Slot>
  static Task<> store_result(Task<T> task, Slot& result) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      result.emplace(true);
    } else {
      result.emplace(co_await task);
    }
  }
  template <typename T>
  static Task<T> await_future(Future<T> future) {
    co_return co_await future;
  }

  EventLoop loop_;
  NetworkFabric fabric_;
  ObjectStoreState object_store_state_;
  MetadataStoreState metadata_store_state_;
  EventQueue service_events_;
  std::vector<std::unique_ptr<SimulatedNode>> nodes_;
};

}  // namespace pagestore
