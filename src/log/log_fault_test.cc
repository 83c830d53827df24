// Runs logs under seeded random faults. PAGESTORE_FIRST_SEED and PAGESTORE_SEED_COUNT select seeds.
#include <gtest/gtest.h>

#include "log/journal/journal_end_record.h"
#include "log/testing/appointer.h"
#include "log/testing/log_workload.h"
#include "log/testing/loop_utilization.h"
#include "tests/hooks/hooks.h"

namespace pagestore::log_testing {
namespace {

constexpr size_t kPhaseCount = 2;
constexpr size_t kFaultsPerPhase = 25;
constexpr Duration kHealingTimeout = 60s;

struct RunResult {
  std::string violation;
  bool has_healed = true;
  size_t acknowledged_count = 0;
  size_t replacement_count = 0;
  uint64_t trace_hash = 0;
};

LogOptions draw_options(uint64_t seed, const LinkLimitOptions& link_limit) {
  RandomSource random(seed);
  LogOptions options = make_tiny_log_options();
  options.link_limit = link_limit;
  // With a link limit that jitter exceeds, the log is also busy and idle in turn.
  if (link_limit.min_bytes_per_second == 0) {
    options.delegation = {
        .min_bytes_per_second = 0, .window_duration = 20ms, .min_duration = 300ms};
  }
  options.segment_bytes = 16 * kKiB << random.draw_below(4);
  options.retained_journal_bytes = 32 * kKiB << random.draw_below(7);
  options.max_concurrent_writes = random.draw_between(1, 4);
  options.max_copied_tail_bytes = kKiB << random.draw_below(6);
  options.max_batch_bytes = 512 << random.draw_below(7);
  options.peer_timeout = 100ms * random.draw_between(1, 10);
  if (seed % 4 != 0) options.erasure_delay = 100ms * (seed % 13);
  return options;
}

// Each phase injects faults, of which those that damage a disk hit one server only. It then ends
// all faults, and checks that every log becomes available and has everything on every member.
class FaultRun {
 public:
  explicit FaultRun(uint64_t seed, const LinkLimitOptions& link_limit = {})
      : cluster_(seed, 3 + seed % 3, draw_options(seed, link_limit)),
        simulator_(cluster_.simulator),
        random_(simulator_.get_random_source()),
        appointer_(cluster_) {}

  RunResult run() {
    for (uint64_t number = random_.draw_between(1, 3); number > 0; --number) {
      const DatabaseId id{number};
      CHECK(simulator_.run_task(cluster_.publish_route(cluster_.make_first_route(id, number - 1))));
      workloads_.emplace_back(cluster_, id);
    }
    tasks_.spawn(appointer_.run());
    RunResult result;
    for (size_t phase = 0; phase < kPhaseCount && result.has_healed && !has_violation(); ++phase) {
      start_phase();
      for (size_t step = 0; step < kFaultsPerPhase && !has_violation(); ++step) {
        inject_fault();
        simulator_.run_for(random_.draw_duration(0s, random_.draw_boolean(0.3) ? 5ms : 400ms));
      }
      result.has_healed = heal_and_check();
    }
    for (const LogWorkload& workload : workloads_) {
      result.acknowledged_count += workload.get_acknowledged_count();
    }
    result.violation = cluster_.history.first_violation;
    result.replacement_count = appointer_.completed_replacement_count;
    result.trace_hash = simulator_.get_trace_hash();
    return result;
  }

 private:
  [[nodiscard]] bool has_violation() const { return !cluster_.history.first_violation.empty(); }

  void start_phase() {
    victim_ = &random_.draw_element(cluster_.servers);
    victim_snapshot_ = victim_->node.get_disk().take_snapshot();
    may_replace_disk_ = random_.draw_boolean(0.3);
    may_damage_disk_ = !may_replace_disk_;
    appointer_.reappointment_probability = random_.draw_boolean(0.5) ? 0.1 : 0.01;
    appointer_.replacement_probability = random_.draw_boolean(0.5) ? 0.05 : 0;
    simulator_.get_network().get_faults() = {
        .max_latency = random_.draw_boolean(0.5) ? 100us : 3ms,
        .delay_spike_probability = random_.draw_boolean(0.5) ? 0.002 : 0,
        .reset_probability = random_.draw_boolean(0.5) ? 0.002 : 0};
    simulator_.get_object_store_state().faults = {
        .max_latency = 20ms, .ambiguous_failure_probability = random_.draw_boolean(0.5) ? 0.02 : 0};
    for (LogServer& server : cluster_.servers) {
      server.node.get_disk().get_faults() = {.max_latency = random_.draw_boolean(0.5) ? 1ms : 20ms};
    }
    for (LogWorkload& workload : workloads_) workload.start();
  }

  void inject_fault() {
    LogServer& server = random_.draw_element(cluster_.servers);
    const std::string& name = server.identity.name;
    const std::string& other_name = random_.draw_element(cluster_.servers).identity.name;
    NetworkFabric& network = simulator_.get_network();
    switch (random_.draw_below(16)) {
      case 0:
      case 1:
        return crash_server(server, random_.draw_boolean(0.5));
      case 2:
        for (LogServer& each : cluster_.servers) crash_server(each, random_.draw_boolean(0.8));
        return;
      case 3:
        return server.node.pause();
      case 4:
        return network.block_link(name, other_name);
      case 5:
      case 6:
        for (const LogServer& each : cluster_.servers) network.partition(name, each.identity.name);
        return;
      case 7:
        return network.isolate(name);
      case 8:
      case 9:
        return damage_victim();
      case 10:
        return break_service(server);
      case 11:
        if (!server.worker) server.start();
        return network.heal();
      default:
        return end_faults();
    }
  }

  void crash_server(LogServer& server, bool restarts) {
    if (server.worker) server.crash(static_cast<CrashKind>(random_.draw_below(3)));
    if (restarts) server.start();
  }

  void break_service(LogServer& server) {
    DiskFaults& disk_faults = server.node.get_disk().get_faults();
    switch (random_.draw_below(5)) {
      case 0:
        simulator_.get_object_store_state().faults.is_unavailable = true;
        return;
      case 1:
        simulator_.get_metadata_store_state().faults.is_unavailable = true;
        return;
      case 2:
        disk_faults.write_failure_probability = random_.draw_boolean(0.5) ? 1 : 0.1;
        return;
      case 3:
        disk_faults.capacity_bytes = server.node.get_disk().get_used_bytes();
        return;
      default:
        // A replica that cannot read an entry may drop it, so this counts as damage.
        if (may_damage_disk_) victim_->node.get_disk().get_faults().read_failure_probability = 0.2;
    }
  }

  void damage_victim() {
    SimulatedDisk& disk = victim_->node.get_disk();
    if (std::exchange(may_replace_disk_, false)) {
      crash_server(*victim_, false);
      victim_->replace_disk();
    } else if (!may_damage_disk_) {
      return;
    } else if (random_.draw_boolean(0.2)) {
      victim_snapshot_ = disk.take_snapshot();
      return;
    } else if (crash_server(*victim_, false); random_.draw_boolean(0.6)) {
      spdlog::debug("roll back node={}", victim_->identity.name);
      disk.restore_snapshot(victim_snapshot_);
      if (random_.draw_boolean(0.5)) {
        // As after an outage of etcd, nothing reveals the rollback.
        std::erase_if(simulator_.get_metadata_store_state().entries,
                      [](const auto& entry) { return entry.first.starts_with(kJournalEndPrefix); });
      }
    } else {
      flip_bits(disk);
    }
    victim_->start();
  }

  // Prefers the start of a block, where the headers and most of the data are.
  void flip_bits(SimulatedDisk& disk) {
    spdlog::debug("flip bits on node={}", victim_->identity.name);
    const std::vector<std::string> paths = disk.get_file_paths();
    for (size_t count = 0; count < 4 && !paths.empty(); ++count) {
      const std::string& path = random_.draw_element(paths);
      const size_t block_count = disk.read_file(path)->size() / kDirectIoAlignment;
      if (block_count == 0) continue;
      disk.flip_bit(
          path, random_.draw_below(block_count) * kDirectIoAlignment + random_.draw_below(1024));
    }
  }

  void end_faults() {
    simulator_.get_network().heal();
    simulator_.get_object_store_state().faults.is_unavailable = false;
    simulator_.get_metadata_store_state().faults.is_unavailable = false;
    for (LogServer& server : cluster_.servers) {
      DiskFaults& disk_faults = server.node.get_disk().get_faults();
      disk_faults = {.max_latency = disk_faults.max_latency};
      server.node.resume();
      if (!server.worker) server.start();
    }
  }

  bool heal_and_check() {
    spdlog::debug("end of the faults");
    end_faults();
    simulator_.get_network().get_faults() = {};
    simulator_.get_object_store_state().faults = {};
    appointer_.reappointment_probability = appointer_.replacement_probability = 0;
    simulator_.run_for(200ms);
    for (LogWorkload& workload : workloads_) workload.stop();
    simulator_.run_for(2s);
    const TimePoint deadline = simulator_.get_time() + kHealingTimeout;
    for (LogWorkload& workload : workloads_) {
      while (!has_violation() && !simulator_.run_task(workload.check_replicas())) {
        if (simulator_.get_time() > deadline) return false;
        simulator_.run_for(200ms);
      }
    }
    return true;
  }

  LogCluster cluster_;
  Simulator& simulator_;
  RandomSource& random_;
  Appointer appointer_;
  std::deque<LogWorkload> workloads_;
  LogServer* victim_ = nullptr;
  DiskSnapshot victim_snapshot_;
  bool may_replace_disk_ = false;
  bool may_damage_disk_ = false;
  TaskGroup tasks_;
};

uint64_t get_environment_number(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

void check_seeds(uint64_t default_seed_count, const LinkLimitOptions& link_limit) {
  const uint64_t first_seed = get_environment_number("PAGESTORE_FIRST_SEED", 1);
  const uint64_t seed_count = get_environment_number("PAGESTORE_SEED_COUNT", default_seed_count);
  RunResult total;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const RunResult result = FaultRun(seed, link_limit).run();
    EXPECT_EQ(result.violation, "") << "seed=" << seed;
    EXPECT_TRUE(result.has_healed) << "seed=" << seed;
    total.acknowledged_count += result.acknowledged_count;
    total.replacement_count += result.replacement_count;
  }
  fmt::print("seed_count={} acknowledged_count={} replacement_count={}\n", seed_count,
             total.acknowledged_count, total.replacement_count);
  EXPECT_GT(total.acknowledged_count, seed_count);
}

TEST(LogFaultTest, AcknowledgedEntriesSurviveAndReplicasAgree) { check_seeds(200, {}); }

TEST(LogFaultTest, EntriesSurviveWhileLogsShareFrames) {
  const ScopedLoopUtilization utilization(100);
  check_seeds(60, {});
}

TEST(LogFaultTest, EntriesSurviveWhileCompressionAndDelegationStartAndEnd) {
  check_seeds(60, {.window_duration = 20ms,
                   .min_busy_fraction = 0.01,
                   .min_bytes_per_second = 0,
                   .relief_duration = 300ms});
}

TEST(LogFaultTest, SeedReproducesRun) {
  EXPECT_EQ(FaultRun(7).run().trace_hash, FaultRun(7).run().trace_hash);
}

// Random faults do not reach the schedule that exposes commit_without_own_epoch; log_worker_test.cc
// scripts it.
class LogDefectTest : public testing::TestWithParam<const char*> {};

TEST_P(LogDefectTest, CheckerReportsViolation) {
  const ScopedTestHook defect(std::string("defect.log.") + GetParam());
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    if (const std::string violation = FaultRun(seed).run().violation; !violation.empty()) {
      fmt::print("defect={} seed={}: {}\n", GetParam(), seed, violation);
      return;
    }
  }
  FAIL() << "no seed found the defect";
}

INSTANTIATE_TEST_SUITE_P(Defects, LogDefectTest,
                         testing::Values("acknowledge_before_sync", "vote_while_recovering",
                                         "skip_previous_entry_check", "ignore_writer_fencing"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace pagestore::log_testing
