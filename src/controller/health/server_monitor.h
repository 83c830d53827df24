#pragma once

#include <bitset>
#include <map>
#include <set>
#include <span>

#include "controller/controller_options.h"
#include "metadata/records.h"
#include "net/round_trip_baseline.h"
#include "protocol/node_messages.h"
#include "runtime/synchronization.h"

namespace pagestore {

// In ascending order of downtime.
enum class ServerHealth : uint8_t {
  kUp,
  kUnknown,    // The first pings are in flight.
  kSuspected,  // Down for less than shard_failover_delay.
  kFailed,     // Down for less than log_replacement_delay.
  kLost,
};
[[nodiscard]] std::string to_string(ServerHealth health);

class MonitorObserver {
 public:
  virtual ~MonitorObserver() = default;

  virtual void on_health_change(const std::string& node_name, ServerHealth health) = 0;
  // The result of ServerMonitor::is_partitioned may have changed for a worker of the shard server.
  virtual void on_log_connectivity_change(const std::string& node_name) = 0;
  // Each sample of the shards is passed once.
  virtual void on_ping_response(const WorkerId& worker, const PingRequest::Response& response) = 0;
};

// The failure detector, and the table of each worker's health, links, lag and load. It pings every
// worker; a server is up while all of its workers serve.
//
// Time is counted in the monitor's own ticks, so a pause of the controller adds no silence.
class ServerMonitor {
 public:
  ServerMonitor(Runtime& runtime, RpcEndpoint& endpoint, const ControllerOptions& options,
                MonitorObserver& observer);

  // Starts to ping node instead of its earlier incarnation.
  void watch_server(const NodeRecord& node);
  // Ends the pings until the next watch_server, so the server counts as down.
  void stop_pings(const std::string& node_name) { servers_.at(node_name).pings.cancel_all(); }
  // The server counts as down although it answers, until it restarts or for a few seconds.
  void expect_stop(const std::string& node_name);

  [[nodiscard]] ServerHealth get_health(const std::string& node_name) const;
  [[nodiscard]] bool is_up(const std::string& node_name) const {
    return get_health(node_name) == ServerHealth::kUp;
  }
  // Returns true for some seconds after expect_stop, and during the restart that follows.
  [[nodiscard]] bool is_stopping(const std::string& node_name) const;
  // Returns how long the server has been up without interruption.
  [[nodiscard]] Duration get_uptime(const std::string& node_name) const;
  // Returns true if the expected incarnation answered the last ping, healthy or not.
  [[nodiscard]] bool is_reachable(const WorkerId& worker) const;
  // Returns true if a worker of the shard server cannot use etcd, the object store or its disk, or
  // if the server's large packets are lost. The server can be up nevertheless.
  [[nodiscard]] bool is_degraded(const std::string& node_name) const;
  // Increases with each change of the server's health, degradation or links to log servers.
  [[nodiscard]] uint64_t get_health_version(const std::string& node_name) const;
  // Returns true if the log worker, or any of the server, has had old unsynced records for a
  // second.
  [[nodiscard]] bool has_lagging_journal(const WorkerId& worker) const;
  [[nodiscard]] bool has_lagging_journal(const std::string& node_name) const;
  // Returns true if the log worker has synced promptly for longer than it takes to detect a lag.
  [[nodiscard]] bool has_current_journal(const WorkerId& worker) const;
  // Returns true if the shard worker reaches no member or no majority of log, although the
  // controller does.
  [[nodiscard]] bool is_partitioned(const WorkerId& worker, const LogRecord& log) const;
  // Returns the worker's last report, or nothing if its server is down. Valid until a suspension.
  [[nodiscard]] std::span<const ShardActivity> get_activity(const WorkerId& worker) const;
  // As get_activity, but also for a server that is not up, such as a stopping one.
  [[nodiscard]] std::span<const ShardActivity> get_last_activity(const WorkerId& worker) const;
  // Returns the worker's recent traffic; 1 saturates it.
  [[nodiscard]] double get_load(const WorkerId& worker) const;
  // Returns the measured busy fraction of the event loops of a server, or 0 if it is down.
  [[nodiscard]] double get_utilization(const std::string& node_name) const;
  // Returns the fraction of the server's last pings that have waited in a queue, or 0 if it is
  // down. For a link, in either direction, that is the fraction of the time in which it is full.
  [[nodiscard]] double get_link_utilization(const std::string& node_name) const;
  // Returns true if every server has been silent for seconds, so the fault is probably local.
  [[nodiscard]] bool is_isolated() const { return is_isolated_; }
  // Returns true if role has servers, and the first worker of none of them is reachable.
  [[nodiscard]] bool is_role_unreachable(NodeRole role) const;

 private:
  enum class PingOutcome : uint8_t { kNone, kHealthy, kUnhealthy, kStarting, kRefused, kTimeout };

  struct WorkerState {
    PingOutcome outcome = PingOutcome::kNone;
    Duration silence{};
    bool is_degraded = false;
    Duration round_trip_time{};  // Of the last ping.
    TimePoint report_time;
    // Since then, all reports have had a long, or a short, journal lag.
    std::optional<TimePoint> lag_start_time;
    std::optional<TimePoint> prompt_sync_start_time;
    double load = 0;
    double utilization = 0;
    std::vector<ShardActivity> shards;
    uint64_t sample_number = 0;                     // Of shards.
    std::vector<WorkerId> unreachable_log_workers;  // Those that answer the controller; sorted.

    [[nodiscard]] bool has_lagging_journal() const;
  };

  struct PendingPings {
    size_t count = 0;
    Signal finished;
  };

  struct ServerState {
    NodeRecord node;
    ServerHealth health = ServerHealth::kUnknown;
    Duration time_in_state{};        // Uptime if the server is up, and otherwise downtime.
    Duration responsive_duration{};  // Since it was last down or late.
    uint64_t health_version = 0;
    bool loses_large_packets = false;
    bool is_restarting = false;
    bool is_restart_planned = false;  // The previous incarnation ended after expect_stop.
    std::array<Duration, 2> peak_round_trips{};  // Of the previous and the present window.
    TimePoint stop_deadline = TimePoint::min();  // See expect_stop.
    RoundTripBaseline ping_baseline;
    std::bitset<10> delayed_pings;  // The last ones.
    std::vector<WorkerState> workers;
    TaskGroup pings;

    [[nodiscard]] Duration get_time_since_reply() const;
    // Returns the multiplier of ControllerOptions::shard_failover_delay.
    [[nodiscard]] int get_failover_delay_factor() const;
  };

  // Returns the factor by which a shard server's pings are rarer, and its silence counts less, in a
  // fleet of 500 servers or more.
  [[nodiscard]] int64_t get_slowdown(const ServerState& server) const;
  Task<> run_ticks();
  Task<> run_pings(ServerState& server, uint32_t worker_index);
  Task<> run_ping(ServerState& server, uint32_t worker_index, PendingPings& pending);
  Task<> ping_worker(ServerState& server, uint32_t worker_index);
  void record_report(ServerState& server, uint32_t worker_index, PingRequest::Response report);
  Task<> probe_large_packets(ServerState& server);
  [[nodiscard]] std::vector<WorkerId> select_responsive_log_workers(
      const std::vector<Address>& addresses, const std::vector<WorkerId>& known_workers) const;
  void advance_time(Duration elapsed);
  void update_failed_zones();
  [[nodiscard]] ServerHealth compute_health(const ServerState& server) const;
  void update_health(ServerState& server);
  [[nodiscard]] const WorkerState* find_worker(const WorkerId& worker) const;

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  const ControllerOptions& options_;
  MonitorObserver& observer_;
  Duration suspicion_timeout_ = options_.suspicion_timeout;
  Duration common_delay_remainder_{};
  Duration window_duration_{};  // See kRoundTripWindow.
  bool is_isolated_ = false;
  std::set<std::string> failed_zones_;             // See kMinZoneServerCount.
  TimePoint large_reply_time_ = TimePoint::min();  // The last of any shard server.
  std::map<std::string, ServerState> servers_;
  std::map<Address, WorkerId> log_workers_by_address_;
  TaskGroup tasks_;
};

}  // namespace pagestore

PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::ServerHealth);
