#include "tools/bench/generator_process.h"

#include <algorithm>

#include "net/system_runtime.h"
#include "net/thread_placement.h"
#include "tools/bench/database_driver.h"

namespace pagestore::bench {
namespace {

constexpr size_t kConcurrentPreloads = 2;
constexpr Duration kBusyPollDuration = 10ms;

// Returns a pool that runs the pipelines and the checker. A database of several partitions gets a
// thread for each of its jobs.
BackgroundPool start_background_pool(const std::vector<const DatabaseSpec*>& specs,
                                     std::deque<AppendPipeline>& pipelines,
                                     AnswerChecker& checker) {
  std::vector<BackgroundJob> jobs;
  for (AppendPipeline& pipeline : pipelines) pipeline.add_jobs(jobs);
  jobs.emplace_back([&checker] { return checker.check_queued_answers(); });
  size_t partition_count = 1;
  Duration poll_interval = 50ms;
  for (const DatabaseSpec* spec : specs) {
    partition_count = std::max<size_t>(partition_count, spec->compute.partition_count);
    if (spec->log_bytes_per_second.get_max_rate() == 0 && spec->get_total_read_rate() < 10)
      continue;
    poll_interval = std::min(poll_interval, to_duration(4 * spec->append_interval_seconds));
  }
  return {std::move(jobs), partition_count == 1 ? 1 : partition_count + 2, poll_interval};
}

// Preloads the drivers from next_index onwards, which it shares with concurrent calls.
Task<Status> preload_remaining(std::deque<DatabaseDriver>& drivers, size_t& next_index,
                               std::string name_suffix) {
  while (next_index < drivers.size()) {
    Status status = co_await drivers[next_index++].preload_database(name_suffix);
    if (status) continue;
    next_index = drivers.size();
    co_return status;
  }
  co_return Status();
}

PhaseReply preload_databases(SystemRuntime& runtime, std::deque<DatabaseDriver>& drivers,
                             const std::string& name_suffix) {
  size_t next_index = 0;
  std::vector<Task<Status>> tasks;
  tasks.reserve(kConcurrentPreloads);
  for (size_t index = 0; index < kConcurrentPreloads; ++index) {
    tasks.push_back(preload_remaining(drivers, next_index, name_suffix));
  }
  for (const Status& status : runtime.run_task(wait_for_all(runtime, std::move(tasks)))) {
    if (!status) return {status.error()};
  }
  return {};
}

void run_load(SystemRuntime& runtime, std::deque<DatabaseDriver>& drivers, Statistics& statistics) {
  std::vector<Task<Status>> tasks;
  tasks.reserve(drivers.size());
  for (DatabaseDriver& driver : drivers) tasks.push_back(driver.run_load());
  for (const Status& status : runtime.run_task(wait_for_all(runtime, std::move(tasks)))) {
    if (status) continue;
    ++statistics.failed_writer_count;
    statistics.error_messages.insert(statistics.error_messages.begin(), to_string(status.error()));
  }
}

// Receives the StartCommand without blocking the event loop, which keeps its connections served.
Task<Result<StartCommand>> receive_start_command(Runtime& runtime, const Socket& socket) {
  co_return co_await run_offloaded(runtime,
                                   [&socket] { return socket.receive_message<StartCommand>(); });
}

}  // namespace

Status run_generator(const Workload& workload, const std::vector<DatabaseSpec>& databases,
                     uint32_t generator_index, SharedState& shared_state, const Socket& socket) {
  ASSIGN_OR_RETURN(const SetupCommand setup, socket.receive_message<SetupCommand>());
  if (setup.busy_polls) partition_cpus();
  ASSIGN_OR_RETURN(CredentialsPtr credentials, Credentials::load_client(setup.credential_sources));
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(std::move(credentials)));
  runtime->enable_step_monitor();
  const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(*runtime);
  ClientOptions read_options{setup.seed_addresses};
  if (workload.read_timeout_seconds) {
    read_options.retry_timeout = to_duration(*workload.read_timeout_seconds);
  }
  Client read_client(*runtime, *endpoint, read_options);
  ASSIGN_OR_RETURN(const auto writer_loop, WriterLoop::start(*runtime, setup.seed_addresses));
  LiveCounters& counters = shared_state.counters[generator_index];
  AnswerChecker checker(counters);
  DriverContext context{workload, *runtime,     read_client, *writer_loop,
                        checker,  shared_state, counters,    make_empty_statistics(workload)};
  std::vector<const DatabaseSpec*> specs;
  std::deque<AppendPipeline> pipelines;
  std::deque<DatabaseDriver> drivers;
  for (size_t index = generator_index; index < databases.size();
       index += workload.generator_count) {
    const DatabaseSpec& spec = *specs.emplace_back(&databases[index]);
    drivers.emplace_back(context, spec, pipelines.emplace_back(workload, spec));
  }
  {
    const BackgroundPool pool = start_background_pool(specs, pipelines, checker);
    RETURN_IF_ERROR(socket.send_message(preload_databases(*runtime, drivers, setup.name_suffix)));
    ASSIGN_OR_RETURN(const StartCommand start,
                     runtime->run_task(receive_start_command(*runtime, socket)));
    context.window.start_time = TimePoint(Duration(start.measurement_start_ns));
    context.window.end_time = context.window.get_time_at(workload.duration_seconds);
    if (setup.busy_polls) {
      runtime->set_busy_poll_duration(kBusyPollDuration);
      writer_loop->set_busy_poll_duration(kBusyPollDuration);
    }
    run_load(*runtime, drivers, context.statistics);
  }
  checker.check_queued_answers();
  std::vector<std::string>& messages = context.statistics.error_messages;
  const std::vector<std::string> wrong_read_messages = checker.get_messages();
  messages.insert(messages.begin(), wrong_read_messages.begin(), wrong_read_messages.end());
  return socket.send_message(PhaseReply{.statistics = std::move(context.statistics)});
}

}  // namespace pagestore::bench
