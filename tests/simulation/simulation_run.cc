#include "tests/simulation/simulation_run.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "metadata/records.h"
#include "tests/simulation/administrator.h"
#include "tests/simulation/cost_model.h"
#include "tests/simulation/fault_injector.h"
#include "tests/simulation/metadata_loss.h"
#include "tests/simulation/random_options.h"

namespace pagestore::simulation {

namespace {

constexpr Duration kRecoveryTimeout = 60s;
// A log whose other replicas have restarted cannot elect until a missing one is declared lost.
constexpr Duration kOperatorDelay = 20s;
constexpr Duration kOverloadRecoveryTimeout = 5s;
constexpr size_t kClientCount = 2;
constexpr size_t kMaxDatabaseCount = 3;

// Redirects spdlog while it exists.
class SimulationLog {
 public:
  SimulationLog(const Simulator& simulator, const std::string& level) {
    auto logger = std::make_shared<spdlog::logger>("simulation", std::make_shared<Sink>(simulator));
    logger->set_level(spdlog::level::from_str(level));
    spdlog::set_default_logger(std::move(logger));
  }
  ~SimulationLog() { spdlog::set_default_logger(previous_logger_); }

 private:
  class Sink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
   public:
    explicit Sink(const Simulator& simulator)
        : simulator_(simulator), start_time_(simulator.get_time()) {}

   private:
    void sink_it_(const spdlog::details::log_msg& message) override {
      fmt::print(stderr, "{:10.6f} {:<12} {}\n", (simulator_.get_time() - start_time_) / 1.0s,
                 simulator_.get_running_node_name(), message.payload);
    }
    void flush_() override {}

    const Simulator& simulator_;
    const TimePoint start_time_;
  };

  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
};

void add_history_statistics(const checker::History& history, RunStatistics& statistics) {
  statistics.writer_count += history.sessions.size();
  for (const checker::WriterSession& session : history.sessions) {
    for (const checker::AppendEvent& append : session.appends) {
      statistics.acknowledged_append_count += append.acknowledged_lsn.has_value();
    }
  }
  for (const checker::ReadEvent& read : history.reads) {
    statistics.answered_read_count += read.result.has_value();
    statistics.expired_read_count +=
        !read.result && read.result.error().code == ErrorCode::kLsnTooOld;
  }
  const checker::MapChangeCounts changes = checker::count_map_changes(history);
  statistics.committed_split_count += changes.split_count;
  statistics.aborted_split_count += changes.aborted_split_count;
  statistics.committed_merge_count += changes.merge_count;
  statistics.division_count += changes.division_count;
  statistics.rejoin_count += changes.rejoin_count;
}

void log_database_records(const MetadataStoreState& metadata) {
  for (const auto& [key, entry] : metadata.entries) {
    if (!key.starts_with(kDatabasePrefix)) continue;
    const DatabaseRecord database = decode_record<DatabaseRecord>(entry)->record;
    const LogRecord& log = database.log;
    spdlog::info("{}: database_id={} epoch={} leader={} retention_lsn={}", database.name,
                 database.id, log.epoch, log.leader_name, database.retention.lsn);
    for (const auto* members : {&log.members, &log.leaving_members}) {
      for (const LogMemberRecord& member : *members) {
        spdlog::info("  member={} disk_uuid={} is_disk_lost={} is_leaving={}",
                     member.worker.node_name, member.disk_uuid, member.is_disk_lost,
                     members != &log.members);
      }
    }
    for (const ShardRecord& shard : database.shards) {
      for (const WorkerId& replica : shard.replicas) {
        spdlog::info("  shard_id={} replica={}", shard.shard_id, replica.node_name);
      }
    }
  }
}

class SimulationRun {
 public:
  SimulationRun(uint64_t seed, const std::string& log_level)
      : simulator_(seed),
        log_(simulator_, log_level),
        random_(simulator_.get_random_source()),
        server_options_(draw_server_options(random_)),
        creates_branches_(seed % 5 == 0),
        has_overload_(seed % 19 == 2) {
    simulator_.get_object_store_state().shares_file_system = seed % 4 == 0;
    add_servers("controller", NodeRole::kController, 2, 1);
    add_servers("log", NodeRole::kLogServer, random_.draw_between(3, 4),
                random_.draw_between(1, 2));
    add_servers("shard", NodeRole::kShardServer, random_.draw_between(2, 3),
                random_.draw_between(1, 3));
    set_healthy_conditions();
    if (random_.draw_boolean(0.25)) set_shard_slowdown(1 << random_.draw_below(6));
    add_workloads();
  }

  RunResult run() {
    const TimePoint start_time = simulator_.get_time();
    Status status = create_databases();
    if (status && random_.draw_boolean(0.4)) status = run_round(false);
    // Without the restart, the damage stays unnoticed during the faults of the next round.
    if (status && corrupted_log_server_ != nullptr && random_.draw_boolean(0.5)) {
      status = restart_corrupted_log_server();
    }
    if (status) status = run_round(random_.draw_boolean(0.25));
    if (status) status = restart_corrupted_log_server();
    if (status && has_overload_) status = run_overload();
    if (status) status = run_final_phase();
    std::ranges::move(deleted_workloads_, std::back_inserter(workloads_));
    for (const auto& workload : workloads_) {
      std::ranges::move(check_history(workload->get_history()),
                        std::back_inserter(result_.violations));
      add_history_statistics(workload->get_history(), result_.statistics);
    }
    if (!status) result_.violations.push_back({"recovery", to_string(status.error())});
    log_database_records(simulator_.get_metadata_store_state());
    result_.statistics.event_count = simulator_.get_event_count();
    result_.statistics.virtual_time_ms = (simulator_.get_time() - start_time) / 1ms;
    result_.trace_hash = simulator_.get_trace_hash();
    return result_;
  }

 private:
  void add_servers(const char* prefix, NodeRole role, size_t server_count, uint32_t worker_count) {
    for (size_t index = 1; index <= server_count; ++index) {
      servers_.push_back(&owned_servers_.emplace_back(
          simulator_, fmt::format("{}{}", prefix, index), role, worker_count, server_options_));
    }
  }

  void set_healthy_conditions() {
    simulator_.get_network().get_faults() = {
        .max_latency = random_.draw_duration(50us, 3ms),
        .socket_buffer_bytes = kKiB << random_.draw_between(2, 10)};
    simulator_.get_object_store_state().faults.max_latency = random_.draw_duration(1ms, 40ms);
    simulator_.get_metadata_store_state().faults.max_latency = random_.draw_duration(1ms, 10ms);
    const DiskFaults disk_faults{.max_latency = random_.draw_duration(100us, 8ms),
                                 .cached_read_probability = random_.draw_below(3) / 2.0};
    if (random_.draw_boolean(0.2)) max_clock_skew_ = 2s;
    for (SimulatedServer* server : servers_) {
      server->get_node().get_disk().get_faults() = disk_faults;
      server->get_node().set_clock_offset(random_.draw_duration(0s, max_clock_skew_));
    }
  }

  void set_shard_slowdown(double slowdown) {
    for (SimulatedServer* server : servers_) {
      if (server->get_role() != NodeRole::kShardServer) continue;
      server->get_node().set_cost_model(make_shard_cost_model(slowdown));
    }
  }

  void add_workloads() {
    std::vector<Runtime*> runtimes;
    for (size_t index = 1; index <= kClientCount; ++index) {
      client_hosts_.push_back(fmt::format("client{}", index));
      runtimes.push_back(&simulator_.add_node(client_hosts_.back()).get_runtime());
    }
    client_runtime_ = runtimes.front();
    administrator_.emplace(simulator_, *runtimes.front(),
                           std::vector{servers_[0]->get_address(), servers_[1]->get_address()});
    const size_t database_count = random_.draw_boolean(0.3) ? 2 : 1;
    for (size_t index = 1; index <= database_count; ++index) {
      checker::WorkloadOptions options = draw_workload_options(random_, database_count);
      options.database.name = fmt::format("database{}", index);
      options.max_clock_skew = max_clock_skew_;
      for (const SimulatedServer* server : servers_) {
        if (server->get_role() == NodeRole::kLogServer) continue;
        options.client.seed_addresses.push_back(server->get_address());
      }
      workloads_.push_back(std::make_unique<checker::Workload>(runtimes, std::move(options)));
    }
  }

  Status create_databases() {
    for (const auto& workload : workloads_) {
      RETURN_IF_ERROR(simulator_.run_task(workload->create_database()));
    }
    return {};
  }

  Status run_round(bool may_destroy) {
    FaultInjector injector(
        simulator_, servers_, client_hosts_,
        [this] { return workloads_.front()->get_acknowledged_count(); }, corrupted_log_server_);
    std::vector<std::string> server_names;
    for (const SimulatedServer* server : servers_) {
      if (server->get_role() != NodeRole::kController) server_names.push_back(server->get_name());
    }
    administrator_->start_actions(std::move(server_names));
    for (const auto& workload : workloads_) workload->start_load();
    TaskGroup branch_task;
    if (creates_branches_) branch_task.spawn(create_and_delete_branches());
    const MetadataStoreState snapshot = simulator_.get_metadata_store_state();
    injector.run_with_faults(random_.draw_duration(1s, 8s), may_destroy);
    injector.heal();
    result_.statistics.fault_count += injector.get_fault_count();
    RETURN_IF_ERROR(check_no_refusal());
    if (random_.draw_boolean(0.15)) RETURN_IF_ERROR(lose_and_recover_metadata(snapshot));
    simulator_.run_for(random_.draw_duration(0s, 1s));
    branch_task.cancel_all();
    for (const auto& workload : workloads_) workload->stop_load();
    administrator_->stop_actions();
    corrupted_log_server_ = injector.find_corrupted_log_server();
    return verify_recovery();
  }

  // Parents are deleted as often as their branches.
  Task<> create_and_delete_branches() {
    while (true) {
      co_await sleep_for(*client_runtime_, random_.draw_duration(0s, 1500ms));
      const auto workload = workloads_.begin() + random_.draw_below(workloads_.size());
      if (workloads_.size() > 1 && random_.draw_boolean(0.3)) {
        auto& deleted = *deleted_workloads_.emplace_back(std::move(*workload));
        workloads_.erase(workload);
        deleted.stop_load();
        unacknowledged_deletion_ids_.insert(deleted.get_database_id());
        if (!co_await deleted.delete_database()) continue;
        unacknowledged_deletion_ids_.erase(deleted.get_database_id());
        ++result_.statistics.deletion_count;
      } else if (workloads_.size() < kMaxDatabaseCount) {
        auto branch =
            co_await (*workload)->create_branch(fmt::format("branch{}", ++branch_name_count_));
        spdlog::info("operator: branch{}: {}", branch_name_count_,
                     branch ? "created" : to_string(branch.error()));
        if (!branch) continue;
        ++result_.statistics.branch_count;
        workloads_.emplace_back(std::move(*branch))->start_load();
      }
    }
  }

  [[nodiscard]] Status check_no_refusal() const {
    for (const SimulatedServer* server : servers_) {
      if (server->get_stop_cause()) return Failure(*server->get_stop_cause());
    }
    return {};
  }

  // The load continues, and the nodes first get the chance to act on the wrong etcd.
  Status lose_and_recover_metadata(const MetadataStoreState& snapshot) {
    const bool is_wiped = random_.draw_boolean(0.3);
    spdlog::info("fault: etcd is {}", is_wiped ? "wiped" : "rolled back");
    simulator_.run_for(random_.draw_duration(0s, 1s));
    restore_metadata(simulator_, is_wiped ? MetadataStoreState{} : snapshot,
                     random_.draw_boolean(0.5));
    for (SimulatedServer* server : servers_) {
      if (random_.draw_boolean(0.5)) continue;
      server->crash(CrashKind::kPowerLoss);
      if (server->get_role() != NodeRole::kLogServer && random_.draw_boolean(0.5)) {
        server->get_node().get_disk().wipe();
      }
      server->start();
    }
    run_with_supervisor(simulator_, servers_, random_.draw_duration(0s, 3s));
    ++result_.statistics.metadata_recovery_count;
    for (const auto& workload : workloads_) workload->record_metadata_recovery(TimePoint::max());
    auto report = recover_metadata(simulator_, operator_host_, servers_);
    // An open bug: journal/bugs/bug-unacknowledged-deletion-revives-stale-log.md.
    for (const DatabaseId id : std::set(unacknowledged_deletion_ids_)) {
      const std::string refusal =
          fmt::format("cannot recover database_id={}: one of its log disks is lost", id);
      if (report || !report.error().message.starts_with(refusal)) continue;
      report = recover_metadata(simulator_, operator_host_, servers_, {static_cast<uint64_t>(id)});
    }
    RETURN_IF_ERROR(report);
    for (const auto& workload : workloads_)
      workload->record_metadata_recovery(simulator_.get_time());
    return {};
  }

  // Makes the log server with flipped bits find and repair them, so that another may be damaged.
  Status restart_corrupted_log_server() {
    SimulatedServer* server = std::exchange(corrupted_log_server_, nullptr);
    if (server == nullptr) return {};
    server->crash(CrashKind::kProcessKill);
    server->start();
    return verify_recovery();
  }

  Status verify_recovery() {
    for (const SimulatedServer* server : servers_) {
      if (server->is_destroyed() && server->get_role() == NodeRole::kLogServer) {
        administrator_->mark_lost_later(server->get_name(), kOperatorDelay);
      }
    }
    const TimePoint deadline = simulator_.get_time() + kRecoveryTimeout;
    for (const auto& workload : workloads_) {
      RETURN_IF_ERROR(simulator_.run_task(workload->verify_recovery(deadline)));
    }
    return {};
  }

  // The shard servers answer about 1,000 of the 2,000 extra reads of a second. With the smallest
  // budgets, that slowdown leaves no spare capacity at the normal load, so it ends with the reads.
  Status run_overload() {
    spdlog::info("fault: overload");
    set_shard_slowdown(100);
    for (const auto& workload : workloads_) workload->start_load();
    simulator_.run_task(workloads_.front()->send_extra_reads(500us, random_.draw_duration(1s, 3s)));
    set_shard_slowdown(16);
    simulator_.run_for(kOverloadRecoveryTimeout);
    for (const auto& workload : workloads_) {
      RETURN_IF_ERROR(
          simulator_.run_task(workload->verify_all_keys_readable(kOverloadRecoveryTimeout)));
    }
    for (const auto& workload : workloads_) workload->stop_load();
    return verify_recovery();
  }

  Status run_final_phase() {
    if (random_.draw_boolean(0.2)) {
      return simulator_.run_task(
          administrator_->delete_all_databases(simulator_.get_time() + kRecoveryTimeout));
    }
    if (random_.draw_boolean(0.1)) read_damaged_objects();
    return {};
  }

  // Damage to the only copy is beyond repair. Reads may then fail, but never be wrong.
  void read_damaged_objects() {
    spdlog::info("fault: damaged objects");
    for (auto& [name, content] : simulator_.get_object_store_state().objects) {
      if (content.empty() || random_.draw_boolean(0.7)) continue;
      Bytes bytes(content);
      bytes[random_.draw_below(bytes.size())] ^= 1 << random_.draw_below(8);
      content = std::move(bytes);
    }
    for (SimulatedServer* server : servers_) {
      if (server->get_role() != NodeRole::kShardServer) continue;
      server->crash(CrashKind::kProcessKill);
      server->get_node().get_disk().wipe();
      server->start();
    }
    for (const auto& workload : workloads_) {
      workload->record_object_damage();
      workload->start_load();
    }
    simulator_.run_for(2s);
  }

  Simulator simulator_;
  SimulationLog log_;
  RandomSource& random_;
  ServerOptions server_options_;
  const bool creates_branches_;
  const bool has_overload_;
  SimulatedNode& operator_host_ = simulator_.add_node("operator");
  std::list<SimulatedServer> owned_servers_;
  std::vector<SimulatedServer*> servers_;
  std::vector<std::string> client_hosts_;
  SimulatedServer* corrupted_log_server_ = nullptr;
  Duration max_clock_skew_{};
  std::vector<std::unique_ptr<checker::Workload>> workloads_;
  std::vector<std::unique_ptr<checker::Workload>> deleted_workloads_;
  std::set<DatabaseId> unacknowledged_deletion_ids_;
  Runtime* client_runtime_ = nullptr;
  size_t branch_name_count_ = 0;
  std::optional<Administrator> administrator_;
  RunResult result_;
};

}  // namespace

RunStatistics& RunStatistics::operator+=(const RunStatistics& other) {
  fault_count += other.fault_count;
  metadata_recovery_count += other.metadata_recovery_count;
  writer_count += other.writer_count;
  acknowledged_append_count += other.acknowledged_append_count;
  answered_read_count += other.answered_read_count;
  expired_read_count += other.expired_read_count;
  committed_split_count += other.committed_split_count;
  aborted_split_count += other.aborted_split_count;
  committed_merge_count += other.committed_merge_count;
  division_count += other.division_count;
  rejoin_count += other.rejoin_count;
  branch_count += other.branch_count;
  deletion_count += other.deletion_count;
  event_count += other.event_count;
  virtual_time_ms += other.virtual_time_ms;
  return *this;
}

std::string to_string(const RunStatistics& statistics) {
  return fmt::format(
      "faults={} metadata_recoveries={} writers={} acknowledged_appends={} answered_reads={} "
      "expired_reads={} "
      "committed_splits={} aborted_splits={} merges={} divisions={} rejoins={} branches={} "
      "deletions={} events={} "
      "virtual_seconds={}",
      statistics.fault_count, statistics.metadata_recovery_count, statistics.writer_count,
      statistics.acknowledged_append_count, statistics.answered_read_count,
      statistics.expired_read_count, statistics.committed_split_count,
      statistics.aborted_split_count, statistics.committed_merge_count, statistics.division_count,
      statistics.rejoin_count, statistics.branch_count, statistics.deletion_count,
      statistics.event_count, statistics.virtual_time_ms / 1000);
}

RunResult run_simulation(uint64_t seed, const std::string& log_level) {
  return SimulationRun(seed, log_level).run();
}

}  // namespace pagestore::simulation
