// Runs one shard's part of a workload in the simulator, and prints its storage counts.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <list>

#include "base/metrics.h"
#include "client/client.h"
#include "postgres/page_mask.h"
#include "storage/storage_metrics.h"
#include "tests/simulation/simulated_server.h"
#include "tools/bench/report.h"
#include "tools/generator/compute.h"

namespace pagestore::simulation {
namespace {

using generator::ProbeKind;

constexpr Duration kAppendInterval = 4800us;
constexpr double kAppendsPerSecond = 1.0s / kAppendInterval;

class ShardLoad {
 public:
  ShardLoad(bench::DatabaseSpec spec, const ServerOptions& options)
      : spec_(std::move(spec)), compute_(spec_.compute) {
    simulator_.get_object_store_state().shares_file_system = true;
    const auto add_server = [&](const char* name, NodeRole role) {
      return servers_.emplace_back(simulator_, name, role, 1, options).get_address();
    };
    client_.emplace(runtime_, *endpoint_,
                    ClientOptions{{add_server("controller", NodeRole::kController)}});
    for (const char* name : {"log1", "log2", "log3"}) add_server(name, NodeRole::kLogServer);
    add_server("shard", NodeRole::kShardServer);
    const CreateDatabaseRequest request{
        .name = spec_.name, .shard_count = 1, .retention_seconds = spec_.retention_seconds};
    database_ = simulator_.run_task(client_->create_database(request)).value();
    writer_ = simulator_.run_task(database_->open_writer()).value();
    while (!compute_.is_preloaded()) run_interval(64 * kKiB, {});
  }

  // Returns the bytes of log. Aborts after a wrong or failed read.
  double run_for(double seconds) {
    const auto compute_count = [&](bench::ReadClass read_class, double share) {
      const double rate = share * spec_.get_read_rates(read_class).get_max_rate();
      return static_cast<uint32_t>(std::ceil(rate / kAppendsPerSecond));
    };
    generator::ProbeCounts counts;
    for (const ProbeKind kind : {ProbeKind::kAppendedPage, ProbeKind::kSkewedPage}) {
      counts.by_kind[size_t(kind)] = compute_count(bench::ReadClass::kJustAcknowledged, 0.5);
    }
    counts.by_kind[size_t(ProbeKind::kUncachedPage)] =
        compute_count(bench::ReadClass::kCacheMiss, 1);
    const double append_bytes = spec_.log_bytes_per_second.get_max_rate() / kAppendsPerSecond;
    const Lsn start_lsn = end_lsn_;
    for (int index = 0; index < seconds * kAppendsPerSecond; ++index) {
      run_interval(std::llround(append_bytes), counts);
    }
    // An append ends with a whole transaction, which can have several page images.
    return static_cast<double>(end_lsn_ - start_lsn);
  }

  // Returns the number of reads since the previous call.
  uint64_t take_read_count() { return std::exchange(read_count_, 0); }

  // Returns the bytes of the objects whose names contain name_part.
  double count_object_bytes(std::string_view name_part) {
    double byte_count = 0;
    for (const auto& [name, content] : simulator_.get_object_store_state().objects) {
      if (name.find(name_part) != std::string::npos) byte_count += content.size();
    }
    return byte_count;
  }

  // Repeats a sample of the reads of the last half of the retention window, at their LSNs.
  void read_history() {
    for (const auto& [probe, lsn] : sampled_reads_) simulator_.run_task(check_page(probe, lsn));
  }

 private:
  void run_interval(size_t byte_count, const generator::ProbeCounts& counts) {
    generator::Append append = compute_.generate_nonempty_append(byte_count, counts);
    end_lsn_ = append.end_lsn;
    tasks_.spawn(append_and_read(std::move(append)));
    simulator_.run_for(kAppendInterval);
  }

  Task<> append_and_read(generator::Append append) {
    const Result<Lsn> lsn = co_await writer_->append(std::move(append.chunk));
    CHECK(lsn, "{}", lsn.error());
    for (const std::vector<generator::Probe>& probes : append.probes.by_kind) {
      for (const generator::Probe& probe : probes) tasks_.spawn(check_page(probe, append.end_lsn));
    }
    const auto& skewed_probes = append.probes.by_kind[size_t(ProbeKind::kSkewedPage)];
    if (!skewed_probes.empty()) sampled_reads_.emplace_back(skewed_probes.front(), append.end_lsn);
    if (2.0 * sampled_reads_.size() > kAppendsPerSecond * spec_.retention_seconds) {
      sampled_reads_.pop_front();
    }
  }

  Task<> check_page(generator::Probe probe, Lsn lsn) {
    const Result<PageData> page = co_await database_->get_page(probe.key, lsn);
    CHECK(page, "{}", page.error());
    ++read_count_;
    const uint32_t digest = postgres::compute_page_digest(
        probe.key.fork, *reinterpret_cast<const Page*>(page->bytes.data()));
    CHECK(digest == probe.expected_value, "wrong read: key={} lsn={}", probe.key, lsn);
  }

  bench::DatabaseSpec spec_;
  generator::Compute compute_;
  Simulator simulator_;
  std::list<SimulatedServer> servers_;
  Runtime& runtime_ = simulator_.add_node("client").get_runtime();
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::create(runtime_);
  std::optional<Client> client_;
  std::unique_ptr<Database> database_;
  std::unique_ptr<Writer> writer_;
  std::deque<std::pair<generator::Probe, Lsn>> sampled_reads_;  // One for each append.
  Lsn end_lsn_;
  uint64_t read_count_ = 0;
  TaskGroup tasks_;
};

// Returns the nonzero counters whose names start with prefix, by their label's value, and their
// total. Each is divided by divisor.
nlohmann::ordered_json describe_causes(const bench::StorageCounters& counters,
                                       std::string_view prefix, double divisor) {
  nlohmann::ordered_json causes;
  double total = 0;
  for (const auto& [name, value] : counters) {
    if (!name.starts_with(prefix) || value == 0) continue;
    const size_t start_index = name.find('"') + 1;
    causes[name.substr(start_index, name.rfind('"') - start_index)] =
        std::round(100 * value / divisor) / 100;
    total += value;
  }
  causes["total"] = std::round(100 * total / divisor) / 100;
  return causes;
}

void print_counts(bench::Workload workload, const ServerOptions& options, int period_count) {
  bench::scale_workload(workload, 1.0 / workload.groups.front().mean_database.shard_count);
  bench::DatabaseSpec spec = bench::list_databases(workload).front();
  spec.compute.hot_fraction = 0;
  spec.compute.partition_count = 1;
  ShardLoad load(std::move(spec), options);
  load.run_for(workload.warmup_seconds);
  for (int index = 0; index < period_count; ++index) {
    load.take_read_count();
    bench::StorageMonitor monitor;
    monitor.add_sample({{0, format_metrics()}});
    const double log_bytes = load.run_for(workload.duration_seconds);
    monitor.add_sample({{0, format_metrics()}});
    bench::StorageCounters increases = monitor.get_increases();
    auto counts = bench::describe_storage(increases, log_bytes);
    increases[R"(read_bytes_total{cause="read_back"})"] = increases["read_back_bytes_total"];
    counts["written_per_log_byte"] = describe_causes(increases, "written_bytes_total", log_bytes);
    counts["read_per_log_byte"] = describe_causes(increases, "read_bytes_total", log_bytes);
    counts["operations_per_read"] = describe_causes(increases, "read_operations_total",
                                                    static_cast<double>(load.take_read_count()));
    counts["log_mb"] = std::round(log_bytes / 1e6);
    counts["object_mb"] = std::round(load.count_object_bytes("/shards/") / 1e6);
    bench::StorageMonitor history_monitor;
    history_monitor.add_sample({{0, format_metrics()}});
    load.read_history();
    history_monitor.add_sample({{0, format_metrics()}});
    counts["history_blocks_per_read"] =
        bench::describe_storage(history_monitor.get_increases(), log_bytes)["blocks_per_read"];
    const storage::StorageMetrics metrics;
    counts["layer_count"] = metrics.layers.Value();
    counts["stored_mb"] = std::round(metrics.stored_bytes.Value() / 1e6);
    fmt::print("{}\n", counts.dump());
    (void)std::fflush(stdout);
  }
}

int run_command(int argument_count, char** arguments) {
  CLI::App app("Runs one shard's part of a workload in the simulator, and prints its counts.");
  std::string workload_path;
  int period_count = 1;
  ServerOptions options;
  options.controller.warm_replica_reads_per_second = 0;
  options.controller.worker_reads_per_second = 0;
  options.controller.collection_interval = 2s;
  // The simulated disks are in memory.
  options.log.retained_journal_bytes = 64 * kMiB;
  options.log.max_journal_bytes = 384 * kMiB;
  options.log.cache_bytes = 32 * kMiB;
  options.log.archive_compression = Compression::kLz4;
  StorageOptions& storage = options.shard.storage;
  storage.uses_direct_io = true;
  const auto add_size = [&](const char* name, size_t& byte_count, size_t default_mib) {
    app.add_option(name, byte_count)->transform(CLI::AsSizeValue(false));
    byte_count = default_mib * kMiB;
  };
  app.add_option("--workload", workload_path)->required();
  app.add_option("--period-count", period_count, "Repetitions of the workload's duration");
  // The defaults are those of a worker with 128 MiB.
  add_size("--page-cache", storage.page_cache_bytes, 29);
  add_size("--index-cache", storage.block_cache_bytes, 12);
  add_size("--outline-cache", storage.fsm_index_bytes, 3);
  add_size("--write-buffer", storage.write_buffer_bytes, 20);
  app.add_option("--compaction-fanout", storage.compaction_fanout);
  app.add_option("--image-delta-count", storage.image_delta_count);
  app.add_option("--max-plain-merge-flush-count", storage.max_plain_merge_flush_count,
                 "Larger merges write summary layers");
  CLI11_PARSE(app, argument_count, arguments);
  storage.flush_threshold_bytes = storage.write_buffer_bytes / 4;
  const Result<bench::Workload> workload = bench::load_workload(workload_path);
  if (!workload) {
    fmt::print(stderr, "{}\n", workload.error());
    return 1;
  }
  spdlog::set_level(spdlog::level::warn);
  print_counts(*workload, options, period_count);
  return 0;
}

}  // namespace
}  // namespace pagestore::simulation

int main(int argument_count, char** arguments) {
  return pagestore::simulation::run_command(argument_count, arguments);
}
