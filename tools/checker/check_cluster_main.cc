// Runs the workload on a real cluster, in which someone else injects faults, and checks its
// history.
#include <CLI/CLI.hpp>

#include "net/system_runtime.h"
#include "tools/checker/workload.h"

namespace pagestore::checker {
namespace {

Task<Status> run_workload(Runtime& runtime, Workload& workload, Duration load_duration,
                          Duration recovery_timeout) {
  CO_RETURN_IF_ERROR(co_await workload.create_database());
  fmt::print("load started\n");
  std::fflush(stdout);
  workload.start_load();
  co_await sleep_for(runtime, load_duration);
  workload.stop_load();
  co_return co_await workload.verify_recovery(runtime.get_time() + recovery_timeout);
}

void print_summary(const History& history, size_t violation_count) {
  size_t acknowledged_count = 0;
  for (const WriterSession& session : history.sessions) {
    acknowledged_count += std::ranges::count_if(session.appends, [](const AppendEvent& append) {
      return append.acknowledged_lsn.has_value();
    });
  }
  fmt::print(
      "writer_count={} acknowledged_count={} answer_count={} shard_count={} violation_count={}\n",
      history.sessions.size(), acknowledged_count,
      std::ranges::count_if(history.reads,
                            [](const auto& read) { return read.result.has_value(); }),
      history.final_map ? history.final_map->shards.size() : 0, violation_count);
}

int run_program(int argument_count, char** arguments) {
  WorkloadOptions options{.database = {.name = "checker", .shard_count = 4, .stripe_size_pages = 2},
                          .compute = {.page_count = 200},
                          .append_interval = 2ms,
                          .read_interval = 1ms,
                          .max_shard_count = 128};
  uint32_t load_seconds = 10;
  uint32_t recovery_seconds = 120;
  uint32_t split_interval_ms = 1000;
  CLI::App application("Checks the promises of a running cluster on a new database");
  application.option_defaults()->always_capture_default();
  application.add_option("--controller", options.client.seed_addresses, "HOST:PORT")->required();
  application.add_option("--database", options.database.name, "Name of the new database");
  application.add_option("--retention-seconds", options.database.retention_seconds);
  application.add_option("--seed", options.compute.seed);
  application.add_option("--seconds", load_seconds, "Duration of the load");
  application.add_option("--recovery-seconds", recovery_seconds, "Timeout of the final checks");
  application.add_option("--split-interval-ms", split_interval_ms, "0 disables splits");
  CLI11_PARSE(application, argument_count, arguments);
  options.split_interval = split_interval_ms * 1ms;

  const auto runtime = SystemRuntime::create().value();
  Workload workload({runtime.get(), runtime.get()}, options);
  const Status status =
      runtime->run_task(run_workload(*runtime, workload, load_seconds * 1s, recovery_seconds * 1s));
  std::vector<Violation> violations = check_history(workload.get_history());
  if (!status) violations.push_back({"recovery", to_string(status.error())});
  for (const Violation& violation : violations) {
    fmt::print("{}: {}\n", violation.promise, violation.description);
  }
  print_summary(workload.get_history(), violations.size());
  return violations.empty() ? 0 : 1;
}

}  // namespace
}  // namespace pagestore::checker

int main(int argument_count, char** arguments) {
  return pagestore::checker::run_program(argument_count, arguments);
}
