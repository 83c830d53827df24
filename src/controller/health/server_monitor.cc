#include "controller/health/server_monitor.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/log.h"
#include "protocol/link_messages.h"

namespace pagestore {
namespace {

constexpr Duration kMaxPingRoundTrip = 900ms;
constexpr Duration kPingTimeout = 2s;
constexpr Duration kMaxWorkerPingPeriod = 800ms;
constexpr Duration kIsolationTimeout = 3s;
// Multiplies the suspicion timeout while most servers are late at once, which indicates an
// overloaded machine or network rather than failures.
constexpr int kCommonDelayFactor = 5;
// A server's own timeout is this multiple of its longest round trip in the last one or two windows,
// up to kCommonDelayFactor times the suspicion timeout. So a server that is only busy keeps its
// logs, and an append that stalls each leader in turn, such as a 100 MB record, commits.
constexpr int kRoundTripFactor = 3;
constexpr Duration kRoundTripWindow = 10s;
constexpr Duration kMaxStopDuration = 10s;
constexpr int kRestartDelayFactor = 2;
// A dense server loads its routes for seconds. A failover would compete with it for the controller
// and etcd, and would move its active shards to the servers that a rolling restart stops next.
constexpr int kPlannedRestartDelayFactor = 5;
// Above the jitter of a network, and above the queue that a copy of layers maintains.
constexpr Duration kMinPingQueueingDelay = 5ms;
// If most of a zone with this many servers is down, they are unlikely to be restarting or only
// slow, so their failover delay is halved.
constexpr size_t kMinZoneServerCount = 4;
constexpr int64_t kServersPerSlowdownStep = 250;
constexpr int64_t kMaxSlowdown = 4;

constexpr Duration kMinLongLag = 500ms;
constexpr Duration kMaxShortLag = kMinLongLag / 2;
constexpr Duration kMinLagDuration = 500ms;
// Covers the age of a lagging worker's report, so that a stall of all disks favors none of them.
constexpr Duration kMinPromptSyncDuration = kMinLongLag + kMinLagDuration + kMaxWorkerPingPeriod;

constexpr Duration kPaddedProbeTimeout = 1s;
constexpr Duration kMinPaddedProbeInterval = 1s;
constexpr Duration kPaddedProbeSpacing = 20ms;  // Between any two servers, in a large fleet.
constexpr int kMinLostProbeCount = 3;

}  // namespace

std::string to_string(ServerHealth health) {
  constexpr std::array kNames{"up", "unknown", "suspected", "failed", "lost"};
  return kNames.at(static_cast<size_t>(health));
}

Duration ServerMonitor::ServerState::get_time_since_reply() const {
  return std::ranges::min(workers, {}, &WorkerState::silence).silence;
}

int ServerMonitor::ServerState::get_failover_delay_factor() const {
  if (!is_restarting) return 1;
  const bool has_exited =
      std::ranges::count(workers, PingOutcome::kRefused, &WorkerState::outcome) != 0;
  return is_restart_planned && !has_exited ? kPlannedRestartDelayFactor : kRestartDelayFactor;
}

ServerMonitor::ServerMonitor(Runtime& runtime, RpcEndpoint& endpoint,
                             const ControllerOptions& options, MonitorObserver& observer)
    : runtime_(runtime), endpoint_(endpoint), options_(options), observer_(observer) {
  tasks_.spawn(run_ticks());
}

void ServerMonitor::watch_server(const NodeRecord& node) {
  const auto [entry, is_new] = servers_.try_emplace(node.name);
  ServerState& server = entry->second;
  server.pings.cancel_all();
  server.node = node;
  server.is_restarting = !is_new;
  server.is_restart_planned = runtime_.get_time() < server.stop_deadline;
  server.stop_deadline = TimePoint::min();
  server.peak_round_trips = {};
  server.workers.assign(node.worker_addresses.size(), {});
  if (server.health == ServerHealth::kUp) {
    server.health = ServerHealth::kUnknown;
    server.time_in_state = {};
  }
  for (uint32_t index = 0; index < server.workers.size(); ++index) {
    if (node.role == NodeRole::kLogServer) {
      log_workers_by_address_[node.worker_addresses[index]] = {node.name, index};
    }
    server.pings.spawn(run_pings(server, index));
  }
  if (node.role == NodeRole::kShardServer) server.pings.spawn(probe_large_packets(server));
}

void ServerMonitor::expect_stop(const std::string& node_name) {
  ServerState& server = servers_.at(node_name);
  server.stop_deadline = runtime_.get_time() + kMaxStopDuration;
  update_health(server);
}

int64_t ServerMonitor::get_slowdown(const ServerState& server) const {
  if (server.node.role != NodeRole::kShardServer) return 1;
  return std::clamp<int64_t>(std::ssize(servers_) / kServersPerSlowdownStep, 1, kMaxSlowdown);
}

Task<> ServerMonitor::run_pings(ServerState& server, uint32_t worker_index) {
  const auto worker_count = static_cast<int64_t>(server.workers.size());
  const auto get_period = [&] {
    return std::min(options_.ping_interval * worker_count * get_slowdown(server),
                    kMaxWorkerPingPeriod);
  };
  Backoff backoff(runtime_, 10ms, get_period());
  PendingPings pending{.finished = Signal(runtime_)};
  TaskGroup pings;
  while (true) {
    const Duration period = get_period();
    const Duration phase = period * worker_index / worker_count;
    const TimePoint now = runtime_.get_time();
    const TimePoint next_time = now + period - (now.time_since_epoch() + phase) % period;
    pings.spawn(run_ping(server, worker_index, pending));
    // The pings of a server that is up overlap, so that a long round trip is not silence.
    while (pending.count > 0) {
      if (server.health != ServerHealth::kUp) {
        co_await pending.finished.wait();
      } else if (!co_await pending.finished.wait_until(next_time)) {
        break;
      }
    }
    if (server.workers[worker_index].outcome != PingOutcome::kHealthy) {
      co_await backoff.sleep();
      // Connecting to a lost zone is otherwise a third of the work. A restart resumes the pings.
      if (server.health >= ServerHealth::kFailed && get_slowdown(server) > 1) {
        co_await sleep_for(runtime_, get_period() * get_slowdown(server));
      }
      continue;
    }
    backoff.reset();
    co_await sleep_for(runtime_, std::max(next_time - runtime_.get_time(), Duration()));
  }
}

Task<> ServerMonitor::run_ping(ServerState& server, uint32_t worker_index, PendingPings& pending) {
  ++pending.count;
  co_await ping_worker(server, worker_index);
  --pending.count;
  pending.finished.notify_all();
  update_health(server);
}

Task<> ServerMonitor::ping_worker(ServerState& server, uint32_t worker_index) {
  const Address& address = server.node.worker_addresses[worker_index];
  RpcChannelPtr channel = endpoint_.get_channel(address);
  const TimePoint start_time = runtime_.get_time();
  const bool was_up = server.health == ServerHealth::kUp;
  const PingRequest request{.known_sample_number = server.workers[worker_index].sample_number};
  auto response = co_await channel->call(request, kPingTimeout);
  // A reset, or the timeout of another call, also closes the channel. Only the failure of a new
  // connection shows that the process is gone.
  if (!response && response.error().code == ErrorCode::kUnavailable && channel->is_closed()) {
    channel = endpoint_.get_channel(address);
    response = co_await channel->call(request, kPingTimeout);
  }
  WorkerState& worker = server.workers[worker_index];
  if (!response && response.error().code == ErrorCode::kTimeout) {
    // After a pause of this process the timer can fire although the reply has arrived.
    if (worker.silence * get_slowdown(server) >= kPingTimeout * 3 / 4)
      worker.outcome = PingOutcome::kTimeout;
    co_return;
  }
  // The silence excludes a pause of this process. A longer round trip is an outage, not load.
  if (const Duration round_trip = std::min(runtime_.get_time() - start_time, worker.silence);
      response && was_up && round_trip <= options_.suspicion_timeout * kCommonDelayFactor) {
    server.peak_round_trips.back() = std::max(server.peak_round_trips.back(), round_trip);
  }
  // Overlapping pings would otherwise hide a delay that has grown gradually.
  if (server.health != ServerHealth::kUp || runtime_.get_time() - start_time < kMaxPingRoundTrip) {
    worker.silence = {};
  }
  if (!response) {
    worker.outcome = channel->is_closed() ? PingOutcome::kRefused : PingOutcome::kStarting;
  } else if (response->node_name != server.node.name ||
             response->incarnation != server.node.incarnation) {
    worker.outcome = PingOutcome::kRefused;
  } else {
    worker.round_trip_time = runtime_.get_time() - start_time;
    const Duration queueing_delay =
        server.ping_baseline.measure_queueing_delay(worker.round_trip_time, runtime_.get_time());
    (server.delayed_pings <<= 1)[0] =
        queueing_delay - runtime_.get_backlog_duration() >= kMinPingQueueingDelay;
    record_report(server, worker_index, std::move(*response));
  }
}

void ServerMonitor::record_report(ServerState& server, uint32_t worker_index,
                                  PingRequest::Response report) {
  WorkerState& worker = server.workers[worker_index];
  worker.report_time = runtime_.get_time();
  const auto update_start_time = [&](std::optional<TimePoint>& time, bool holds) {
    time = holds ? std::optional(time.value_or(worker.report_time)) : std::nullopt;
  };
  update_start_time(worker.lag_start_time, report.journal_lag_ms * 1ms >= kMinLongLag);
  update_start_time(worker.prompt_sync_start_time, report.journal_lag_ms * 1ms <= kMaxShortLag);
  const bool is_degraded = !report.is_healthy && server.node.role == NodeRole::kShardServer;
  if (std::exchange(worker.is_degraded, is_degraded) != is_degraded) ++server.health_version;
  worker.outcome =
      report.is_healthy || worker.is_degraded ? PingOutcome::kHealthy : PingOutcome::kUnhealthy;
  worker.utilization = *report.loop_utilization_percent / 100.0;
  if (report.sample_number > worker.sample_number) {
    worker.sample_number = report.sample_number;
    worker.shards = report.shards;
    worker.load = 0;
    for (const ShardActivity& shard : worker.shards) {
      worker.load += options_.compute_load(shard.reads_per_second, shard.ingested_bytes_per_second);
    }
  } else {
    report.shards.clear();  // An overlapping ping, or one of version 8, repeats the sample.
  }
  observer_.on_ping_response({server.node.name, worker_index}, report);
  const std::vector<WorkerId> log_workers = select_responsive_log_workers(
      report.unreachable_log_addresses, worker.unreachable_log_workers);
  if (std::exchange(worker.unreachable_log_workers, log_workers) != log_workers) {
    ++server.health_version;
    observer_.on_log_connectivity_change(server.node.name);
  }
}

// Pings fit in one small packet, and pages do not. The channel is private, because a lost packet
// stalls it.
Task<> ServerMonitor::probe_large_packets(ServerState& server) {
  RpcChannelPtr channel;
  const absl::Cleanup close_channel = [&channel] {
    if (channel) channel->close();
  };
  int lost_count = 0;
  TimePoint first_loss_time;
  while (true) {
    if (lost_count == 0) {
      co_await sleep_for(
          runtime_, std::max(kMinPaddedProbeInterval, kPaddedProbeSpacing * std::ssize(servers_)));
      if (server.health != ServerHealth::kUp) continue;
    }
    if (!channel || channel->is_closed()) {
      channel = endpoint_.open_channel(server.node.worker_addresses.front());
    }
    const Result<Buffer> reply = co_await channel->call(PaddedProbeRequest{}, kPaddedProbeTimeout);
    // A new connection takes several round trips.
    const WorkerState& worker = server.workers.front();
    const bool is_lost = !reply && reply.error().code == ErrorCode::kTimeout &&
                         server.responsive_duration >= kPaddedProbeTimeout &&
                         runtime_.get_time() - worker.report_time < kPaddedProbeTimeout &&
                         8 * worker.round_trip_time < kPaddedProbeTimeout;
    if (is_lost) channel->close();
    lost_count = is_lost ? lost_count + 1 : 0;
    if (lost_count == 1) first_loss_time = runtime_.get_time();
    if (reply) large_reply_time_ = runtime_.get_time();
    // If no server's large packets arrive, the fault is at the controller.
    if (server.loses_large_packets
            ? reply.has_value()
            : lost_count >= kMinLostProbeCount && large_reply_time_ > first_loss_time) {
      server.loses_large_packets = !reply;
      ++server.health_version;
      log_warning("large_packet_loss_changed", {{"server", server.node.name}, {"is_lost", !reply}});
    }
  }
}

// A log server that was silent for everybody says nothing about the shard server that reports it.
// known_workers have passed this check before.
std::vector<WorkerId> ServerMonitor::select_responsive_log_workers(
    const std::vector<Address>& addresses, const std::vector<WorkerId>& known_workers) const {
  std::vector<WorkerId> workers;
  for (const Address& address : addresses) {
    const auto entry = log_workers_by_address_.find(address);
    if (entry == log_workers_by_address_.end()) continue;
    const WorkerId& worker = entry->second;
    const ServerState& server = servers_.at(worker.node_name);
    if (std::ranges::count(server.node.worker_addresses, address) != 0 &&
        (server.responsive_duration >= PingRequest::kMinOutageDuration ||
         std::ranges::binary_search(known_workers, worker))) {
      workers.push_back(worker);
    }
  }
  std::ranges::sort(workers);
  return workers;
}

Task<> ServerMonitor::run_ticks() {
  const Duration tick = options_.ping_interval / 2;
  while (true) {
    const TimePoint start_time = runtime_.get_time();
    co_await sleep_for(runtime_, tick);
    advance_time(std::min(runtime_.get_time() - start_time, tick * 5 / 4));
  }
}

void ServerMonitor::advance_time(Duration elapsed) {
  size_t answering_count = 0;
  size_t late_count = 0;
  is_isolated_ = !servers_.empty();
  window_duration_ += elapsed;
  const bool is_new_window = window_duration_ >= kRoundTripWindow;
  if (is_new_window) window_duration_ = {};
  for (auto& [name, server] : servers_) {
    server.time_in_state += elapsed;
    if (is_new_window) server.peak_round_trips = {server.peak_round_trips.back(), Duration()};
    for (WorkerState& worker : server.workers) worker.silence += elapsed / get_slowdown(server);
    const Duration silence = server.get_time_since_reply();
    if (silence < kIsolationTimeout) is_isolated_ = false;
    const bool is_responsive =
        server.health == ServerHealth::kUp && silence <= options_.suspicion_timeout;
    server.responsive_duration = is_responsive ? server.responsive_duration + elapsed : Duration();
    if (server.health > ServerHealth::kUnknown) continue;
    ++answering_count;
    if (silence > 2 * options_.ping_interval) ++late_count;
  }
  // The longer timeout outlasts the common delay, because servers recover from it one by one.
  common_delay_remainder_ = 2 * late_count > answering_count
                                ? options_.suspicion_timeout
                                : std::max(common_delay_remainder_ - elapsed, Duration());
  suspicion_timeout_ =
      options_.suspicion_timeout * (common_delay_remainder_ > 0s ? kCommonDelayFactor : 1);
  update_failed_zones();
  for (auto& [name, server] : servers_) update_health(server);
}

void ServerMonitor::update_failed_zones() {
  struct ServerCounts {
    size_t total_count = 0;
    size_t down_count = 0;
  };
  std::map<std::string_view, ServerCounts> counts_by_zone;
  for (const auto& [name, server] : servers_) {
    if (server.node.zone.empty() || server.health == ServerHealth::kLost) continue;
    ServerCounts& counts = counts_by_zone[server.node.zone];
    ++counts.total_count;
    counts.down_count += server.health >= ServerHealth::kSuspected && !server.is_restarting;
  }
  failed_zones_.clear();
  for (const auto& [zone, counts] : counts_by_zone) {
    if (counts.total_count >= kMinZoneServerCount && 2 * counts.down_count > counts.total_count) {
      failed_zones_.emplace(zone);
    }
  }
  // The loss of several zones at once is more likely a fault of the controller's own links.
  if (failed_zones_.size() > 1 || counts_by_zone.size() == 1) failed_zones_.clear();
}

ServerHealth ServerMonitor::compute_health(const ServerState& server) const {
  const Duration timeout = std::clamp(
      options_.ping_interval + kRoundTripFactor * std::ranges::max(server.peak_round_trips),
      suspicion_timeout_, options_.suspicion_timeout * kCommonDelayFactor);
  bool is_down =
      server.get_time_since_reply() > timeout || runtime_.get_time() < server.stop_deadline;
  bool has_all_replies = true;
  for (const WorkerState& worker : server.workers) {
    is_down |= worker.outcome > PingOutcome::kHealthy;
    has_all_replies &= worker.outcome != PingOutcome::kNone;
  }
  if (!is_down && has_all_replies) return ServerHealth::kUp;
  if (!is_down) return server.health;
  const Duration downtime = server.health == ServerHealth::kUp ? Duration() : server.time_in_state;
  if (downtime >= options_.log_replacement_delay) return ServerHealth::kLost;
  const Duration failover_delay =
      options_.shard_failover_delay * server.get_failover_delay_factor() /
      (!server.is_restarting && failed_zones_.contains(server.node.zone) ? 2 : 1);
  return downtime >= failover_delay ? ServerHealth::kFailed : ServerHealth::kSuspected;
}

void ServerMonitor::update_health(ServerState& server) {
  const ServerHealth health = compute_health(server);
  if (health == server.health) return;
  if (health == ServerHealth::kUp || server.health == ServerHealth::kUp) server.time_in_state = {};
  if (health == ServerHealth::kUp) server.is_restarting = false;
  server.health = health;
  ++server.health_version;
  log_info(
      "server_health_changed",
      {{"server", server.node.name}, {"incarnation", server.node.incarnation}, {"health", health}});
  observer_.on_health_change(server.node.name, health);
  if (server.node.role != NodeRole::kLogServer) return;
  // is_partitioned counts only the members that are up.
  const auto reports_unreachable_logs = [](const WorkerState& worker) {
    return !worker.unreachable_log_workers.empty();
  };
  for (const auto& [name, other] : servers_) {
    if (std::ranges::any_of(other.workers, reports_unreachable_logs)) {
      observer_.on_log_connectivity_change(name);
    }
  }
}

ServerHealth ServerMonitor::get_health(const std::string& node_name) const {
  const auto entry = servers_.find(node_name);
  return entry != servers_.end() ? entry->second.health : ServerHealth::kUnknown;
}

bool ServerMonitor::is_stopping(const std::string& node_name) const {
  const ServerState& server = servers_.at(node_name);
  return runtime_.get_time() < server.stop_deadline ||
         (server.is_restarting && server.is_restart_planned);
}

Duration ServerMonitor::get_uptime(const std::string& node_name) const {
  return is_up(node_name) ? servers_.at(node_name).time_in_state : Duration();
}

const ServerMonitor::WorkerState* ServerMonitor::find_worker(const WorkerId& worker) const {
  const auto entry = servers_.find(worker.node_name);
  if (entry == servers_.end() || worker.worker_index >= entry->second.workers.size())
    return nullptr;
  return &entry->second.workers[worker.worker_index];
}

bool ServerMonitor::is_reachable(const WorkerId& worker) const {
  const WorkerState* state = find_worker(worker);
  return state != nullptr &&
         (state->outcome == PingOutcome::kHealthy || state->outcome == PingOutcome::kUnhealthy);
}

bool ServerMonitor::is_role_unreachable(NodeRole role) const {
  bool has_server = false;
  for (const auto& [name, server] : servers_) {
    if (server.node.role != role) continue;
    if (is_reachable({name, 0})) return false;
    has_server = true;
  }
  return has_server;
}

bool ServerMonitor::is_degraded(const std::string& node_name) const {
  const auto entry = servers_.find(node_name);
  return entry != servers_.end() &&
         (entry->second.loses_large_packets ||
          std::ranges::any_of(entry->second.workers, &WorkerState::is_degraded));
}

uint64_t ServerMonitor::get_health_version(const std::string& node_name) const {
  const auto entry = servers_.find(node_name);
  return entry != servers_.end() ? entry->second.health_version : 0;
}

bool ServerMonitor::WorkerState::has_lagging_journal() const {
  return lag_start_time && report_time - *lag_start_time >= kMinLagDuration;
}

bool ServerMonitor::has_lagging_journal(const WorkerId& worker) const {
  const WorkerState* state = find_worker(worker);
  return state != nullptr && state->has_lagging_journal();
}

bool ServerMonitor::has_lagging_journal(const std::string& node_name) const {
  return is_up(node_name) &&
         std::ranges::any_of(servers_.at(node_name).workers, &WorkerState::has_lagging_journal);
}

bool ServerMonitor::has_current_journal(const WorkerId& worker) const {
  const WorkerState* state = find_worker(worker);
  return state != nullptr && is_up(worker.node_name) && state->prompt_sync_start_time &&
         state->report_time - *state->prompt_sync_start_time >= kMinPromptSyncDuration;
}

bool ServerMonitor::is_partitioned(const WorkerId& worker, const LogRecord& log) const {
  const WorkerState* state = find_worker(worker);
  if (state == nullptr || state->unreachable_log_workers.empty()) return false;
  size_t up_count = 0;
  size_t reached_count = 0;
  for (const LogMemberRecord& member : log.members) {
    if (member.is_disk_lost || !is_up(member.worker.node_name)) continue;
    ++up_count;
    reached_count += !std::ranges::binary_search(state->unreachable_log_workers, member.worker);
  }
  // A stream needs one member, and a read lease needs a majority.
  const size_t majority = log.members.size() / 2 + 1;
  return up_count > 0 && reached_count < (up_count >= majority ? majority : 1);
}

std::span<const ShardActivity> ServerMonitor::get_activity(const WorkerId& worker) const {
  if (!is_up(worker.node_name)) return {};
  return get_last_activity(worker);
}

std::span<const ShardActivity> ServerMonitor::get_last_activity(const WorkerId& worker) const {
  const WorkerState* state = find_worker(worker);
  if (state == nullptr) return {};
  return state->shards;
}

double ServerMonitor::get_utilization(const std::string& node_name) const {
  if (!is_up(node_name)) return 0;
  const std::vector<WorkerState>& workers = servers_.at(node_name).workers;
  double total = 0;
  for (const WorkerState& worker : workers) total += worker.utilization;
  return total / static_cast<double>(workers.size());
}

double ServerMonitor::get_link_utilization(const std::string& node_name) const {
  if (!is_up(node_name)) return 0;
  const auto& delayed_pings = servers_.at(node_name).delayed_pings;
  return static_cast<double>(delayed_pings.count()) / static_cast<double>(delayed_pings.size());
}

double ServerMonitor::get_load(const WorkerId& worker) const {
  const WorkerState* state = find_worker(worker);
  return state != nullptr ? state->load : 0;
}

}  // namespace pagestore
