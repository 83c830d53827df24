#pragma once

#include "client/client.h"
#include "protocol/admin_messages.h"
#include "simulation/simulator.h"

namespace pagestore::simulation {

// The requests of an operator, beside the checked workloads.
class Administrator {
 public:
  Administrator(Simulator& simulator, Runtime& runtime, std::vector<Address> controller_addresses);

  // Drains servers, and creates, fills and deletes other databases, until stop_actions.
  void start_actions(std::vector<std::string> server_names);
  // Also cancels the drains.
  void stop_actions();
  // Declares the server lost after delay, unless stop_actions comes first.
  void mark_lost_later(std::string server_name, Duration delay);
  // Deletes every database, and waits until none of their objects and etcd keys remains.
  Task<Status> delete_all_databases(TimePoint deadline);

 private:
  Task<> run_drains(std::vector<std::string> server_names);
  Task<> run_temporary_databases();
  Task<Status> use_temporary_database();
  Task<> change_server(ChangeServerRequest request, Duration delay);
  // Returns an empty string if nothing remains.
  [[nodiscard]] std::string find_remaining_name(DatabaseId database_id) const;

  Simulator& simulator_;
  Runtime& runtime_;
  RandomSource& random_;
  std::unique_ptr<RpcEndpoint> endpoint_;
  Client client_;
  std::string drained_server_name_;
  uint64_t temporary_database_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace pagestore::simulation
