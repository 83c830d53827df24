// The text form of a report.
#include "tools/bench/report.h"

namespace pagestore::bench {
namespace {

double get_number(const Json& object, const char* key) { return object.at(key).get<double>(); }

std::string get_text(const Json& object, const char* key) {
  const Json& value = object.at(key);
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string format_rates(const Json& report) {
  return fmt::format(
      "Databases: {}, shards: {}, generators: {}, preload: {:.0f} MB, measured: {:g} s\n"
      "Log:       {:.1f} MB/s, {:.0f} records/s of {} bytes, {:.0f} appends/s\n"
      "Reads:     {:.0f}/s, refusals followed: {}\n"
      "Steal:     {} cores\n",
      get_text(report, "database_count"), get_text(report, "shard_count"),
      get_text(report, "generator_count"), get_number(report, "preload_mb"),
      get_number(report, "duration_seconds"), get_number(report, "log_mb_per_s"),
      get_number(report, "records_per_s"), get_text(report, "mean_record_bytes"),
      get_number(report, "appends_per_s"), get_number(report, "reads_per_s"),
      get_text(report, "refusals"), get_text(report, "steal_cores"));
}

std::string format_latency_row(std::string_view label, const Json& latencies) {
  if (latencies.at("count") == 0) return "";
  return fmt::format("{:<34} {:>9} {:>8} {:>8} {:>8} {:>8}\n", label, get_text(latencies, "count"),
                     get_text(latencies, "p50_us"), get_text(latencies, "p99_us"),
                     get_text(latencies, "p999_us"), get_text(latencies, "max_us"));
}

std::string format_latencies(const Json& report) {
  std::string text = fmt::format("\n{:<34} {:>9} {:>8} {:>8} {:>8} {:>8}\n",
                                 "Latency in microseconds", "count", "p50", "p99", "p99.9", "max");
  for (const auto& [name, latencies] : report.at("read_classes").items()) {
    text += format_latency_row("read: " + name, latencies);
  }
  for (const Json& event : report.at("events")) {
    if (event.at("action") != "split") continue;
    const std::string label = fmt::format("read: shard {} ", get_text(event, "shard"));
    text += format_latency_row(label + "before its split", event.at("reads_before_split"));
    text += format_latency_row(label + "during its split", event.at("reads_during_split"));
    text += format_latency_row(label + "10 s from its split", event.at("reads_10s_from_split"));
  }
  if (report.at("groups").size() > 1) {
    for (const Json& group : report.at("groups")) {
      text += format_latency_row("read: group " + get_text(group, "name"), group.at("reads"));
    }
  }
  text += format_latency_row("read: failed", report.at("read_failures"));
  text += format_latency_row("read: floor", report.at("floor_reads"));
  text += format_latency_row("read: floor, from memory", report.at("floor_cached_reads"));
  text += format_latency_row("read: floor, beside the load", report.at("concurrent_floor_reads"));
  text += format_latency_row("commit", report.at("commits"));
  text += format_latency_row("commit: floor", report.at("floor_commits"));
  text +=
      format_latency_row("commit: floor, beside the load", report.at("concurrent_floor_commits"));
  text += format_latency_row("append to its first read", report.at("append_to_read"));
  text += format_latency_row("ingest lag", report.at("ingest_lag"));
  return text + format_latency_row("generator's send delay", report.at("send_delay"));
}

std::string format_roles(const Json& report) {
  std::string text =
      fmt::format("\n{:<14}{:>10}{:>8}{:>12}{:>12}{:>13}{:>13}\n", "Role", "processes", "cores",
                  "memory MiB", "read MB/s", "write MB/s", "stored MiB");
  for (const auto& [role, usage] : report.at("roles").items()) {
    text += fmt::format("{:<14}{:>10}{:>8.2f}{:>12}{:>12.1f}{:>13.1f}{:>13}\n", role,
                        get_text(usage, "process_count"), get_number(usage, "cpu_cores"),
                        get_text(usage, "max_memory_mib"), get_number(usage, "disk_read_mb_per_s"),
                        get_number(usage, "disk_write_mb_per_s"), get_text(usage, "stored_mib"));
  }
  for (const auto& [name, memory] : report.at("servers").items()) {
    if (memory.at("memory_budget_mib").is_null()) continue;
    text += fmt::format("Peak memory of {}: {} MiB of a budget of {} MiB\n", name,
                        get_text(memory, "peak_memory_mib"), get_text(memory, "memory_budget_mib"));
  }
  if (const auto traffic = report.find("log_traffic"); traffic != report.end()) {
    text += fmt::format("Bytes sent by the busiest log server for each byte of log: {}\n",
                        get_text(*traffic, "max_sent_per_log_byte"));
  }
  if (const auto network = report.find("network"); network != report.end()) {
    text += fmt::format("Bytes between servers for each byte of log: {} {}\n",
                        get_text(*network, "bytes_per_log_byte"), get_text(*network, "by_cause"));
  }
  if (const auto requests = report.find("store_requests"); requests != report.end()) {
    text +=
        fmt::format("Requests to the object store: {}/s; in all {}\n",
                    get_text(*requests, "requests_per_s"), get_text(*requests, "counts_by_cause"));
  }
  if (const auto storage = report.find("storage"); storage != report.end()) {
    text +=
        fmt::format("Page cache misses per read: {}; data blocks per miss: {}, per read: {}\n",
                    get_text(*storage, "misses_per_read"), get_text(*storage, "blocks_per_miss"),
                    get_text(*storage, "blocks_per_read"));
  }
  const Json objects = report.value("objects", Json::object());
  for (const auto& [kind, usage] : objects.items()) {
    text += fmt::format("Amplification of {}: write {}, space at most {}\n", kind,
                        get_text(usage, "write_amplification"),
                        get_text(usage, "max_space_amplification"));
  }
  return text;
}

std::string format_event(const Json& event) {
  std::string text =
      fmt::format("At {:g} s: {} ", get_number(event, "at_seconds"), get_text(event, "action"));
  text += event.contains("node") ? get_text(event, "node") : "shard " + get_text(event, "shard");
  if (event.contains("cutover_lsn")) {
    text += fmt::format(" into {} at cutover LSN {}", get_text(event, "children"),
                        get_text(event, "cutover_lsn"));
  }
  if (!event.at("error").is_null()) text += " FAILED: " + get_text(event, "error");
  return text + fmt::format(", in {:.2f} s\n  longest read {:.1f} ms, longest commit {:.1f} ms\n",
                            get_number(event, "elapsed_seconds"),
                            get_number(event, "max_read_stall_us") / 1000,
                            get_number(event, "max_commit_stall_us") / 1000);
}

}  // namespace

std::string format_summary(const Json& report) {
  std::string text = format_rates(report) + format_latencies(report) + format_roles(report) + "\n";
  for (const Json& event : report.at("events")) text += format_event(event);
  if (report.at("late_appends") != 0) {
    text += fmt::format("The generator was late for {} appends; give the database more threads.\n",
                        get_text(report, "late_appends"));
  }
  for (const Json& message : report.at("errors")) text += message.get<std::string>() + "\n";
  return text + fmt::format("Checked reads: {}, wrong reads: {}, failed reads: {}\n",
                            get_text(report, "checked_reads"), get_text(report, "wrong_reads"),
                            get_text(report, "failed_reads"));
}

}  // namespace pagestore::bench
