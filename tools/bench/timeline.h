#pragma once

#include <thread>

#include "protocol/controller_messages.h"
#include "security/credentials.h"
#include "tools/bench/log_relay.h"
#include "tools/bench/recorder.h"

namespace pagestore::bench {

struct ClusterAccess {
  std::vector<Address> seed_addresses;
  ClientCredentialSources credential_sources;
  std::optional<LocalCluster> local_cluster;
  std::string name_suffix;        // Follows each database name of the workload.
  LogRelay* log_relay = nullptr;  // Of a temporary cluster whose timeline has a cut.
};

struct EventOutcome {
  Status status;
  double elapsed_seconds = 0;
  std::string node_name;                             // Of a fault.
  std::optional<SplitShardRequest::Response> split;  // Of a completed split.
};

// Returns kInvalidArgument if the timeline has a fault that cannot be injected into cluster.
Status check_timeline(const Workload& workload, const ClusterAccess& cluster);

// Runs each event of the timeline at its time, on its own thread. Destruction cancels the
// remaining events, resumes paused nodes and starts the nodes that are killed for a duration.
class TimelineRunner {
 public:
  // The arguments must outlive the runner.
  TimelineRunner(const Workload& workload, const ClusterAccess& cluster,
                 const MeasurementWindow& window, SharedState& shared_state);

  [[nodiscard]] bool is_finished() const;
  // Cancels the remaining events.
  std::vector<EventOutcome> take_outcomes();

 private:
  void run_event(const std::stop_token& stop_token, size_t event_index);
  Status split_shard(const std::stop_token& stop_token, const TimelineEvent& event,
                     EventOutcome& outcome) const;
  Status inject_fault(const std::stop_token& stop_token, const TimelineEvent& event,
                      EventOutcome& outcome) const;
  Status cut_links(const std::stop_token& stop_token, const TimelineEvent& event,
                   pid_t process_id) const;
  Result<LocalNodeStatus> find_node(const std::stop_token& stop_token,
                                    const TimelineEvent& event) const;

  const Workload& workload_;
  const ClusterAccess& cluster_;
  const MeasurementWindow& window_;
  SharedState& shared_state_;
  std::vector<EventOutcome> outcomes_;
  std::vector<std::jthread> threads_;
};

}  // namespace pagestore::bench
