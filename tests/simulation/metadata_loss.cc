#include "tests/simulation/metadata_loss.h"

namespace pagestore::simulation {
namespace {

constexpr Duration kSupervisionInterval = 200ms;

void restart_server(SimulatedServer& server) {
  server.crash(CrashKind::kProcessKill);
  server.start();
}

Task<Result<recovery::RecoveryReport>> validate_and_finish_recovery(
    SimulatedNode& host, recovery::RecoveryOptions options) {
  const auto validate = [&] {
    return recovery::validate_recovery(host.get_runtime(), host.get_metadata_store(),
                                       host.get_object_store(), options);
  };
  Status status = co_await validate();
  // The creation of a branch is unfinished. Any other branch would fail its check.
  while (!status && status.error().message.find("a branch whose creation") != std::string::npos) {
    constexpr std::string_view kKey = "database_id=";
    const std::string& message = status.error().message;
    options.abandoned_database_ids.push_back(
        std::stoull(message.substr(message.find(kKey) + kKey.size())));
    status = co_await validate();
  }
  if (!status) {
    // An unfinished creation has no backup. The new name would fail the check of any other
    // database.
    const std::string& message = status.error().message;
    constexpr std::string_view kOption = "--adopt ";
    for (size_t index = message.find(kOption); index != std::string::npos;
         index = message.find(kOption, index + 1)) {
      const uint64_t id = std::stoull(message.substr(index + kOption.size()));
      options.adopted_names[DatabaseId{id}] = fmt::format("recovered-{}", id);
    }
    if (options.adopted_names.empty()) co_return Failure(status.error());
    CO_RETURN_IF_ERROR(co_await validate());
  }
  co_return co_await recovery::finish_recovery(host.get_runtime(), host.get_metadata_store(),
                                               host.get_object_store(), options);
}

}  // namespace

void restore_metadata(Simulator& simulator, const MetadataStoreState& snapshot,
                      bool keeps_revision) {
  MetadataStoreState& state = simulator.get_metadata_store_state();
  // The replacement of etcd takes time, and ends the requests in progress.
  const bool was_unavailable = std::exchange(state.faults.is_unavailable, true);
  simulator.run_for(state.faults.max_effect_delay + state.faults.max_latency);
  state.faults.is_unavailable = was_unavailable;
  state.entries = snapshot.entries;
  if (!keeps_revision) state.revision = snapshot.revision;
}

void run_with_supervisor(Simulator& simulator, const std::vector<SimulatedServer*>& servers,
                         Duration duration) {
  for (const TimePoint end_time = simulator.get_time() + duration;
       simulator.get_time() < end_time;) {
    simulator.run_for(kSupervisionInterval);
    for (SimulatedServer* server : servers) {
      if (server->get_stop_cause()) restart_server(*server);
    }
  }
}

Result<recovery::RecoveryReport> recover_metadata(Simulator& simulator, SimulatedNode& host,
                                                  const std::vector<SimulatedServer*>& servers,
                                                  std::vector<uint64_t> abandoned_ids) {
  recovery::RecoveryOptions options{.abandoned_database_ids = std::move(abandoned_ids),
                                    .timeout = 60s};
  for (const SimulatedServer* server : servers) {
    if (server->is_destroyed() && server->get_role() == NodeRole::kLogServer) {
      options.lost_node_names.push_back(server->get_name());
    }
  }
  if (!simulator.get_metadata_store_state().entries.empty()) restore_metadata(simulator, {}, false);
  Runtime& runtime = host.get_runtime();
  RETURN_IF_ERROR(simulator.run_task(recovery::begin_recovery(runtime, host.get_metadata_store(),
                                                              host.get_object_store(), options)));
  TaskGroup tasks;
  Future<Result<recovery::RecoveryReport>> report =
      start_task(runtime, tasks, validate_and_finish_recovery(host, options));
  while (!report.is_ready()) run_with_supervisor(simulator, servers, kSupervisionInterval);
  // Each node notices the new generation within a few seconds.
  run_with_supervisor(simulator, servers, 4s);
  return simulator.run_task(std::move(report));
}

}  // namespace pagestore::simulation
