#include "tools/bench/benchmark.h"

#include <csignal>
#include <filesystem>

#include "base/machine.h"
#include "node/cluster_layout.h"
#include "tools/bench/blocking_client.h"
#include "tools/bench/generator_fleet.h"
#include "tools/bench/network_report.h"

namespace pagestore::bench {
namespace {

// Lets every generator receive the start time before its first request is due.
constexpr Duration kStartDelay = 300ms;
// How long after the measurement a split or a fault may take to finish.
constexpr Duration kEventTimeout = 120s;
// The objects of more databases cannot be listed every second.
constexpr size_t kMaxMonitoredDatabaseCount = 100;

std::atomic<bool> is_interrupted = false;

std::string get_temporary_directory() {
  const char* directory = std::getenv("TMPDIR");
  return directory != nullptr && *directory != '\0' ? directory : "/tmp";
}

std::string get_data_directory(const std::string& cluster_directory) {
  return cluster_directory.empty() ? get_temporary_directory() : cluster_directory;
}

Status check_interrupt() {
  if (is_interrupted) return make_error(ErrorCode::kUnavailable, "interrupted by a signal");
  return {};
}

// A local cluster in a new temporary directory, which is removed on destruction.
class TemporaryCluster {
 public:
  ~TemporaryCluster() {
    if (directory_.empty()) return;
    const Status status = LocalCluster(directory_).stop();
    if (!status) fmt::print(stderr, "cannot stop the cluster {}: {}\n", directory_, status.error());
    s3_model_.reset();
    std::error_code error;
    for (const std::string& path : created_directories_) std::filesystem::remove_all(path, error);
  }

  Result<BenchmarkTarget> start_cluster(const Workload& workload) {
    LocalClusterOptions options = workload.cluster;
    ASSIGN_OR_RETURN(directory_, create_directory(get_temporary_directory()));
    if (workload.s3_latency_factor) {
      ASSIGN_OR_RETURN(options.object_store_location, start_s3_model(workload));
    }
    if (!workload.journal_directory.empty()) {
      RETURN_IF_ERROR(link_data_directories(options, "log-server", workload.journal_directory));
    }
    if (!workload.layer_directory.empty()) {
      RETURN_IF_ERROR(link_data_directories(options, "shard-server", workload.layer_directory));
      if (!options.object_store_location) {
        ASSIGN_OR_RETURN(options.object_store_location, create_directory(workload.layer_directory));
      }
    }
    fmt::print(stderr, "starting a cluster in {}\n", directory_);
    const LocalCluster cluster(directory_);
    RETURN_IF_ERROR(cluster.start(options));
    ASSIGN_OR_RETURN(const LocalClusterStatus status, cluster.get_status());
    return BenchmarkTarget{status.get_seed_addresses(), directory_,
                           ClientCredentialSources::locate_files(status.authority_directory)};
  }

  [[nodiscard]] const s3_model::S3Model* find_s3_model() const { return s3_model_.get(); }

 private:
  // Returns the location of the object store.
  Result<std::string> start_s3_model(const Workload& workload) {
    // The nodes inherit these. The model accepts any key.
    setenv("AWS_ACCESS_KEY_ID", "benchmark", 1);
    setenv("AWS_SECRET_ACCESS_KEY", "benchmark", 1);
    ASSIGN_OR_RETURN(const std::string directory,
                     create_directory(get_data_directory(workload.layer_directory)));
    ASSIGN_OR_RETURN(s3_model_,
                     s3_model::S3Model::start("127.0.0.1:0", s3_model::make_local_table(directory),
                                              {.latency_factor = *workload.s3_latency_factor}));
    return fmt::format("http://{}/pagestore", s3_model_->get_address());
  }

  Result<std::string> create_directory(const std::string& parent_directory) {
    std::string path = parent_directory + "/pagestore-bench-XXXXXX";
    if (mkdtemp(path.data()) == nullptr) return make_system_error("mkdtemp " + path);
    return created_directories_.emplace_back(path);
  }

  // Makes the data directories of role symbolic links to new directories in parent_directory.
  Status link_data_directories(const LocalClusterOptions& options, std::string_view role,
                               const std::string& parent_directory) {
    ClusterLayout layout{.directory = directory_};
    RETURN_IF_ERROR(layout.apply_options(options));
    std::error_code error;
    std::filesystem::create_directory(directory_ + "/data", error);
    for (const LocalNode& node : layout.nodes) {
      if (node.role != role) continue;
      ASSIGN_OR_RETURN(const std::string target,
                       create_directory(std::filesystem::absolute(parent_directory)));
      const std::string path = layout.get_data_directory(node);
      if (symlink(target.c_str(), path.c_str()) != 0) return make_system_error("symlink " + path);
    }
    return {};
  }

  std::string directory_;
  std::vector<std::string> created_directories_;
  std::unique_ptr<s3_model::S3Model> s3_model_;
};

class Coordinator {
 public:
  Coordinator(const Workload& workload, const std::vector<DatabaseSpec>& databases,
              const GeneratorFleet& fleet, const BenchmarkTarget& target, LogRelay* log_relay,
              const s3_model::S3Model* s3_model)
      : workload_(workload),
        databases_(databases),
        fleet_(fleet),
        shared_state_(fleet.get_shared_state()),
        cluster_{target.seed_addresses, target.credential_sources},
        s3_model_(s3_model),
        part_(target.part),
        floor_directory_(get_data_directory(target.cluster_directory)),
        busy_polls_(
            workload.busy_polls.value_or(get_core_count() >= 8 * workload.generator_count)) {
    if (!target.cluster_directory.empty()) cluster_.local_cluster.emplace(target.cluster_directory);
    cluster_.log_relay = log_relay;
  }

  Result<BenchmarkResult> run_phases() {
    RETURN_IF_ERROR(check_timeline(workload_, cluster_));
    RETURN_IF_ERROR(choose_name_suffix());
    RETURN_IF_ERROR(measure_floors());
    RETURN_IF_ERROR(run_preload());
    RETURN_IF_ERROR(wait_for_compactions());
    const std::string run_name = workload_.groups.front().mean_database.name + cluster_.name_suffix;
    RETURN_IF_ERROR(wait_for_all_parts(cluster_, run_name, part_, check_interrupt));
    RETURN_IF_ERROR(find_log_servers());
    RETURN_IF_ERROR(run_load());
    result_.checked_reads = shared_state_.sum_counter(&LiveCounters::checked_reads);
    result_.wrong_reads = shared_state_.sum_counter(&LiveCounters::wrong_reads);
    result_.failed_reads = shared_state_.sum_counter(&LiveCounters::failed_reads);
    measure_stored_bytes();
    result_.usage_by_role = monitor_.get_usage();
    result_.memory_by_server = monitor_.get_memory_by_server();
    result_.steal_seconds_by_second = monitor_.get_steal_seconds();
    result_.objects_by_second = object_monitor_.get_samples();
    result_.log_traffic = log_traffic_monitor_.get_increases();
    result_.storage_counters = storage_monitor_.get_increases();
    result_.log_counters = log_monitor_.get_increases();
    return std::move(result_);
  }

 private:
  // A repeated run on one cluster creates NAME-run2, NAME-run3 and so on.
  Status choose_name_suffix() {
    for (int run_number = 2;; ++run_number) {
      const Result<DatabaseRoute> route =
          fetch_route(cluster_, {}, databases_.front().name + cluster_.name_suffix);
      if (!route && route.error().code == ErrorCode::kNotFound) return {};
      RETURN_IF_ERROR(route);
      cluster_.name_suffix = fmt::format("-run{}", run_number);
    }
  }

  Status measure_floors() {
    if (workload_.floor_seconds == 0) return {};
    fmt::print(stderr, "measuring the floors of this machine\n");
    ASSIGN_OR_RETURN(floors_, LocalFloors::start(databases_, floor_directory_, busy_polls_));
    ASSIGN_OR_RETURN(result_.floors, floors_->measure_before_load(workload_.floor_seconds));
    return check_interrupt();
  }

  Status run_preload() {
    const TimePoint start_time = get_current_time();
    result_.preload_start_unix_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
    TimePoint print_time = start_time;
    RETURN_IF_ERROR(fleet_.broadcast_command(SetupCommand{
        cluster_.seed_addresses, cluster_.credential_sources, cluster_.name_suffix, busy_polls_}));
    RETURN_IF_ERROR(fleet_.collect_replies([&] {
      if (get_current_time() >= print_time) {
        print_time += 2s;
        fmt::print(stderr, "preload: {} of {} databases, {:.0f} MB\n",
                   shared_state_.sum_counter(&LiveCounters::preloaded_databases), databases_.size(),
                   shared_state_.sum_counter(&LiveCounters::preloaded_bytes) / 1e6);
      }
      return check_interrupt();
    }));
    result_.preload_seconds = to_seconds(get_current_time() - start_time);
    result_.preloaded_bytes = shared_state_.sum_counter(&LiveCounters::preloaded_bytes);
    fmt::print(stderr, "preloaded {:.0f} MB in {:.1f} s; warming up for {:g} s\n",
               result_.preloaded_bytes / 1e6, result_.preload_seconds, workload_.warmup_seconds);
    return {};
  }

  // The preload is a bulk load at full speed, which leaves a backlog of compactions.
  Status wait_for_compactions() const {
    StorageMonitor monitor;
    double written_bytes = 0;
    for (TimePoint write_time = get_current_time();
         get_current_time() < write_time + to_duration(workload_.settle_seconds);) {
      RETURN_IF_ERROR(check_interrupt());
      monitor.sample_nodes(get_cluster_status().nodes);
      StorageCounters increases = monitor.get_increases();
      const double byte_count = increases[R"(written_bytes_total{cause="compaction"})"];
      if (std::exchange(written_bytes, byte_count) < byte_count) write_time = get_current_time();
      std::this_thread::sleep_for(250ms);
    }
    return {};
  }

  Status find_log_servers() {
    if (databases_.size() != 1 || part_.count != 1) return {};
    ASSIGN_OR_RETURN(const DatabaseRoute route,
                     fetch_route(cluster_, {}, databases_.front().name + cluster_.name_suffix));
    log_traffic_monitor_.set_servers(route.log.members);
    return {};
  }

  Status run_load() {
    window_.start_time = get_current_time() + kStartDelay + to_duration(workload_.warmup_seconds);
    const auto start_time =
        std::chrono::system_clock::now() + (window_.start_time - get_current_time());
    result_.start_unix_ms = start_time.time_since_epoch() / 1ms;
    window_.end_time = window_.get_time_at(workload_.duration_seconds);
    RETURN_IF_ERROR(
        fleet_.broadcast_command(StartCommand{window_.start_time.time_since_epoch().count()}));
    if (floors_) floors_->start_beside_load(window_);
    TimelineRunner timeline(workload_, cluster_, window_, shared_state_);
    ASSIGN_OR_RETURN(result_.statistics, fleet_.collect_replies([this] {
      take_due_samples();
      return check_interrupt();
    }));
    take_due_samples();
    while (!timeline.is_finished() && get_current_time() < window_.end_time + kEventTimeout) {
      RETURN_IF_ERROR(check_interrupt());
      std::this_thread::sleep_for(10ms);
    }
    result_.events = timeline.take_outcomes();
    if (floors_) {
      ASSIGN_OR_RETURN(result_.concurrent_floors, floors_->wait_for_latencies_beside_load());
    }
    return {};
  }

  // Samples at the start of the measurement, and at the end of each of its seconds.
  void take_due_samples() {
    while (sample_count_ < workload_.duration_seconds + 1) {
      const double seconds = std::min<double>(sample_count_, workload_.duration_seconds);
      if (window_.get_time_at(seconds) > get_current_time() + 60ms) return;
      std::this_thread::sleep_until(window_.get_time_at(seconds));
      print_progress(seconds);
      std::vector<MonitoredProcess> processes;
      for (const pid_t id : fleet_.get_process_ids()) processes.push_back({"generator", id});
      const LocalClusterStatus status = get_cluster_status();
      for (const LocalNodeStatus& node : status.nodes) {
        processes.push_back({node.role, node.pid, node.name});
      }
      monitor_.add_sample(processes);
      if (databases_.size() <= kMaxMonitoredDatabaseCount &&
          status.object_store_location.starts_with('/')) {
        object_monitor_.add_sample(status.object_store_location);
      }
      if (sample_count_ == 0 || seconds == workload_.duration_seconds) {
        log_traffic_monitor_.add_sample(cluster_);
        storage_monitor_.sample_nodes(status.nodes);
        log_monitor_.sample_nodes(status.nodes);
        if (s3_model_ != nullptr) {
          result_.store_counts = subtract_counts(s3_model_->get_counts(), result_.store_counts);
        }
      }
      ++sample_count_;
    }
  }

  void print_progress(double seconds) {
    const uint64_t log_bytes = shared_state_.sum_counter(&LiveCounters::acknowledged_bytes);
    const uint64_t read_count = shared_state_.sum_counter(&LiveCounters::checked_reads);
    if (sample_count_ > 0) {
      fmt::print(stderr, "{:4g}/{:g} s: log +{:.1f} MB, checked reads +{}, wrong {}, failed {}\n",
                 seconds, workload_.duration_seconds, (log_bytes - printed_log_bytes_) / 1e6,
                 read_count - printed_read_count_,
                 shared_state_.sum_counter(&LiveCounters::wrong_reads),
                 shared_state_.sum_counter(&LiveCounters::failed_reads));
    }
    printed_log_bytes_ = log_bytes;
    printed_read_count_ = read_count;
  }

  // Is empty unless the cluster is local.
  [[nodiscard]] LocalClusterStatus get_cluster_status() const {
    if (!cluster_.local_cluster) return {};
    return cluster_.local_cluster->get_status().value_or(LocalClusterStatus());
  }

  void measure_stored_bytes() {
    const LocalClusterStatus status = get_cluster_status();
    for (const LocalNodeStatus& node : status.nodes) {
      monitor_.add_directory(node.role, node.data_directory);
    }
    monitor_.add_directory("object-store", status.object_store_location);
  }

  const Workload& workload_;
  const std::vector<DatabaseSpec>& databases_;
  const GeneratorFleet& fleet_;
  SharedState& shared_state_;
  ClusterAccess cluster_;
  const s3_model::S3Model* s3_model_;  // Null with another object store.
  BenchmarkPart part_;
  std::string floor_directory_;
  bool busy_polls_;
  std::unique_ptr<LocalFloors> floors_;  // Null if the workload skips the floors.
  MeasurementWindow window_;
  ResourceMonitor monitor_;
  ObjectMonitor object_monitor_;
  StorageMonitor storage_monitor_;
  LogTrafficMonitor log_traffic_monitor_;
  StorageMonitor log_monitor_{"log-server", "pagestore_"};
  size_t sample_count_ = 0;
  uint64_t printed_log_bytes_ = 0;
  uint64_t printed_read_count_ = 0;
  BenchmarkResult result_;
};

// The model of every database with writes stays in memory.
Status check_memory(const std::vector<DatabaseSpec>& databases) {
  uint64_t model_bytes = 0;
  for (const DatabaseSpec& spec : databases) {
    RETURN_IF_ERROR(generator::validate_options(spec.compute));
    model_bytes += spec.compute.page_count * kPageSize;
  }
  if (model_bytes < get_memory_bytes()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the generators need {} MiB for the databases' pages, but the machine has {} "
                    "MiB; use --scale or --scale-to-machine",
                    model_bytes / kMiB, get_memory_bytes() / kMiB);
}

}  // namespace

Result<BenchmarkResult> run_benchmark(const Workload& workload, const BenchmarkTarget& target) {
  ASSIGN_OR_RETURN(const auto databases, list_part_databases(workload, target.part));
  RETURN_IF_ERROR(check_memory(databases));
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal_number, [](int) { is_interrupted = true; });
  }
  std::unique_ptr<LogRelay> log_relay;
  TemporaryCluster temporary_cluster;
  ASSIGN_OR_RETURN(const auto fleet, GeneratorFleet::start(workload, databases));
  BenchmarkTarget actual_target = target;
  if (target.seed_addresses.empty()) {
    ASSIGN_OR_RETURN(actual_target, temporary_cluster.start_cluster(workload));
    if (std::ranges::count(workload.timeline, Action::kCut, &TimelineEvent::action) > 0) {
      ASSIGN_OR_RETURN(log_relay, LogRelay::start(actual_target.cluster_directory));
    }
  }
  return Coordinator(workload, databases, *fleet, actual_target, log_relay.get(),
                     temporary_cluster.find_s3_model())
      .run_phases();
}

Result<MachineResources> measure_machine(const std::string& cluster_directory) {
  const std::string directory = get_data_directory(cluster_directory);
  std::error_code error;
  const uint64_t free_disk_bytes = std::filesystem::space(directory, error).available;
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot get the free space of {}: {}", directory,
                      error.message());
  }
  return MachineResources{get_core_count(), get_memory_bytes(), free_disk_bytes};
}

Status check_result(const BenchmarkResult& result) {
  const Statistics& statistics = result.statistics;
  if (!statistics.error_messages.empty()) {
    return make_error(result.wrong_reads > 0 ? ErrorCode::kCorruption : ErrorCode::kUnavailable,
                      "wrong_reads={} failed_reads={} failed_writers={}; first error: {}",
                      result.wrong_reads, result.failed_reads, statistics.failed_writer_count,
                      statistics.error_messages.front());
  }
  for (const EventOutcome& event : result.events) {
    if (event.status) continue;
    return wrap_error(event.status.error(), "an event of the timeline failed: {}",
                      event.status.error().message);
  }
  return {};
}

}  // namespace pagestore::bench
