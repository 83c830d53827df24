#pragma once

#include <functional>
#include <map>

#include "tests/simulation/simulated_server.h"

namespace pagestore::simulation {

// Injects random, overlapping faults for one round. Only one log server loses or corrupts durable
// data in a round, so the cluster must recover before the next one.
class FaultInjector {
 public:
  // get_acknowledged_count returns the number of appends that clients have seen acknowledged.
  // If corrupted_log_server is not null, it is the one that may lose or corrupt data.
  FaultInjector(Simulator& simulator, std::vector<SimulatedServer*> servers,
                std::vector<std::string> client_hosts,
                std::function<size_t()> get_acknowledged_count,
                SimulatedServer* corrupted_log_server);

  // Runs the simulator for duration, with a random subset of the kinds of fault. If may_destroy is
  // true, one server of each role may be destroyed, and no other round can follow.
  void run_with_faults(Duration duration, bool may_destroy);
  // Ends every fault, and starts every server that is not destroyed.
  void heal();
  // A log server finds a flipped bit only when it reads it, so its disk counts as damaged until it
  // has restarted. Returns nullptr if no log server had a bit flipped.
  [[nodiscard]] SimulatedServer* find_corrupted_log_server() const {
    return has_corrupted_log_server_ ? unreliable_log_server_ : nullptr;
  }
  [[nodiscard]] size_t get_fault_count() const { return fault_count_; }

 private:
  using Fault = void (FaultInjector::*)();

  void run_until_next_fault(Duration mean_interval);
  // Runs the simulator and the scheduled actions until condition holds, or for timeout.
  void run_until(absl::FunctionRef<bool()> condition, Duration timeout);
  void schedule(Duration delay, Callback action);
  Duration draw_fault_duration();

  SimulatedServer& choose_server();
  SimulatedServer& choose_server(NodeRole role);
  std::vector<SimulatedServer*> get_servers(NodeRole role);
  // Returns null if no log has a leader.
  SimulatedServer* find_log_leader();
  std::string choose_host();
  [[nodiscard]] uint64_t get_routing_revision() const;

  void crash_and_restart(SimulatedServer& server, Duration downtime);
  void isolate_for(const std::string& host, Duration duration);
  void damage_disk(SimulatedServer& server);
  void flip_bits(SimulatedServer& server);
  void degrade_service(ServiceFaults& faults);

  void crash_server();
  void crash_group();
  void destroy_server();
  void interrupt_elections();
  void pause_server();
  void isolate_host();
  void block_link();
  void split_network();
  void reset_connections();
  void degrade_network();
  void slow_down_disk();
  void fail_disk();
  void fail_disk_of_node(SimulatedNode& node);
  void lose_disk();
  void lose_disk_of_only_follower();
  void corrupt_disk();
  void degrade_object_store();
  void degrade_metadata_store();

  Simulator& simulator_;
  RandomSource& random_;
  std::vector<SimulatedServer*> servers_;
  std::vector<std::string> hosts_;
  std::function<size_t()> get_acknowledged_count_;
  SimulatedServer* unreliable_log_server_;
  std::map<std::string, std::vector<DiskSnapshot>> snapshots_;  // By server name.
  // What each fault returns to.
  const NetworkFaults healthy_network_;
  const DiskFaults healthy_disk_;
  const ServiceFaults healthy_object_store_;
  const ServiceFaults healthy_metadata_store_;
  std::multimap<TimePoint, Callback> scheduled_actions_;
  size_t fault_count_ = 0;
  bool has_corrupted_log_server_;
};

}  // namespace pagestore::simulation
