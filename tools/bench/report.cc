#include "tools/bench/report.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "sharding/logical_shard.h"

namespace pagestore::bench {
namespace {

// Returns the number of partitions of the split shard at its cutover, each with its own worker.
size_t count_parent_workers(const SplitShardRequest::Response& split) {
  const ShardMap map = split.route.map.get_logical_map();
  return list_last_partitions(split.route.map,
                              map.get_shard(map.get_shard(split.left_id).parent_id))
      .size();
}

double round_figure(double value) { return std::round(value * 1000) / 1000; }

Json describe_quantile(const Histogram& histogram, double fraction) {
  return histogram.count == 0 ? Json() : Json(histogram.get_quantile(fraction));
}

// Appends the figures of traffic to the fields of element.
Json describe_traffic(Json element, const TrafficStatistics& traffic, double seconds) {
  element["log_mb_per_s"] = round_figure(traffic.log_bytes / 1e6 / seconds);
  element["reads"] = describe_latencies(traffic.reads);
  element["commits"] = describe_latencies(traffic.commits);
  element["append_to_read"] = describe_latencies(traffic.appends_to_reads);
  element["read_failures"] = describe_latencies(traffic.failed_reads);
  if (traffic.fsm_reads.count > 0) element["fsm_reads"] = describe_latencies(traffic.fsm_reads);
  return element;
}

Json describe_second(const Workload& workload, const BenchmarkResult& result, size_t index) {
  const TrafficStatistics& traffic = result.statistics.traffic_by_second[index];
  const double seconds = std::min(1.0, workload.duration_seconds - index);
  double offered_log_bytes = 0;
  double offered_reads = 0;
  for (const DatabaseGroup& group : workload.groups) {
    const DatabaseSpec& database = group.mean_database;
    offered_log_bytes += group.count * database.log_bytes_per_second.get_rate(index + 0.5);
    for (const RateCurve& curve : database.reads_per_second) {
      offered_reads += group.count * curve.get_rate(index + 0.5);
    }
  }
  const std::vector<double>& steal_seconds = result.steal_seconds_by_second;
  return describe_traffic(
      {{"second", index},
       {"max_ingest_lag_us", traffic.max_ingest_lag_us},
       {"steal_cores",
        index < steal_seconds.size() ? Json(round_figure(steal_seconds[index] / seconds)) : Json()},
       {"offered_reads_per_s", round_figure(offered_reads)},
       {"answered_reads_per_s", round_figure(traffic.answered_read_count / seconds)},
       {"refusals", traffic.refusal_count},
       {"offered_log_mb_per_s", round_figure(offered_log_bytes / 1e6)}},
      traffic, seconds);
}

Json describe_servers(const std::map<std::string, ServerMemory>& memory_by_server) {
  Json servers = Json::object();
  for (const auto& [name, memory] : memory_by_server) {
    servers[name] = {{"peak_memory_mib", memory.peak_resident_bytes / kMiB},
                     {"memory_budget_mib", memory.budget_mib ? Json(*memory.budget_mib) : Json()}};
  }
  return servers;
}

Json describe_databases(std::vector<DatabaseStatistics> databases) {
  std::ranges::sort(databases, {}, &DatabaseStatistics::name);
  Json elements = Json::array();
  for (const DatabaseStatistics& database : databases) {
    Json shards = Json::array();
    for (const ShardStatistics& shard : database.shards) {
      shards.push_back({{"id", shard.shard_id}, {"reads", describe_latencies(shard.reads)}});
    }
    elements.push_back(
        {{"name", database.name}, {"end_lsn", to_string(database.end_lsn)}, {"shards", shards}});
  }
  return elements;
}

Json describe_event(const TimelineEvent& event, const EventOutcome& outcome,
                    const EventStatistics& statistics) {
  Json element{{"action", kActionNames[static_cast<size_t>(event.action)]},
               {"at_seconds", event.at_seconds},
               {"elapsed_seconds", round_figure(outcome.elapsed_seconds)},
               {"error", outcome.status ? Json() : Json(to_string(outcome.status.error()))},
               {"max_read_stall_us", statistics.max_read_us},
               {"max_commit_stall_us", statistics.max_commit_us},
               {"reads_5s_from_event", describe_latencies(statistics.reads_after_event)},
               {"commits_5s_from_event", describe_latencies(statistics.commits_after_event)}};
  if (event.action != Action::kSplit) {
    element["node"] = outcome.node_name;
    return element;
  }
  element["database"] = event.database_name;
  element["shard"] = event.shard_id;
  if (outcome.split) {
    element["cutover_lsn"] = to_string(outcome.split->cutover_lsn);
    element["children"] = {outcome.split->left_id, outcome.split->right_id};
    element["worker_count"] = count_parent_workers(*outcome.split);
  }
  if (statistics.cutover_time_us) {
    element["cutover_seconds"] = round_figure(*statistics.cutover_time_us / 1e6);
  }
  element["reads_before_split"] = describe_latencies(statistics.reads_before_split);
  element["reads_during_split"] = describe_latencies(statistics.reads_during_split);
  element["reads_10s_from_split"] = describe_latencies(statistics.reads_in_fixed_window);
  return element;
}

Json describe_role(const RoleUsage& usage, double seconds) {
  Json memory_by_second = Json::array();
  Json cpu_by_second = Json::array();
  uint64_t max_resident_bytes = 0;
  double previous_cpu_seconds = 0;
  for (size_t index = 0; index < usage.resident_bytes.size(); ++index) {
    max_resident_bytes = std::max(max_resident_bytes, usage.resident_bytes[index]);
    memory_by_second.push_back(usage.resident_bytes[index] / kMiB);
    const double cpu_seconds = usage.cumulative_cpu_seconds[index];
    cpu_by_second.push_back(
        round_figure(cpu_seconds - std::exchange(previous_cpu_seconds, cpu_seconds)));
  }
  return {{"process_count", usage.process_count},
          {"cpu_cores", round_figure(usage.cpu_seconds / seconds)},
          {"max_memory_mib", max_resident_bytes / kMiB},
          {"disk_read_mb_per_s", round_figure(usage.disk_read_bytes / 1e6 / seconds)},
          {"disk_write_mb_per_s", round_figure(usage.disk_written_bytes / 1e6 / seconds)},
          {"stored_mib", usage.stored_bytes / kMiB},
          {"cpu_seconds_by_second", cpu_by_second},
          {"memory_mib_by_second", memory_by_second}};
}

Json describe_objects(const std::vector<ObjectSample>& samples, ObjectUsage ObjectSample::* kind,
                      const std::vector<double>& retained_bytes, uint64_t log_bytes) {
  Json stored_by_second = Json::array();
  Json written_by_second = Json::array();
  double written_bytes = 0;
  double max_space_ratio = 0;
  for (size_t index = 0; index < std::min(samples.size(), retained_bytes.size()); ++index) {
    const ObjectUsage& usage = samples[index].*kind;
    stored_by_second.push_back(usage.stored_bytes / kMiB);
    written_by_second.push_back(usage.written_bytes / kMiB);
    written_bytes += usage.written_bytes;
    max_space_ratio = std::max(max_space_ratio, usage.stored_bytes / retained_bytes[index]);
  }
  return {{"write_amplification",
           log_bytes > 0 ? Json(round_figure(written_bytes / log_bytes)) : Json()},
          {"max_space_amplification", round_figure(max_space_ratio)},
          {"stored_mib_by_second", stored_by_second},
          {"written_mib_by_second", written_by_second}};
}

Json describe_catch_up(StorageCounters counters) {
  const double routed_bytes = counters["catch_up_bytes_total"];
  const double distinct_bytes = counters["catch_up_distinct_bytes_total"];
  return {
      {"routed_mb", round_figure(routed_bytes / 1e6)},
      {"passes", distinct_bytes > 0 ? Json(round_figure(routed_bytes / distinct_bytes)) : Json()}};
}

Json describe_log_traffic(const LogTrafficByServer& traffic_by_server, double log_bytes) {
  Json servers;
  uint64_t max_total_bytes = 0;
  for (const auto& [name, traffic] : traffic_by_server) {
    servers[name] = {{"replicated", round_figure(traffic.replicated_bytes / log_bytes)},
                     {"streamed", round_figure(traffic.streamed_bytes / log_bytes)},
                     {"archived", round_figure(traffic.archived_bytes / log_bytes)}};
    max_total_bytes = std::max(max_total_bytes, traffic.replicated_bytes + traffic.streamed_bytes +
                                                    traffic.archived_bytes);
  }
  return {{"max_sent_per_log_byte", round_figure(max_total_bytes / log_bytes)},
          {"servers", servers}};
}

Json describe_headline(const Workload& workload, const BenchmarkResult& result,
                       const TrafficStatistics& total) {
  uint64_t database_count = 0;
  uint64_t shard_count = 0;
  for (const DatabaseGroup& group : workload.groups) {
    database_count += group.count;
    shard_count += uint64_t{group.count} * group.mean_database.shard_count;
  }
  Histogram split_reads;
  Histogram fixed_window_reads;
  for (const EventStatistics& event : result.statistics.events) {
    split_reads.add_histogram(event.reads_during_split);
    fixed_window_reads.add_histogram(event.reads_in_fixed_window);
  }
  const std::vector<double>& steal_seconds = result.steal_seconds_by_second;
  const double seconds = workload.duration_seconds;
  return {{"database_count", database_count},
          {"shard_count", shard_count},
          {"generator_count", workload.generator_count * result.part_count},
          {"floor_read_p99_us", describe_quantile(result.floors.reads, 0.99)},
          {"log_mb_per_s", round_figure(total.log_bytes / 1e6 / seconds)},
          {"reads_per_s", round_figure(result.statistics.timely_read_count / seconds)},
          {"checked_reads", result.checked_reads},
          {"wrong_reads", result.wrong_reads},
          {"failed_reads", result.failed_reads},
          {"completed_splits",
           std::ranges::count_if(
               result.events, [](const EventOutcome& event) { return event.split.has_value(); })},
          {"split_read_p99_us", describe_quantile(split_reads, 0.99)},
          {"split_read_p999_us", describe_quantile(split_reads, 0.999)},
          {"split_read_max_us", describe_quantile(split_reads, 1)},
          {"commit_p99_us", describe_quantile(total.commits, 0.99)},
          {"floor_commit_p99_us", describe_quantile(result.floors.commits, 0.99)},
          {"split_10s_read_p99_us", describe_quantile(fixed_window_reads, 0.99)},
          {"append_to_read_p99_us", describe_quantile(total.appends_to_reads, 0.99)},
          {"steal_cores",
           steal_seconds.empty()
               ? Json()
               : Json(round_figure(std::reduce(steal_seconds.begin(), steal_seconds.end()) /
                                   seconds))}};
}

Json describe_totals(const Workload& workload, const BenchmarkResult& result,
                     const TrafficStatistics& total) {
  const Statistics& statistics = result.statistics;
  const double seconds = workload.duration_seconds;
  return {{"seed", workload.seed},
          {"duration_seconds", seconds},
          {"start_unix_ms", result.start_unix_ms},
          {"start_spread_ms", result.start_spread_ms},
          {"preload_mb", round_figure(result.preloaded_bytes / 1e6)},
          {"preload_seconds", round_figure(result.preload_seconds)},
          {"records_per_s", round_figure(total.record_count / seconds)},
          {"mean_record_bytes", total.log_bytes / std::max<uint64_t>(total.record_count, 1)},
          {"appends_per_s", round_figure(total.append_count / seconds)},
          {"read_mb_per_s", round_figure(statistics.page_count * kPageSize / 1e6 / seconds)},
          {"refusals", statistics.refusal_count},
          {"failed_writers", statistics.failed_writer_count},
          {"late_appends", statistics.late_append_count},
          {"errors", statistics.error_messages},
          {"reads", describe_latencies(total.reads)},
          {"commits", describe_latencies(total.commits)},
          {"ingest_lag", describe_latencies(statistics.ingest_lag)},
          {"send_delay", describe_latencies(statistics.send_delay)},
          {"append_to_read", describe_latencies(total.appends_to_reads)},
          {"read_failures", describe_latencies(total.failed_reads)},
          {"floor_reads", describe_latencies(result.floors.reads)},
          {"floor_cached_reads", describe_latencies(result.floors.cached_reads)},
          {"floor_commits", describe_latencies(result.floors.commits)},
          {"concurrent_floor_reads", describe_latencies(result.concurrent_floors.reads)},
          {"concurrent_floor_commits", describe_latencies(result.concurrent_floors.commits)},
          {"servers", describe_servers(result.memory_by_server)}};
}

}  // namespace

Json describe_latencies(const Histogram& histogram) {
  return {{"count", histogram.count},
          {"p50_us", describe_quantile(histogram, 0.5)},
          {"p99_us", describe_quantile(histogram, 0.99)},
          {"p999_us", describe_quantile(histogram, 0.999)},
          {"max_us", describe_quantile(histogram, 1)}};
}

Json describe_storage(StorageCounters counters, double log_bytes) {
  const auto describe_ratio = [](double dividend, double divisor) {
    return divisor > 0 ? Json(round_figure(dividend / divisor)) : Json();
  };
  const double miss_count = counters[R"(reads_total{cache="miss"})"];
  const double read_count = miss_count + counters[R"(reads_total{cache="hit"})"] +
                            counters[R"(reads_total{cache="update"})"];
  const double miss_block_count = counters[R"(awaited_blocks_total{cache="miss"})"];
  const double block_count = miss_block_count + counters[R"(awaited_blocks_total{cache="update"})"];
  const double flushed_bytes = counters[R"(written_bytes_total{cause="flush"})"];
  const double compacted_bytes = counters[R"(written_bytes_total{cause="compaction"})"];
  const double summary_bytes = counters[R"(written_bytes_total{cause="summary"})"];
  return {{"misses_per_read", describe_ratio(miss_count, read_count)},
          {"blocks_per_miss", describe_ratio(miss_block_count, miss_count)},
          {"blocks_per_read", describe_ratio(block_count, read_count)},
          {"background_blocks_per_read",
           describe_ratio(counters["block_reads_total"] - block_count, read_count)},
          {"index_blocks_per_read", describe_ratio(counters["index_reads_total"], read_count)},
          {"object_store_mb", round_figure(counters["fetched_bytes_total"] / 1e6)},
          {"peer_mb", round_figure(counters["peer_fetched_bytes_total"] / 1e6)},
          {"flush_amplification", describe_ratio(flushed_bytes, log_bytes)},
          {"summary_amplification", describe_ratio(summary_bytes, log_bytes)},
          {"write_amplification",
           describe_ratio(flushed_bytes + compacted_bytes + summary_bytes, log_bytes)}};
}

Json make_report(const Workload& workload, const BenchmarkResult& result) {
  const Statistics& statistics = result.statistics;
  const double seconds = workload.duration_seconds;
  TrafficStatistics total;
  for (const TrafficStatistics& traffic : statistics.traffic_by_group) add_traffic(total, traffic);
  Json report = describe_headline(workload, result, total);
  report.update(describe_totals(workload, result, total));

  report["read_classes"] = Json::object();
  for (size_t index = 0; index < kReadClassNames.size(); ++index) {
    if (statistics.reads_by_class[index].count == 0) continue;
    report["read_classes"][std::string(kReadClassNames[index])] =
        describe_latencies(statistics.reads_by_class[index]);
  }
  for (size_t index = 0; index < workload.groups.size(); ++index) {
    report["groups"].push_back(
        describe_traffic({{"name", workload.groups[index].mean_database.name}},
                         statistics.traffic_by_group[index], seconds));
  }
  report["databases"] = describe_databases(statistics.databases);
  report["events"] = Json::array();
  for (size_t index = 0; index < workload.timeline.size(); ++index) {
    report["events"].push_back(
        describe_event(workload.timeline[index], result.events[index], statistics.events[index]));
  }
  report["roles"] = Json::object();
  for (const auto& [role, usage] : result.usage_by_role) {
    report["roles"][role] = describe_role(usage, seconds);
  }
  for (size_t index = 0; index < statistics.traffic_by_second.size(); ++index) {
    report["seconds"].push_back(describe_second(workload, result, index));
  }
  if (const std::vector<ObjectSample>& samples = result.objects_by_second; !samples.empty()) {
    const auto retained_bytes = compute_retained_bytes(workload, statistics.traffic_by_second);
    report["objects"] = {{"layers", describe_objects(samples, &ObjectSample::layers, retained_bytes,
                                                     total.log_bytes)},
                         {"archive", describe_objects(samples, &ObjectSample::archive,
                                                      retained_bytes, total.log_bytes)}};
  }
  if (!result.log_traffic.empty() && total.log_bytes > 0) {
    report["log_traffic"] = describe_log_traffic(result.log_traffic, total.log_bytes);
  }
  if (!result.storage_counters.empty()) {
    report["storage"] = describe_storage(result.storage_counters, total.log_bytes);
    report["catch_up"] = describe_catch_up(result.stream_counters);
  }
  return report;
}

}  // namespace pagestore::bench
