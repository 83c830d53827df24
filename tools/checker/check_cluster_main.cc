// Runs the workload on a real cluster, in which someone else injects faults, and checks its
// history. Prints one JSON object a line: counts during the load, then counts and violations.
#include <CLI/CLI.hpp>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "net/system_runtime.h"
#include "security/local_registry.h"
#include "tools/checker/workload.h"

namespace pagestore::checker {
namespace {

struct RunOptions {
  uint32_t load_seconds = 10;
  uint32_t recovery_seconds = 120;
  uint32_t progress_interval_ms = 1000;
  uint32_t max_replay_wait_ms = 0;
  std::string stop_file;
};

// Counts the events of a growing history, for the record of what a run has covered.
class EventCounter {
 public:
  nlohmann::json count_events(const History& history) {
    for (; counted_read_count_ < history.reads.size(); ++counted_read_count_) {
      count_read(history.reads[counted_read_count_]);
    }
    nlohmann::json counts = read_counts_;
    size_t acknowledged_count = 0;
    size_t acknowledged_bytes = 0;
    size_t fenced_count = 0;
    for (const WriterSession& session : history.sessions) {
      for (const AppendEvent& append : session.appends) {
        acknowledged_count += append.acknowledged_lsn ? 1 : 0;
        acknowledged_bytes += append.acknowledged_lsn ? append.chunk.bytes.size() : 0;
        fenced_count += append.error_code == ErrorCode::kFenced ? 1 : 0;
      }
    }
    counts["writer_count"] = history.sessions.size();
    counts["acknowledged_count"] = acknowledged_count;
    counts["acknowledged_bytes"] = acknowledged_bytes;
    counts["fenced_append_count"] = fenced_count;
    counts["call_count"] = history.calls.size();
    return counts;
  }

 private:
  void count_read(const ReadEvent& read) {
    const bool is_direct = read.shard_id != ShardId::kNone;
    int64_t& max_read_ms = read_counts_["max_read_ms"];
    max_read_ms = std::max(max_read_ms, read.duration / 1ms);
    if (!read.result) {
      const bool is_refusal = is_direct && read.result.error().code == ErrorCode::kWrongShard;
      ++read_counts_[is_refusal ? "refusal_count" : "failed_read_count"];
      return;
    }
    ++read_counts_[is_direct ? "direct_answer_count" : "client_answer_count"];
    ++read_counts_[(read.key.is_size_key() ? "size" : to_string(read.key.fork)) + "_answer_count"];
  }

  std::map<std::string, int64_t> read_counts_{{"client_answer_count", 0}};
  size_t counted_read_count_ = 0;
};

// Adds the failed calls, and the longest duration of the calls that started in each second.
void add_call_statistics(const History& history, nlohmann::json& summary) {
  std::map<std::string, std::vector<int64_t>> max_durations;
  for (const CallEvent& call : history.calls) {
    std::vector<int64_t>& series = max_durations[call.operation];
    series.resize((call.start_time - history.calls.front().start_time) / 1s + 1);
    series.back() = std::max(series.back(), call.duration.value_or(0s) / 1ms);
  }
  summary["max_call_ms_by_second"] = max_durations;
  summary["failed_call_count"] = std::ranges::count_if(history.calls, &CallEvent::has_failed);
}

void print_line(const nlohmann::json& document) {
  fmt::print("{}\n", document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  std::fflush(stdout);
}

Task<Status> run_workload(Runtime& runtime, Workload& workload, EventCounter& counter,
                          RunOptions options) {
  CO_RETURN_IF_ERROR(co_await workload.create_database());
  workload.start_load();
  const TimePoint end_time = runtime.get_time() + options.load_seconds * 1s;
  while (runtime.get_time() < end_time && !std::filesystem::exists(options.stop_file)) {
    print_line(counter.count_events(workload.get_history()));
    co_await sleep_for(runtime, options.progress_interval_ms * 1ms);
  }
  workload.stop_load();
  co_return co_await workload.verify_recovery(runtime.get_time() + options.recovery_seconds * 1s);
}

int check_cluster(const WorkloadOptions& workload_options, const RunOptions& options) {
  const Result<CredentialsPtr> credentials =
      Credentials::load_client(find_client_credentials(workload_options.client.seed_addresses));
  if (!credentials) {
    fmt::print(stderr, "{}\n", credentials.error());
    return 1;
  }
  const auto runtime = SystemRuntime::create(*credentials).value();
  Workload workload({runtime.get(), runtime.get()}, workload_options);
  EventCounter counter;
  std::vector<std::string> violations;
  if (const Status status = runtime->run_task(run_workload(*runtime, workload, counter, options));
      !status) {
    violations.push_back("recovery: " + to_string(status.error()));
  } else if (options.max_replay_wait_ms != 0) {
    const Status wait =
        runtime->run_task(workload.verify_replay_wait(options.max_replay_wait_ms * 1ms));
    if (!wait) violations.push_back("P5: " + wait.error().message);
  }
  const History& history = workload.get_history();
  for (const Violation& violation : check_history(history)) {
    violations.push_back(violation.promise + ": " + violation.description);
  }
  nlohmann::json summary = counter.count_events(history);
  const MapChangeCounts changes = count_map_changes(history);
  summary["split_count"] = changes.split_count;
  summary["aborted_split_count"] = changes.aborted_split_count;
  summary["merge_count"] = changes.merge_count;
  add_call_statistics(history, summary);
  summary["violations"] = violations;
  print_line(summary);
  return violations.empty() ? 0 : 1;
}

void add_interval_option(CLI::App& application, const std::string& action, Duration& interval) {
  application
      .add_option_function<uint32_t>(
          "--" + action + "-interval-ms", [&interval](uint32_t value) { interval = value * 1ms; },
          "Mean interval; 0 disables the action")
      ->default_str(std::to_string(interval / 1ms));
}

void add_workload_options(CLI::App& application, WorkloadOptions& options) {
  application.add_option("--controller", options.client.seed_addresses, "HOST:PORT,...")
      ->required()
      ->delimiter(',');
  application.add_option("--database", options.database.name, "Name of the new database");
  application.add_option("--shards", options.database.shard_count);
  application.add_option("--stripe-size", options.database.stripe_size_pages);
  application.add_option("--retention-seconds", options.database.retention_seconds);
  application.add_option("--seed", options.compute.seed);
  application.add_option("--pages", options.compute.page_count, "Initial size of the database");
  application.add_option(
      "--digests", options.compute.emits_digests,
      "Appends carry page digests, with which the servers find wrong pages first");
  application.add_option("--max-append-bytes", options.max_append_bytes);
  application.add_option("--max-shards", options.max_shard_count, "Sealed and aborted ones count");
  application.add_option_function<uint32_t>(
      "--availability-limit-ms",
      [&options](uint32_t value) { options.availability_limit = value * 1ms; },
      "Every append, and every read at an acknowledged LSN, must succeed within this time");
  add_interval_option(application, "append", options.append_interval);
  add_interval_option(application, "read", options.read_interval);
  add_interval_option(application, "takeover", options.takeover_interval);
  add_interval_option(application, "split", options.split_interval);
  add_interval_option(application, "merge", options.merge_interval);
  add_interval_option(application, "migration", options.migration_interval);
  add_interval_option(application, "flush", options.flush_interval);
}

int run_program(int argument_count, char** arguments) {
  WorkloadOptions workload{
      .database = {.name = "checker", .shard_count = 4, .stripe_size_pages = 2},
      .compute = {.page_count = 200},
      .max_clock_skew = 1s,
      .append_interval = 2ms,
      .read_interval = 1ms,
      .max_concurrent_read_count = 512,
      .max_shard_count = 128};
  constexpr Duration kMaxSchedulingDelay = 1s;
  workload.max_read_duration = workload.client.retry_timeout + kMaxSchedulingDelay;
  RunOptions options;
  CLI::App application("Checks the promises of a running cluster on a new database");
  application.option_defaults()->always_capture_default();
  add_workload_options(application, workload);
  application.add_option("--seconds", options.load_seconds, "Longest duration of the load");
  application.add_option("--stop-file", options.stop_file, "The load ends when this file exists");
  application.add_option("--recovery-seconds", options.recovery_seconds, "Timeout of the recovery");
  application.add_option("--progress-interval-ms", options.progress_interval_ms);
  application.add_option("--max-replay-wait-ms", options.max_replay_wait_ms,
                         "Limit for the refusal of an LSN beyond the log; 0 skips that check");
  CLI11_PARSE(application, argument_count, arguments);
  return check_cluster(workload, options);
}

}  // namespace
}  // namespace pagestore::checker

int main(int argument_count, char** arguments) {
  return pagestore::checker::run_program(argument_count, arguments);
}
