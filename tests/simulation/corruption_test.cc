// A cluster under load whose stored bytes, cached pages and frames are corrupted continuously.
#include <gmock/gmock.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "client/cluster_scrub.h"
#include "tests/hooks/hooks.h"
#include "tests/simulation/corruption_injector.h"
#include "tests/simulation/random_options.h"

namespace pagestore::simulation {
namespace {

constexpr Duration kFaultDuration = 6s;
constexpr Duration kMeanFaultInterval = 15ms;
constexpr Duration kRecoveryTimeout = 60s;

struct CorruptionTotals {
  FaultCounts fault_counts;
  uint64_t answered_read_count = 0;
  uint64_t corrupt_read_count = 0;  // Failed with kCorruption.
};

class CorruptionRun {
 public:
  // With retains_log, every log entry stays in two intact journals, so every fault is repairable.
  CorruptionRun(uint64_t seed, bool retains_log, CorruptionTotals& totals,
                bool reads_in_place = false)
      : simulator_(seed), options_(draw_server_options(random_)), totals_(totals) {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
    simulator_.get_object_store_state().shares_file_system = reads_in_place;
    options_.log.scrub = options_.shard.scrub = {.mib_per_second = 64, .interval = 200ms};
    options_.shard.storage.repair_timeout = retains_log ? 8s : 500ms;
    if (retains_log) options_.log.retained_journal_bytes = options_.log.max_journal_bytes / 2;
    add_servers("controller", NodeRole::kController, 1);
    const std::vector<SimulatedServer*> log_servers = add_servers("log", NodeRole::kLogServer, 3);
    shard_servers_ = add_servers("shard", NodeRole::kShardServer, 3);
    injector_.emplace(simulator_, shard_servers_, *log_servers[random_.draw_below(3)],
                      totals.fault_counts);
    checker::WorkloadOptions workload = draw_workload_options(random_, 1);
    workload.database.name = "database";
    workload.database.retention_seconds = retains_log ? 3600 : 1;
    workload.client.seed_addresses = {servers_.front().get_address()};
    workload.read_interval = 10ms;
    client_.emplace(runtime_, *endpoint_, workload.client);
    workload_.emplace(std::vector{&runtime_}, std::move(workload));
  }

  void run_with_faults() {
    CHECK(simulator_.run_task(workload_->create_database()));
    workload_->record_object_damage();
    workload_->start_load();
    injector_->start_wire_faults(0.005);
    for (const TimePoint end = simulator_.get_time() + kFaultDuration;
         simulator_.get_time() < end;) {
      simulator_.run_for(random_.draw_duration(0s, 2 * kMeanFaultInterval));
      injector_->damage_random_file();
      // A restart loses the copies in memory.
      if (random_.draw_boolean(0.005)) restart_server(*shard_servers_[random_.draw_below(3)]);
    }
    injector_->stop_wire_faults();
    workload_->stop_load();
  }

  // Only the periodic scrub and the reads have found the damage.
  void expect_complete_repair() {
    const bool is_repaired = simulator_.run_until(
        [this] { return simulator_.get_event_count() % 256 == 0 && find_damaged_object().empty(); },
        kRecoveryTimeout);
    EXPECT_TRUE(is_repaired) << find_damaged_object();
    scrub_twice();
    // The pages and the log must now come from the repaired files.
    for (SimulatedServer& server : servers_) {
      server.crash(CrashKind::kProcessKill);
      if (server.get_role() == NodeRole::kShardServer) server.get_node().get_disk().wipe();
      server.start();
    }
    const Status status =
        simulator_.run_task(workload_->verify_recovery(simulator_.get_time() + kRecoveryTimeout));
    EXPECT_TRUE(status) << to_string(status.error());
  }

  void expect_no_wrong_answer(bool allows_expiry) {
    const checker::History& history = workload_->get_history();
    for (const checker::Violation& violation : check_history(history)) {
      if (allows_expiry && violation.promise == "retention") continue;
      ADD_FAILURE() << violation.promise << ": " << violation.description;
    }
    for (const checker::ReadEvent& read : history.reads) {
      totals_.answered_read_count += read.result.has_value();
      totals_.corrupt_read_count +=
          !read.result && read.result.error().code == ErrorCode::kCorruption;
    }
  }

  [[nodiscard]] size_t count_violations() const {
    return check_history(workload_->get_history()).size();
  }

 private:
  std::vector<SimulatedServer*> add_servers(const char* prefix, NodeRole role, size_t count) {
    std::vector<SimulatedServer*> added;
    for (size_t index = 1; index <= count; ++index) {
      added.push_back(&servers_.emplace_back(simulator_, fmt::format("{}{}", prefix, index), role,
                                             1, options_));
    }
    return added;
  }

  static void restart_server(SimulatedServer& server) {
    server.crash(CrashKind::kProcessKill);
    server.start();
  }

  // Returns an archive object that lacks its original bytes, or a damaged object that a shard still
  // refers to, or an empty string.
  std::string find_damaged_object() {
    const auto& objects = simulator_.get_object_store_state().objects;
    const ReferencedObjects referenced = find_referenced_objects(simulator_);
    for (const auto& [name, original] : injector_->get_original_objects()) {
      const auto object = objects.find(name);
      if (object != objects.end() && object->second == original) continue;
      // Other objects can replace a missing archive object. verify_recovery reads the whole log.
      const bool is_archived = name.find("/log/") != name.npos && object != objects.end();
      if (is_archived || std::ranges::count(referenced.manifests, name) > 0 ||
          std::ranges::count(referenced.layer_files, name) > 0) {
        return name;
      }
    }
    return "";
  }

  // The first pass repairs the cached layers and journals that remain damaged. The second must
  // find nothing new.
  void scrub_twice() {
    uint64_t start_time_ms = 0;
    std::vector<WorkerScrubResult> results;
    for (int pass = 0; pass < 2; ++pass) {
      simulator_.run_for(1s);
      start_time_ms = runtime_.get_unix_time_ms();
      results =
          simulator_.run_task(scrub_cluster(runtime_, *endpoint_, *client_, {.starts_pass = true}))
              .value();
    }
    ASSERT_EQ(results.size(), 6);
    for (const auto& [worker, report] : results) {
      ASSERT_TRUE(report) << to_string(report.error());
      EXPECT_EQ(report->error, "");
      for (const Finding& finding : report->findings) {
        const bool is_new =
            finding.unix_time_ms >= start_time_ms && finding.target != FindingTarget::kCachedPage;
        EXPECT_TRUE(!finding.repair_source.empty() && !is_new)
            << worker.node_name << ": " << finding.name << ": " << finding.cause;
      }
    }
  }

  Simulator simulator_;
  RandomSource& random_ = simulator_.get_random_source();
  ServerOptions options_;
  CorruptionTotals& totals_;
  std::list<SimulatedServer> servers_;
  std::vector<SimulatedServer*> shard_servers_;
  Runtime& runtime_ = simulator_.add_node("client").get_runtime();
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::create(runtime_);
  std::optional<Client> client_;
  std::optional<checker::Workload> workload_;
  std::optional<CorruptionInjector> injector_;
};

uint64_t get_environment_number(const char* name, uint64_t default_value) {
  const char* const text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

CorruptionTotals run_seeds(bool retains_log, uint64_t default_seed_count,
                           bool reads_in_place = false) {
  const ScopedTestHook hook("fault.storage.corrupt_cached_pages");
  const Counter& page_faults = get_counter("storage_injected_page_faults_total", "");
  const double previous_page_fault_count = page_faults.Value();
  const uint64_t first_seed = get_environment_number("PAGESTORE_FIRST_SEED", 1);
  const uint64_t seed_count = get_environment_number("PAGESTORE_SEED_COUNT", default_seed_count);
  CorruptionTotals totals;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    CorruptionRun run(seed, retains_log, totals, reads_in_place);
    run.run_with_faults();
    if (retains_log) run.expect_complete_repair();
    run.expect_no_wrong_answer(/*allows_expiry=*/!retains_log);
  }
  totals.fault_counts[{"cached_page", "bit_flip"}] =
      static_cast<uint64_t>(page_faults.Value() - previous_page_fault_count);
  for (const auto& [key, count] : totals.fault_counts) {
    fmt::print("target={} kind={} fault_count={}\n", key.first, key.second, count);
  }
  fmt::print("answered_read_count={} corrupt_read_count={}\n", totals.answered_read_count,
             totals.corrupt_read_count);
  return totals;
}

TEST(CorruptionTest, TenThousandFaultsGiveNoWrongPageAndAreAllRepaired) {
  const CorruptionTotals totals = run_seeds(/*retains_log=*/true, 40);
  uint64_t file_fault_count = 0;
  for (const auto& [key, count] : totals.fault_counts) {
    EXPECT_GT(count, 50) << key.first << " " << key.second;
    if (key.first != "wire" && key.first != "cached_page") file_fault_count += count;
  }
  EXPECT_EQ(totals.fault_counts.size(), 5 * 6 + 5 + 1);
  EXPECT_GE(file_fault_count, 10'000);
  EXPECT_GT(totals.answered_read_count, 10'000);
  std::istringstream metrics(format_metrics());
  std::string repairs;
  for (std::string line; std::getline(metrics, line);) {
    if (line.starts_with("pagestore_integrity_repairs_total")) repairs += line + "\n";
  }
  fmt::print("{}", repairs);
  for (const auto& [target, source] : {std::pair("cached_page", "layers"),
                                       {"cached_layer", "object_store"},
                                       {"stored_layer", "local_copy"},
                                       {"stored_layer", "replica"},
                                       {"stored_layer", "log"},
                                       {"manifest", "memory"},
                                       {"manifest", "log"},
                                       {"journal", "replica"},
                                       {"archive", "journal"}}) {
    EXPECT_THAT(repairs, testing::ContainsRegex(
                             fmt::format(R"(source="{}",target="{}"\}} [1-9])", source, target)));
  }
}

TEST(CorruptionTest, LayersThatAreReadInPlaceGiveNoWrongPageAndAreAllRepaired) {
  CorruptionTotals totals = run_seeds(/*retains_log=*/true, 10, /*reads_in_place=*/true);
  EXPECT_GT((totals.fault_counts[{"stored_layer", "bit_flip"}]), 10);
  EXPECT_GT(totals.answered_read_count, 2500);
}

TEST(CorruptionTest, CheckerDetectsCorruptPageWithValidCrc) {
  const ScopedTestHook fault("fault.storage.corrupt_cached_pages");
  const ScopedTestHook defect("defect.storage.seal_corrupt_pages");
  CorruptionTotals totals;
  size_t violation_count = 0;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    CorruptionRun run(seed, /*retains_log=*/true, totals);
    run.run_with_faults();
    violation_count += run.count_violations();
  }
  EXPECT_GT(violation_count, 0);
}

TEST(CorruptionTest, DamageBeyondTheRetainedLogGivesErrorsAndNoWrongPage) {
  const CorruptionTotals totals = run_seeds(/*retains_log=*/false, 20);
  EXPECT_GT(totals.corrupt_read_count, 0);
  EXPECT_GT(totals.answered_read_count, 3000);
}

}  // namespace
}  // namespace pagestore::simulation
