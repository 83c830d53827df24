// Parses the TOML form of a Workload.
#include <algorithm>
#include <cmath>
#include <map>

#include "config/table_reader.h"
#include "tools/bench/workload.h"

namespace pagestore::bench {
namespace {

constexpr double kMaxSeconds = 7 * 24 * 3600;
constexpr double kMaxMib = 512 * 1024;
constexpr double kMaxLogMbPerSecond = 10'000;
constexpr double kPagesPerMib = double{kMiB} / kPageSize;

void read_mib(TableReader& reader, std::string_view key, double units_per_mib, uint64_t& value) {
  if (const auto mib = reader.find_number(key, /*is_integer=*/false, 0, kMaxMib)) {
    value = static_cast<uint64_t>(std::ceil(*mib * units_per_mib));
  }
}

void read_cluster(TableReader reader, bool has_scripted_split, Workload& workload) {
  reader.read_string("journal_directory", workload.journal_directory);
  reader.read_string("layer_directory", workload.layer_directory);
  LocalClusterOptions& options = workload.cluster;
  reader.read_number("controllers", options.controller_count, 1, 9);
  reader.read_number("log_servers", options.log_server_count, 1, 1000);
  reader.read_number("log_workers", options.log_worker_count, 1, 256);
  reader.read_number("shard_servers", options.shard_server_count, 1, 1000);
  reader.read_number("shard_workers", options.worker_count, 1, 256);
  reader.read_number("shard_server_memory_mib", options.shard_server_memory_mib, 1, 1 << 24);
  std::optional<uint32_t> collection_interval_seconds;
  reader.read_number("collection_interval_seconds", collection_interval_seconds, 1, 86400);
  if (collection_interval_seconds) {
    options.arguments_by_role["controller"].push_back(
        fmt::format("--collection-interval={}", *collection_interval_seconds));
  }
  if (!reader.find_boolean("warm_replicas").value_or(true)) {
    options.arguments_by_role["controller"].emplace_back("--warm-replica-reads=0");
  }
  // A scripted split names a shard, which an automatic one could have sealed by then.
  if (!reader.find_boolean("automatic_splits").value_or(!has_scripted_split)) {
    options.arguments_by_role["controller"].emplace_back("--load-operations=0");
  }
  if (reader.find_boolean("direct_io").value_or(false)) {
    options.arguments_by_role["shard-server"].emplace_back("--direct-io");
  }
  std::string object_store_location;
  reader.read_string("object_store", object_store_location);
  if (!object_store_location.empty()) options.object_store_location = object_store_location;
  reader.read_number("s3_latency_factor", workload.s3_latency_factor, 0, kMaxS3LatencyFactor);
  if (workload.s3_latency_factor && options.object_store_location) {
    reader.report_error("s3_latency_factor", "cannot be combined with object_store");
  }
}

void read_rate_curve(TableReader& reader, std::string_view key, double max_rate, RateCurve& curve) {
  const toml::node* node = reader.find_node(key);
  if (node == nullptr) return;
  if (!node->is_array()) {
    curve.points = {{0, reader.find_number(key, false, 0, max_rate).value_or(0)}};
    return;
  }
  for (const toml::node& element : *node->as_array()) {
    const toml::node_view pair(element);
    const double seconds = pair[0].value_or(-1.0);
    const double rate = pair[1].value_or(-1.0);
    const bool is_in_range =
        seconds >= 0 && seconds <= kMaxSeconds && rate >= 0 && rate <= max_rate;
    if (!is_in_range || pair[2] ||
        (!curve.points.empty() && seconds < curve.points.back().seconds)) {
      return reader.report_error(
          key, fmt::format("must be a rate, or [seconds, rate] pairs in ascending order of "
                           "seconds, with rates between 0 and {}",
                           max_rate));
    }
    curve.points.push_back({seconds, rate});
  }
}

void read_schema(TableReader reader, generator::ComputeOptions& options) {
  reader.read_number("tables_per_thread", options.tables_per_partition, 1, 100'000);
  reader.read_number("indexes_per_table", options.indexes_per_table, 0, 16);
  reader.read_number("row_bytes", options.row_bytes, 64, 1024);
  reader.read_number("update_bytes", options.update_bytes, 8, options.row_bytes - 24);
  reader.read_number("staging_table_pages", options.staging_table_pages, 2, 1 << 20);
  reader.read_number("static_row_bytes", options.static_row_bytes, 32, 8160);
}

void read_mix(TableReader reader, generator::ComputeOptions& options) {
  constexpr std::array<std::string_view, 5> kPresetNames{"tpcb", "churn", "bulk", "uniform",
                                                         "none"};
  constexpr std::array kPresets{generator::kTpcbMix, generator::kChurnMix, generator::kBulkMix,
                                generator::kUniformMix, generator::OperationMix{}};
  options.mix = kPresets[reader.find_choice("preset", kPresetNames).value_or(0)];
  for (size_t index = 0; index < options.mix.size(); ++index) {
    reader.read_number(generator::kOperationNames[index], options.mix[index], 0, 1e9);
  }
  reader.read_number("operations_per_transaction", options.operations_per_transaction, 1, 1000);
  read_mib(reader, "checkpoint_interval_mib", kMiB, options.checkpoint_interval_bytes);
}

void read_skew(TableReader reader, DatabaseSpec& database) {
  generator::ComputeOptions& options = database.compute;
  reader.read_number("zipf_exponent", options.zipf_exponent, 0, 4);
  read_mib(reader, "drift_interval_mib", kMiB, options.drift_interval_bytes);
  reader.read_number("hot_fraction", options.hot_fraction, 0, 1);
  uint32_t hot_shard = 1;
  reader.read_number("hot_shard", hot_shard, 1, database.shard_count);
  options.hot_range = make_initial_map(database.shard_count, options.stripe_size_pages)
                          ->shards[hot_shard - 1]
                          .range;
  if (reader.find_boolean("static_pages_in_hot_shard").value_or(false)) {
    options.static_range = options.hot_range;
  }
}

void read_reads(TableReader reader, DatabaseSpec& database) {
  for (size_t index = 0; index < kReadClassNames.size(); ++index) {
    read_rate_curve(reader, kReadClassNames[index], 1e7, database.reads_per_second[index]);
  }
  const double retention_seconds = static_cast<double>(database.retention_seconds);
  database.history_seconds = std::min(database.history_seconds, retention_seconds / 2);
  database.replica_lag_seconds = std::min(database.replica_lag_seconds, retention_seconds / 2);
  reader.read_number("replica_lag_seconds", database.replica_lag_seconds, 0, retention_seconds);
  reader.read_number("history_seconds", database.history_seconds, 0, retention_seconds);
  reader.read_number("scan_pages", database.pages_per_scan, 1, 65536);
  reader.read_number("max_outstanding", database.max_outstanding_read_count, 1, 100'000);
}

void read_group(TableReader& reader, DatabaseGroup& group) {
  DatabaseSpec& database = group.mean_database;
  generator::ComputeOptions& compute = database.compute;
  reader.read_string("name", database.name);
  reader.read_number("count", group.count, 1, 1e6);
  reader.read_number("size_exponent", group.size_exponent, 0, 4);
  reader.read_number("activity_exponent", group.activity_exponent, 0, 4);
  read_mib(reader, "size_mib", kPagesPerMib, compute.page_count);
  reader.read_number("static_pages", compute.static_page_count, 0, 0x1p34);
  read_mib(reader, "compute_cache_mib", kPagesPerMib, compute.cache_page_count);
  reader.read_number("shards", database.shard_count, 1, kMaxInitialShardCount);
  reader.read_number("stripe_size_pages", compute.stripe_size_pages, 1, UINT32_MAX);
  reader.read_number("retention_seconds", database.retention_seconds, 1, UINT32_MAX);
  reader.read_number("threads", compute.partition_count, 1, 64);
  read_rate_curve(reader, "log_mb_per_s", kMaxLogMbPerSecond, database.log_bytes_per_second);
  database.log_bytes_per_second.scale_points(1, 1e6);
  read_mib(reader, "max_unacknowledged_mib", kMiB, database.max_unacknowledged_bytes);
  if (const auto interval_ms = reader.find_number("append_interval_ms", false, 0.05, 60'000)) {
    database.append_interval_seconds = *interval_ms / 1000;
  }
  compute.emits_digests = reader.find_boolean("digests").value_or(true);
  read_schema(reader.open_table("schema"), compute);
  read_mix(reader.open_table("mix"), compute);
  read_skew(reader.open_table("skew"), database);
  read_reads(reader.open_table("reads"), database);

  reader.require_key("name");
  if (const Status status = generator::validate_options(compute); !status) {
    reader.report_error("name", fmt::format("'{}': {}", database.name, status.error().message));
  }
  constexpr double kMaxAppendMb = 64;
  if (database.log_bytes_per_second.get_max_rate() * database.append_interval_seconds >
      kMaxAppendMb * 1e6) {
    reader.report_error("append_interval_ms",
                        fmt::format("makes appends larger than {} MB", kMaxAppendMb));
  }
}

void read_event(TableReader& reader, const Workload& workload,
                const std::vector<DatabaseSpec>& databases, TimelineEvent& event) {
  constexpr std::array<std::string_view, 4> kRoles{"shard-server", "log-server", "controller",
                                                   "etcd"};
  reader.read_number("at_seconds", event.at_seconds, 0, workload.duration_seconds);
  event.action = static_cast<Action>(reader.find_choice("action", kActionNames).value_or(0));
  if (!databases.empty()) event.database_name = databases.front().name;
  reader.read_string("database", event.database_name);
  event.shard_id = ShardId{static_cast<uint32_t>(
      reader.find_number("shard", /*is_integer=*/true, 1, UINT32_MAX).value_or(1))};
  reader.require_key("at_seconds");
  reader.require_key("action");
  if (std::ranges::find(databases, event.database_name, &DatabaseSpec::name) == databases.end()) {
    reader.report_error("database", fmt::format("is '{}', which is no database of this workload",
                                                event.database_name));
  }
  if (event.action == Action::kSplit) return;

  reader.read_string("node", event.node_name);
  if (const auto index = reader.find_choice("role", kRoles)) event.role = kRoles[*index];
  if (event.node_name.empty() == event.role.empty()) {
    reader.report_error("action", "needs either a node or a role");
  }
  if (event.action == Action::kRestart || event.action == Action::kGracefulRestart) return;
  reader.read_number("duration_seconds", event.duration_seconds, 0, kMaxSeconds);
  if (event.action != Action::kKill) reader.require_key("duration_seconds");
  if (event.action != Action::kCut) return;
  constexpr std::array<std::string_view, 2> kCutTargets{"log-leader", "log-servers"};
  event.cuts_all_log_servers = reader.find_choice("from", kCutTargets) == 1;
  reader.require_key("from");
}

void read_workload(TableReader reader, Workload& workload) {
  reader.read_number("seed", workload.seed, 0, UINT32_MAX);
  reader.read_number("duration_seconds", workload.duration_seconds, 0.1, kMaxSeconds);
  reader.read_number("warmup_seconds", workload.warmup_seconds, 0, kMaxSeconds);
  reader.read_number("settle_seconds", workload.settle_seconds, 0, kMaxSeconds);
  reader.read_number("floor_seconds", workload.floor_seconds, 0, 600);
  reader.read_number("generators", workload.generator_count, 1, kMaxGeneratorCount);
  reader.read_number("read_timeout_seconds", workload.read_timeout_seconds, 0.001, 3600);
  workload.busy_polls = reader.find_boolean("busy_poll");
  reader.read_tables("databases", [&](TableReader& element) {
    read_group(element, workload.groups.emplace_back());
  });

  const std::vector<DatabaseSpec> databases = list_databases(workload);
  std::map<std::string_view, int> name_counts;
  for (const DatabaseSpec& database : databases) {
    if (++name_counts[database.name] == 1) continue;
    reader.report_error("databases", fmt::format("has the name '{}' twice", database.name));
  }
  reader.read_tables("timeline", [&](TableReader& element) {
    TimelineEvent event;
    read_event(element, workload, databases, event);
    auto& events = workload.timeline;
    events.insert(
        std::ranges::upper_bound(events, event.at_seconds, {}, &TimelineEvent::at_seconds), event);
  });
  if (workload.timeline.size() > kMaxTimelineEvents) {
    reader.report_error("timeline", fmt::format("has more than {} events", kMaxTimelineEvents));
  }
  const bool has_scripted_split =
      std::ranges::count(workload.timeline, Action::kSplit, &TimelineEvent::action) > 0;
  read_cluster(reader.open_table("cluster"), has_scripted_split, workload);
}

Result<Workload> convert_document(const toml::table& document, const std::string& source_name) {
  Workload workload;
  Status status;
  read_workload(TableReader(document, "", status), workload);
  RETURN_IF_ERROR(status);
  if (workload.groups.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{}: no [[databases]] table", source_name);
  }
  return workload;
}

}  // namespace

Result<Workload> parse_workload(std::string_view text, const std::string& source_name) {
  ASSIGN_OR_RETURN(const toml::table document, parse_toml(text, source_name));
  return convert_document(document, source_name);
}

Result<Workload> load_workload(const std::string& path) {
  ASSIGN_OR_RETURN(const toml::table document, load_toml_file(path));
  return convert_document(document, path);
}

}  // namespace pagestore::bench
