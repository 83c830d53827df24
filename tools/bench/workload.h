// A benchmark's description; see bench/README.md. Times count from the start of the measurement.
#pragma once

#include <string>
#include <vector>

#include "node/local_cluster.h"
#include "sharding/shard_map.h"
#include "tools/generator/compute_options.h"

namespace pagestore::bench {

enum class ReadClass : uint8_t {
  kJustAcknowledged,
  kCacheMiss,
  kLaggingReplica,
  kHistory,
  kScan,
  kSize,
  kMapPage,
  kStaticPage,
  kHotPage,
  kVmPage,
  kFsmPage,
  kHinted,
};
constexpr std::array<std::string_view, 12> kReadClassNames{
    "just_acknowledged", "cache_miss",  "lagging_replica", "history", "scan",     "size",
    "map_page",          "static_page", "hot_page",        "vm_page", "fsm_page", "hinted"};

// Linear between its points, and constant before the first and after the last.
struct RateCurve {
  struct Point {
    double seconds = 0;
    double rate = 0;
  };
  std::vector<Point> points;  // In ascending order of time; empty for the rate 0.

  [[nodiscard]] double get_rate(double seconds) const;
  [[nodiscard]] double get_max_rate() const;
  void scale_points(double seconds_factor, double rate_factor);
};

struct DatabaseSpec {
  std::string name;
  uint32_t group_index = 0;
  bool has_shard_figures = false;  // The report has its shards, and samples its ingest lag.
  uint32_t shard_count = 8;
  uint64_t retention_seconds = 24 * 3600;
  generator::ComputeOptions compute;
  RateCurve log_bytes_per_second;
  double append_interval_seconds = 0.001;
  // If not 0, an append that is due while this many bytes are unacknowledged is skipped.
  uint64_t max_unacknowledged_bytes = 0;
  std::array<RateCurve, kReadClassNames.size()> reads_per_second;
  double replica_lag_seconds = 1;
  double history_seconds = 60;
  uint32_t pages_per_scan = 128;
  // If not 0, a read that is due while this many of the database are unanswered is skipped.
  uint32_t max_outstanding_read_count = 0;

  [[nodiscard]] const RateCurve& get_read_rates(ReadClass read_class) const {
    return reads_per_second[static_cast<size_t>(read_class)];
  }
  [[nodiscard]] bool has_reads(ReadClass read_class) const {
    return get_read_rates(read_class).get_max_rate() > 0;
  }
  // Returns the sum of the highest rates of the classes.
  [[nodiscard]] double get_total_read_rate() const;
};

struct DatabaseGroup {
  DatabaseSpec mean_database;
  uint32_t count = 1;
  // The size and the rates of the i-th database are proportional to i^-exponent.
  double size_exponent = 0;
  double activity_exponent = 0;
};

enum class Action : uint8_t { kSplit, kKill, kPause, kRestart, kCut, kGracefulRestart, kThrottle };
constexpr std::array<std::string_view, 7> kActionNames{
    "split", "kill", "pause", "restart", "cut", "graceful_restart", "throttle"};

struct TimelineEvent {
  double at_seconds = 0;
  Action action = Action::kSplit;
  std::string database_name;
  ShardId shard_id{1};
  // A fault names a node, or a role whose node serves the database and the shard.
  std::string node_name;
  std::string role;
  std::optional<double> duration_seconds;
  bool cuts_all_log_servers = false;  // Otherwise a cut concerns the link to the log's leader.
};

constexpr size_t kMaxTimelineEvents = 256;
constexpr size_t kMaxGeneratorCount = 1000;
constexpr double kMaxS3LatencyFactor = 100;

struct Workload {
  uint64_t seed = 1;
  double duration_seconds = 30;
  double warmup_seconds = 2;
  // If not 0, the warm-up starts when the shard servers have compacted nothing for this long.
  double settle_seconds = 0;
  double floor_seconds = 3;
  uint32_t generator_count = 1;
  std::optional<double> read_timeout_seconds;  // Default: that of the client library.
  std::optional<bool> busy_polls;              // Default: if the machine has cores to spare.
  LocalClusterOptions cluster;
  // If not empty, a temporary cluster keeps these files there: those of the log servers, and those
  // of the shard servers and the object store.
  std::string journal_directory;
  std::string layer_directory;
  // If present, the object store of a temporary cluster is the S3 model with this latency_factor.
  std::optional<double> s3_latency_factor;
  std::vector<DatabaseGroup> groups;
  std::vector<TimelineEvent> timeline;  // In ascending order of time.
};

// Errors are kInvalidArgument, and name source_name, the line and the key.
Result<Workload> parse_workload(std::string_view text, const std::string& source_name);
Result<Workload> load_workload(const std::string& path);

// Returns the databases of all groups. Their names are NAME, or NAME-1, NAME-2... if count > 1.
[[nodiscard]] std::vector<DatabaseSpec> list_databases(const Workload& workload);

// Also moves the timeline and the rate curves in proportion.
void set_duration(Workload& workload, double duration_seconds);

// Multiplies the count of each group of several databases, and the size and rates of the others.
void scale_workload(Workload& workload, double factor);

struct MachineResources {
  size_t core_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t free_disk_bytes = 0;
};

// Returns the factor, at most 1, at which machine can run workload and a local cluster.
[[nodiscard]] double compute_machine_scale(const Workload& workload,
                                           const MachineResources& machine);

}  // namespace pagestore::bench
