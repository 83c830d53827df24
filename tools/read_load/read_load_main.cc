// Loads databases and runs checked read loads on a local cluster. README.md has the commands.
#include <sched.h>

#include <future>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>

#include "net/system_runtime.h"
#include "node/local_cluster.h"
#include "security/credentials.h"
#include "tools/bench/clock.h"
#include "tools/read_load/reader.h"

namespace pagestore::read_load {
namespace {

using Json = nlohmann::json;
using ReaderFuture = std::future<Result<ReaderStatistics>>;

constexpr Duration kConnectDuration = 100ms;
constexpr Duration kReaderPollDuration = 2ms;

// A client with its own event loop.
struct Session {
  static Result<std::unique_ptr<Session>> create(const LocalClusterStatus& cluster) {
    ASSIGN_OR_RETURN(CredentialsPtr credentials,
                     Credentials::load_client(
                         ClientCredentialSources::locate_files(cluster.authority_directory)));
    ASSIGN_OR_RETURN(auto runtime, SystemRuntime::create(std::move(credentials)));
    return std::make_unique<Session>(std::move(runtime), cluster);
  }
  Session(std::unique_ptr<SystemRuntime> new_runtime, const LocalClusterStatus& cluster)
      : runtime(std::move(new_runtime)),
        endpoint(RpcEndpoint::create(*runtime)),
        client(*runtime, *endpoint, {.seed_addresses = cluster.get_seed_addresses()}) {}

  std::unique_ptr<SystemRuntime> runtime;
  std::unique_ptr<RpcEndpoint> endpoint;
  Client client;
};

Result<ReaderStatistics> run_reader_thread(const LocalClusterStatus& cluster, int cpu, bool polls,
                                           ReaderOptions options) {
  cpu_set_t cpus{};
  CPU_SET(cpu, &cpus);
  if (::sched_setaffinity(0, sizeof(cpus), &cpus) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot run on cpu={}", cpu);
  }
  ASSIGN_OR_RETURN(const auto session, Session::create(cluster));
  if (polls) session->runtime->set_busy_poll_duration(kReaderPollDuration);
  return session->runtime->run_task(
      run_reader(*session->runtime, session->client, std::move(options)));
}

Result<Json> describe_stream(std::vector<ReaderFuture>& threads, double seconds) {
  ReaderStatistics total;
  for (ReaderFuture& thread : threads) {
    ASSIGN_OR_RETURN(const ReaderStatistics statistics, thread.get());
    total.add_statistics(statistics);
  }
  return Json{{"pages_per_s", std::llround(total.page_count / seconds)},
              {"p50_us", total.latency_us.get_quantile(0.5)},
              {"p99_us", total.latency_us.get_quantile(0.99)},
              {"p999_us", total.latency_us.get_quantile(0.999)},
              {"wrong_page_count", total.wrong_page_count},
              {"failed_read_count", total.failed_read_count},
              {"first_error", total.first_error}};
}

void print_line(const Json& document) { std::cout << document << '\n' << std::flush; }

class LoadDriver {
 public:
  LoadDriver(const LocalClusterStatus& cluster, Session& session)
      : cluster_(cluster), session_(session) {}

  Result<Json> run_command(const Json& command) {
    return command.contains("streams") ? measure_streams(command) : load_database(command);
  }

 private:
  Result<Json> load_database(const Json& command) {
    const std::string name = command.at("database");
    Dataset& dataset =
        datasets_
            .try_emplace(name, *session_.runtime, *session_.endpoint, command.at("size_mib"),
                         command.at("zipf_exponent"), ++seed_)
            .first->second;
    RETURN_IF_ERROR(session_.runtime->run_task(dataset.load_database(
        session_.client, {.name = name, .shard_count = command.at("shard_count")},
        command.value("update_mib", 0) * kMiB)));
    return Json{{"relation_page_count", dataset.get_relation_snapshot().probes.size()}};
  }

  // options has the times, and the plan if the stream follows one.
  std::vector<ReaderFuture> start_stream(const Json& stream, ReaderOptions options) {
    const std::vector<int> cpus = stream.at("cpus");
    options.database_name = stream.at("database");
    options.reads_per_second = stream.value("reads_per_s", 0.0) / cpus.size();
    options.depth = stream.value("depth", 1);
    options.pages_per_read = stream.value("pages_per_read", 1);
    options.seed = ++seed_;
    options.thread_count = cpus.size();
    if (options.ingest_plan == nullptr) {
      const Snapshot& snapshot = datasets_.at(options.database_name).get_relation_snapshot();
      options.lsn = snapshot.lsn;
      options.probes =
          std::span(snapshot.probes)
              .first(std::min(stream.value("page_count", SIZE_MAX), snapshot.probes.size()));
    }
    std::vector<ReaderFuture> threads;
    for (const int cpu : cpus) {
      options.thread_index = threads.size();
      threads.push_back(std::async(std::launch::async, run_reader_thread, std::cref(cluster_), cpu,
                                   stream.value("polls", false), options));
    }
    return threads;
  }

  Task<Status> announce_measurement(TimePoint measurement_time, Dataset& dataset,
                                    IngestPlan* plan) {
    Runtime& runtime = *session_.runtime;
    TaskGroup tasks;
    const Future<Status> ingest = plan == nullptr
                                      ? make_ready_future(Status())
                                      : start_task(runtime, tasks, dataset.run_ingest(*plan));
    co_await sleep_for(runtime, measurement_time - runtime.get_time());
    print_line({{"is_measuring", true}});
    co_return co_await ingest;
  }

  Result<Json> measure_streams(const Json& command) {
    const Json& streams = command.at("streams");
    const double seconds = command.at("seconds");
    const Duration warmup = bench::to_duration(command.at("warmup_seconds"));
    const Duration duration = warmup + bench::to_duration(seconds);
    for (const Json& stream : streams) {
      std::ignore = datasets_.at(stream.at("database")).get_relation_snapshot();
    }
    Dataset& dataset = datasets_.at(streams.at(0).at("database"));
    std::unique_ptr<IngestPlan> plan;
    if (const double rate = command.value("ingest_mb_per_s", 0.0); rate > 0) {
      plan = dataset.plan_ingest(kConnectDuration + duration, rate * 1e6,
                                 streams[0].at("reads_per_s"));
    }
    const TimePoint start_time = bench::get_current_time() + kConnectDuration;
    ReaderOptions options{.ingest_plan = plan.get(),
                          .start_time = start_time,
                          .measurement_time = start_time + warmup,
                          .end_time = start_time + duration};
    std::vector<std::vector<ReaderFuture>> threads_by_stream;
    for (const Json& stream : streams) {
      threads_by_stream.push_back(start_stream(stream, options));
      options.ingest_plan = nullptr;
    }
    RETURN_IF_ERROR(session_.runtime->run_task(
        announce_measurement(options.measurement_time, dataset, plan.get())));
    Json results = Json::array();
    for (std::vector<ReaderFuture>& threads : threads_by_stream) {
      ASSIGN_OR_RETURN(Json result, describe_stream(threads, seconds));
      results.push_back(std::move(result));
    }
    return results;
  }

  const LocalClusterStatus& cluster_;
  Session& session_;
  std::map<std::string, Dataset> datasets_;
  uint64_t seed_ = 0;
};

Status run_commands(const std::string& cluster_directory) {
  ASSIGN_OR_RETURN(const LocalClusterStatus cluster, LocalCluster(cluster_directory).get_status());
  ASSIGN_OR_RETURN(const auto session, Session::create(cluster));
  LoadDriver driver(cluster, *session);
  for (std::string line; std::getline(std::cin, line);) {
    try {
      ASSIGN_OR_RETURN(const Json result, driver.run_command(Json::parse(line)));
      print_line(result);
    } catch (const std::exception& error) {
      return make_error(ErrorCode::kInvalidArgument, "invalid command {}: {}", line, error.what());
    }
  }
  return {};
}

}  // namespace
}  // namespace pagestore::read_load

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    std::cerr << "Usage: read_load CLUSTER_DIRECTORY < COMMANDS\n";
    return 2;
  }
  const pagestore::Status status = pagestore::read_load::run_commands(arguments[1]);
  if (!status) std::cerr << to_string(status.error()) << '\n';
  return status ? 0 : 1;
}
