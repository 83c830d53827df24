// Runs one shard's part of a workload in the simulator, and prints its storage counts.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <list>
#include <sstream>
#include <map>

#include "base/metrics.h"
#include "client/client.h"
#include "postgres/page_mask.h"
#include "storage/storage_metrics.h"
#include "tests/simulation/simulated_server.h"
#include "tools/bench/report.h"
#include "storage/x.h"
#include "tests/simulation/cost_model.h"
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
    for (int index = 0; index < seconds * kAppendsPerSecond; ++index) {
      run_interval(std::llround(append_bytes), counts);
    }
    return seconds * kAppendsPerSecond * append_bytes;
  }

  // Trial: open-loop reads at the acknowledged LSN, on a loop with costs and a slow disk.
  void run_hot(int seconds) {
    simulator_.run_for(5s);
    auto& node = servers_.back().get_node();
    node.set_cost_model(make_shard_cost_model(XE("SLOW", 2.5)));
    node.get_disk().get_faults().min_latency = Duration(int64_t(XE("DISK", 3) * 0.5e6));
    node.get_disk().get_faults().max_latency = Duration(int64_t(XE("DISK", 3) * 1.5e6));
    const double bytes = XE("MB", 46) * 1e6 / 1000;
    const double rate = XE("READS", 7800) / 1000;
    double credit = 0; size_t used = 0;
    const auto parse = [] { std::map<std::string,double> m; std::istringstream in(format_metrics()); for (std::string l; std::getline(in,l);) if (l.starts_with("pagestore_")) m[l.substr(10,l.rfind(' ')-10)]=atof(l.c_str()+l.rfind(' ')); return m; };
    auto m0 = parse();
    size_t all_failed = 0; double all_bytes = 0; std::vector<double> all;
    for (int tick = 1; tick <= seconds * 1000; ++tick) {
      if (outstanding_ < 16) {
        generator::ProbeCounts counts;
        counts.by_kind[size_t(ProbeKind::kAppendedPage)] = counts.by_kind[size_t(ProbeKind::kSkewedPage)] = std::min<size_t>(used / 2 + 2, 400);
        used = 0; ++outstanding_;
        tasks_.spawn(append_hot(compute_.generate_nonempty_append(bytes, counts), bytes));
      }
      for (credit += rate; credit >= 1; credit -= 1) {
        ++used;
        if (pool_.empty()) continue;
        auto [probe, lsn] = pool_.back(); pool_.pop_back();
        tasks_.spawn(read_hot(probe, lsn));
      }
      simulator_.run_for(1ms);
      if (tick % 3000) continue;
      auto m = parse();
      const auto d = [&](std::string k) { return (m[k] - m0[k]) / 3; };
      std::ranges::sort(lat_); if (lat_.empty()) lat_.push_back(0);
      fmt::print("{:2} MB/s={:4.1f} reads={:5} fail={:5} p50={:6.1f} p99={:6.0f} miss={:4.0f} served={:4.0f} blk={:5.0f} build={:4.1f} steps={:3.0f} catch={:4.1f} long={:3.0f} refused={:3.0f} wlock={:3.0f} wperm={:3.0f} ldblk={:4.0f} layers={} merge={:2.0f} cache={:3.0f} runs={:3.0f}\n", tick / 1000, acked_ / 3e6, lat_.size() / 3, failed_, lat_[lat_.size() / 2], lat_[lat_.size() * 99 / 100],
        d("storage_reads_total{cache=\"miss\"}"), d("storage_newest_cache_reads_total{outcome=\"served\"}"), d("storage_block_reads_total"), d("x_build_total"), d("x_steps_total"), d("x_catch_total"), d("x_long_total"), d("x_refused_total"), d("x_wlock_total"), d("x_wperm_total"), d("x_ldblk_total"), m["storage_layers"],
        d("storage_written_bytes_total{cause=\"compaction\"}") / 1e6, d("storage_written_bytes_total{cause=\"newest_cache\"}") / 1e6, m["storage_newest_cache_bytes{kind=\"disk\"}"] / 1e6);
      std::fflush(stdout);
      all.insert(all.end(), lat_.begin(), lat_.end()); all_failed += failed_; all_bytes += acked_;
      m0 = m; lat_.clear(); failed_ = 0; acked_ = 0;
    }
    std::ranges::sort(all);
    fmt::print("TOTAL MB/s={:.1f} failed={} p50={:.1f} p99={:.0f} max={:.0f}\n", all_bytes / seconds / 1e6, all_failed, all[all.size() / 2], all[all.size() * 99 / 100], all.back());
    std::fflush(stdout); _exit(0);
  }
  Task<> append_hot(generator::Append append, double bytes) {
    const Result<Lsn> lsn = co_await writer_->append(std::move(append.chunk));
    CHECK(lsn, "{}", lsn.error());
    --outstanding_; acked_ += bytes;
    for (const auto& probes : append.probes.by_kind) for (const auto& probe : probes) pool_.emplace_back(probe, append.end_lsn);
    while (pool_.size() > 4000) pool_.pop_front();
  }
  Task<> read_hot(generator::Probe probe, Lsn lsn) {
    const TimePoint t0 = runtime_.get_time();
    const Result<PageData> page = co_await database_->get_page(probe.key, lsn);
    if (!page) { ++failed_; co_return; }
    lat_.push_back(XS(runtime_.get_time() - t0) * 1e3);
    CHECK(postgres::compute_page_digest(probe.key.fork, *reinterpret_cast<const Page*>(page->bytes.data())) == probe.expected_value);
  }
  int outstanding_ = 0; double acked_ = 0; size_t failed_ = 0; std::vector<double> lat_;
  std::deque<std::pair<generator::Probe, Lsn>> pool_;

  // Repeats a sample of the reads of the last half of the retention window, at their LSNs.
  void read_history() {
    for (const auto& [probe, lsn] : sampled_reads_) simulator_.run_task(check_page(probe, lsn));
  }

 private:
  void run_interval(size_t byte_count, const generator::ProbeCounts& counts) {
    tasks_.spawn(append_and_read(compute_.generate_nonempty_append(byte_count, counts)));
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
  TaskGroup tasks_;
};

void print_counts(bench::Workload workload, const ServerOptions& options, int period_count) {
  bench::scale_workload(workload, 1.0 / workload.groups.front().mean_database.shard_count);
  bench::DatabaseSpec spec = bench::list_databases(workload).front();
  spec.compute.hot_fraction = 0;
  spec.compute.partition_count = 1;
  ShardLoad load(std::move(spec), options);
  if (XE("HOT", 0)) load.run_hot(XE("HOT", 0));
  load.run_for(workload.warmup_seconds);
  for (int index = 0; index < period_count; ++index) {
    bench::StorageMonitor monitor;
    monitor.add_sample({{0, format_metrics()}});
    const auto parse = [] { std::map<std::string,double> m; std::istringstream in(format_metrics()); for (std::string l; std::getline(in,l);) if (l.starts_with("pagestore_x_")||l.starts_with("pagestore_storage_")) m[l.substr(10,l.rfind(' ')-10)]=atof(l.c_str()+l.rfind(' ')); return m; };
    auto m0 = parse();
    const double log_bytes = load.run_for(workload.duration_seconds);
    for (auto& [k,v] : parse()) { double d=v-m0[k]; if (d==0||!(k.find("_total")!=k.npos)) continue; std::string n=k; for (std::string x:{"storage_","_total","cause=","\"","_bytes"}) while(n.find(x)!=n.npos) n.erase(n.find(x),x.size());
      if (k.find("bytes")!=k.npos) fmt::print("{}={:.2f} ", n, d/log_bytes); else fmt::print("{}={:.1f} ", n, d/workload.duration_seconds); }
    fmt::print("\n");
    monitor.add_sample({{0, format_metrics()}});
    auto counts = bench::describe_storage(monitor.get_increases(), log_bytes);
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
  app.add_option("--image-delta-count", storage.image_delta_count);
  app.add_option("--min-excess-reads", storage.newest_cache.min_excess_read_count,
                 "In 5 s, that turn the newest-version cache on");
  app.add_option("--read-cost-bytes", storage.newest_cache.read_cost_bytes,
                 "Of delta runs that the cache rewrites to save one read");
  CLI11_PARSE(app, argument_count, arguments);
  storage.flush_threshold_bytes = storage.write_buffer_bytes / 4;
  if (XE("HOT", 0)) { storage.chain_buffer_bytes = 8 * kMiB; storage.max_running_read_count = 1024; storage.merge_step_bytes = 256 * kKiB; }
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
