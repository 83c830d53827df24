#include "tools/bench/timeline.h"

#include <csignal>

#include "sharding/logical_shard.h"
#include "tools/bench/blocking_client.h"
#include "tools/bench/socket.h"

namespace pagestore::bench {
namespace {

// Returns the leader of the log, or the primary of the event's shard.
Result<std::string> get_serving_node_name(const DatabaseRoute& route, const TimelineEvent& event) {
  if (event.role == "log-server") return route.log.leader_name;
  const ShardInfo shard = route.map.get_logical_map().get_shard(event.shard_id);
  const std::vector<const ShardInfo*> partitions = list_last_partitions(route.map, shard);
  const bool is_known = shard.id == event.shard_id && !partitions.empty();
  const ShardPlacement* placement =
      is_known ? route.find_placement(partitions.front()->id) : nullptr;
  if (placement == nullptr || placement->replicas.empty()) {
    return make_error(ErrorCode::kNotFound, "database {} has no placed shard {}", route.name,
                      event.shard_id);
  }
  return placement->replicas.front().node_name;
}

// Returns when LocalCluster sees that the killed node has exited.
Status wait_for_exit(const LocalCluster& cluster, const LocalNodeStatus& node) {
  const TimePoint deadline = get_current_time() + 30s;
  for (; get_current_time() < deadline; std::this_thread::sleep_for(5ms)) {
    ASSIGN_OR_RETURN(const LocalClusterStatus status, cluster.get_status());
    if (std::ranges::count(status.nodes, node.pid, &LocalNodeStatus::pid) == 0) return {};
  }
  return make_error(ErrorCode::kTimeout, "node {} has not exited 30 s after the signal", node.name);
}

// Lets the process run for 20 ms in each 120 ms, like one on a saturated host.
Status throttle_process(const std::stop_token& stop_token, pid_t process_id, Duration duration) {
  const TimePoint end_time = get_current_time() + duration;
  while (get_current_time() < end_time && !stop_token.stop_requested()) {
    if (kill(process_id, SIGSTOP) != 0) return make_system_error("kill");
    std::this_thread::sleep_for(100ms);
    if (kill(process_id, SIGCONT) != 0) return make_system_error("kill");
    std::this_thread::sleep_for(20ms);
  }
  return {};
}

}  // namespace

Status check_timeline(const Workload& workload, const ClusterAccess& cluster) {
  for (const TimelineEvent& event : workload.timeline) {
    if (event.action == Action::kSplit) continue;
    if (event.action == Action::kCut && cluster.log_relay == nullptr) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the cut at {} s needs a temporary cluster, not --cluster or --controller",
                        event.at_seconds);
    }
    if (!cluster.local_cluster) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the fault at {} s needs a local cluster, not --controller",
                        event.at_seconds);
    }
    ASSIGN_OR_RETURN(const LocalClusterStatus status, cluster.local_cluster->get_status());
    if (event.role.empty() &&
        std::ranges::count(status.nodes, event.node_name, &LocalNodeStatus::name) == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the fault at {} s names node '{}', which the cluster does not have",
                        event.at_seconds, event.node_name);
    }
  }
  return {};
}

TimelineRunner::TimelineRunner(const Workload& workload, const ClusterAccess& cluster,
                               const MeasurementWindow& window, SharedState& shared_state)
    : workload_(workload),
      cluster_(cluster),
      window_(window),
      shared_state_(shared_state),
      outcomes_(workload.timeline.size()) {
  for (size_t index = 0; index < outcomes_.size(); ++index) {
    threads_.emplace_back([this, index](const std::stop_token& token) { run_event(token, index); });
  }
}

bool TimelineRunner::is_finished() const {
  return std::ranges::all_of(std::span(shared_state_.event_finish_times).first(outcomes_.size()),
                             [](const auto& time) { return time != 0; });
}

std::vector<EventOutcome> TimelineRunner::take_outcomes() {
  threads_.clear();
  return std::move(outcomes_);
}

void TimelineRunner::run_event(const std::stop_token& stop_token, size_t event_index) {
  const TimelineEvent& event = workload_.timeline[event_index];
  const TimePoint start_time = window_.get_time_at(event.at_seconds);
  sleep_until(stop_token, start_time);
  if (stop_token.stop_requested()) return;
  EventOutcome& outcome = outcomes_[event_index];
  outcome.status = event.action == Action::kSplit ? split_shard(stop_token, event, outcome)
                                                  : inject_fault(stop_token, event, outcome);
  const TimePoint finish_time = get_current_time();
  outcome.elapsed_seconds = to_seconds(finish_time - start_time);
  shared_state_.event_finish_times[event_index] = finish_time.time_since_epoch().count();
  std::string details = outcome.node_name;
  if (outcome.split) {
    details = fmt::format("shard {}, cutover LSN {}", event.shard_id, outcome.split->cutover_lsn);
  }
  fmt::print(stderr, "{} at {:g} s {} after {:.2f} s: {}\n",
             kActionNames[static_cast<size_t>(event.action)], event.at_seconds,
             outcome.status ? "finished" : "failed", outcome.elapsed_seconds,
             outcome.status ? details : to_string(outcome.status.error()));
}

Status TimelineRunner::split_shard(const std::stop_token& stop_token, const TimelineEvent& event,
                                   EventOutcome& outcome) const {
  const SplitShardRequest request{.name = event.database_name + cluster_.name_suffix,
                                  .shard_id = event.shard_id};
  ASSIGN_OR_RETURN(outcome.split, call_with_client(cluster_, stop_token, [&](Client& client) {
                     return client.split_shard(request);
                   }));
  return {};
}

Status TimelineRunner::inject_fault(const std::stop_token& stop_token, const TimelineEvent& event,
                                    EventOutcome& outcome) const {
  ASSIGN_OR_RETURN(const LocalNodeStatus node, find_node(stop_token, event));
  outcome.node_name = node.name;
  if (event.action == Action::kCut) return cut_links(stop_token, event, node.pid);
  if (event.action == Action::kThrottle) {
    return throttle_process(stop_token, node.pid, to_duration(event.duration_seconds.value_or(0)));
  }
  const bool is_pause = event.action == Action::kPause;
  const int stop_signal = event.action == Action::kGracefulRestart ? SIGTERM : SIGKILL;
  if (kill(node.pid, is_pause ? SIGSTOP : stop_signal) != 0) return make_system_error("kill");
  if (event.action == Action::kKill && !event.duration_seconds) return {};
  sleep_until(stop_token, get_current_time() + to_duration(event.duration_seconds.value_or(0)));
  if (is_pause) return kill(node.pid, SIGCONT) == 0 ? Status() : make_system_error("kill");
  RETURN_IF_ERROR(wait_for_exit(*cluster_.local_cluster, node));
  return cluster_.local_cluster->start_node(node.name);
}

Status TimelineRunner::cut_links(const std::stop_token& stop_token, const TimelineEvent& event,
                                 pid_t process_id) const {
  ASSIGN_OR_RETURN(const DatabaseRoute route,
                   fetch_route(cluster_, stop_token, event.database_name + cluster_.name_suffix));
  std::vector<LogRelay::Cut> cuts;
  for (const LogMember& member : route.log.members) {
    if (!event.cuts_all_log_servers && !route.log.is_leader(member.location)) continue;
    cuts.push_back(cluster_.log_relay->cut_link(process_id, member.location.node_name));
  }
  sleep_until(stop_token, get_current_time() + to_duration(event.duration_seconds.value_or(0)));
  return {};
}

Result<LocalNodeStatus> TimelineRunner::find_node(const std::stop_token& stop_token,
                                                  const TimelineEvent& event) const {
  std::string name = event.node_name;
  if (event.role == "log-server" || event.role == "shard-server") {
    ASSIGN_OR_RETURN(const DatabaseRoute route,
                     fetch_route(cluster_, stop_token, event.database_name + cluster_.name_suffix));
    ASSIGN_OR_RETURN(name, get_serving_node_name(route, event));
  }
  ASSIGN_OR_RETURN(const LocalClusterStatus status, cluster_.local_cluster->get_status());
  for (const LocalNodeStatus& node : status.nodes) {
    if (node.pid > 0 && (name.empty() ? node.role == event.role : node.name == name)) return node;
  }
  return make_error(ErrorCode::kNotFound, "{} is not running", name.empty() ? event.role : name);
}

}  // namespace pagestore::bench
