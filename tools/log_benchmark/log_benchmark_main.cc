// Measures three log workers on loopback with their disks in $TMPDIR, without shards.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "metadata/route_fixture.h"
#include "net/temporary_directory.h"
#include "protocol/node_messages.h"
#include "tools/generator/compute.h"
#include "tools/log_benchmark/server_thread.h"

namespace pagestore::log_benchmark {
namespace {

constexpr Duration kTimeout = 60s;
constexpr DatabaseId kDatabaseId{1};

struct Settings {
  double megabytes_per_second = 240;
  size_t append_bytes = 64'000;
  size_t total_megabytes = 1500;
  size_t warm_up_megabytes = 0;
  bool skips_floor = false;
  size_t max_pending_count = 256;
  size_t idle_log_count = 0;
  size_t busy_poll_us = 0;
  size_t repetition_count = 1;
  LogOptions log;
};

class Cluster {
 public:
  Cluster(SystemRuntime& runtime, const Settings& settings, bool serves_floor)
      : runtime_(runtime), settings_(settings), endpoint_(RpcEndpoint::create(runtime)) {
    for (size_t index = 0; index < 3; ++index) {
      const std::string name = fmt::format("log{}", index);
      servers_.push_back(std::make_unique<ServerThread>(
          ServerThread::Options{.node = {name, 1, name, 1},
                                .root_directory = directory_.get_path(),
                                .busy_poll_duration = settings.busy_poll_us * 1us,
                                .serves_floor = serves_floor,
                                .log = settings.log},
          metadata_store_));
      members_.push_back(servers_.back()->get_member());
    }
  }

  // Appoints the leaders of log_count logs, and returns when all answer. leader_count servers from
  // first_leader_index share the logs.
  Task<bool> appoint_leaders(size_t log_count, size_t first_leader_index, size_t leader_count) {
    const auto get_leader = [&](uint64_t number) -> ServerThread& {
      return *servers_[first_leader_index + (number - 1) % leader_count];
    };
    UpdateRoutesRequest update;
    ++epoch_;
    for (uint64_t number = 1; number <= log_count; ++number) {
      const NodeIdentity& leader = get_leader(number).get_options().node;
      DatabaseRoute route{
          .database_id = DatabaseId{number},
          .map = *make_initial_map(8, kDefaultStripeSizePages),
          .log = {epoch_, leader.name, /*leader_worker_index=*/0, leader.incarnation, members_}};
      update.routes.push_back((co_await store_route(metadata_store_, route)).value());
    }
    start_time_ = runtime_.get_time();
    std::vector<Task<bool>> requests;
    for (const auto& server : servers_) {
      if (server) requests.push_back(call_until_success(*server, update));
    }
    co_await wait_for_all(runtime_, std::exchange(requests, {}));
    for (uint64_t number = 1; number <= log_count; ++number) {
      requests.push_back(
          call_until_success(get_leader(number), GetLogStatusRequest{DatabaseId{number}}));
      if (requests.size() == 256 || number == log_count) {
        co_await wait_for_all(runtime_, std::exchange(requests, {}));
      }
    }
    co_return true;
  }

  void measure_idle_logs() {
    const size_t log_count = settings_.idle_log_count;
    const auto measure = [&](const char* name, size_t first_leader_index, Duration earlier = {}) {
      runtime_.run_task(appoint_leaders(log_count, first_leader_index, 3 - first_leader_index));
      fmt::print("{} log_count={}: {} ms\n", name, log_count,
                 (earlier + runtime_.get_time() - start_time_) / 1ms);
    };
    measure("create", 0);
    const TimePoint restart_time = runtime_.get_time();
    for (auto& server : servers_) {
      ServerThread::Options options = server->get_options();
      ++options.node.incarnation;
      server.reset();
      server = std::make_unique<ServerThread>(options, metadata_store_);
    }
    for (const auto& server : servers_)
      runtime_.run_task(call_until_success(*server, PingRequest{}));
    fmt::print("restart until ping: {} ms\n", (runtime_.get_time() - restart_time) / 1ms);
    measure("elect after restart", 0);
    std::this_thread::sleep_for(2s);
    servers_[0].reset();
    measure("elect without one server", 1);
  }

  // Sends at the configured rate, and measures each latency from the time the append was due.
  template <typename MakeRequest>
  Task<bool> measure_appends(const char* name, const std::vector<WalChunk>& chunks,
                             MakeRequest make_request) {
    const Duration leader_cpu_time = servers_[0]->get_cpu_time();
    const Duration follower_cpu_time = servers_[1]->get_cpu_time();
    const TimePoint start_time = runtime_.get_time();
    Semaphore permits(runtime_, settings_.max_pending_count);
    TaskGroup responses;
    size_t byte_count = 0;
    for (const WalChunk& chunk : chunks) {
      Semaphore::Permit permit = co_await permits.acquire();
      TimePoint due_time = runtime_.get_time();
      if (settings_.megabytes_per_second > 0) {
        due_time =
            start_time + Duration(static_cast<int64_t>(1000.0 * static_cast<double>(byte_count) /
                                                       settings_.megabytes_per_second));
        co_await sleep_for(runtime_, due_time - runtime_.get_time());
      }
      byte_count += chunk.bytes.size();
      responses.spawn(record_latency(
          endpoint_->call(members_[0].location.address, make_request(chunk), kTimeout), due_time,
          std::move(permit)));
    }
    while (responses.get_task_count() > 0) co_await sleep_for(runtime_, 1ms);
    const double seconds = (runtime_.get_time() - start_time) / 1.0s;
    latencies_.erase(latencies_.begin(), latencies_.begin() + latencies_.size() *
                                                                  settings_.warm_up_megabytes /
                                                                  settings_.total_megabytes);
    std::ranges::sort(latencies_);
    const auto get_us = [&](size_t permille) {
      return latencies_[latencies_.size() * permille / 1000] / 1us;
    };
    fmt::print(
        "{:<5} {:4.0f} MB/s  p50 {:5} us  p90 {:5} us  p99 {:6} us  p99.9 {:6} us  "
        "leader {:.2f} cores  follower {:.2f} cores\n",
        name, static_cast<double>(byte_count) / seconds / 1e6, get_us(500), get_us(900),
        get_us(990), get_us(999), (servers_[0]->get_cpu_time() - leader_cpu_time) / 1.0s / seconds,
        (servers_[1]->get_cpu_time() - follower_cpu_time) / 1.0s / seconds);
    co_return true;
  }

  Task<bool> measure_log(const std::vector<WalChunk>& chunks) {
    co_await appoint_leaders(1, 0, 1);
    co_await call_until_success(*servers_[0], OpenWriterRequest{kDatabaseId});
    co_return co_await measure_appends(
        "log", chunks, [sequence = uint64_t{0}](const WalChunk& chunk) mutable {
          return AppendRequest{kDatabaseId, 1, {1, ++sequence, chunk}};
        });
  }

  Task<bool> measure_floor(const std::vector<WalChunk>& chunks) {
    return measure_appends("floor", chunks, [this](const WalChunk& chunk) {
      return FloorRequest{{members_[1].location.address, members_[2].location.address},
                          chunk.bytes};
    });
  }

 private:
  template <typename Request>
  Task<bool> call_until_success(ServerThread& server, Request request) {
    const TimePoint deadline = runtime_.get_time() + kTimeout;
    while (true) {
      const auto response =
          co_await endpoint_->call(server.get_options().address, request, kTimeout);
      if (response) co_return true;
      CHECK(runtime_.get_time() < deadline, "{}", response.error());
      co_await sleep_for(runtime_, 1ms);
    }
  }

  template <typename T>
  Task<> record_latency(Future<T> future, TimePoint due_time,
                        [[maybe_unused]] Semaphore::Permit permit) {
    const T response = co_await future;
    CHECK(response, "{}", response.error());
    latencies_.push_back(runtime_.get_time() - due_time);
  }

  SystemRuntime& runtime_;
  const Settings& settings_;
  TemporaryDirectory directory_;
  SharedMetadataStore metadata_store_;
  std::vector<std::unique_ptr<ServerThread>> servers_;
  std::vector<LogMember> members_;
  std::unique_ptr<RpcEndpoint> endpoint_;
  uint64_t epoch_ = 0;
  TimePoint start_time_;
  std::vector<Duration> latencies_;
};

std::vector<WalChunk> generate_chunks(const Settings& settings) {
  generator::Compute compute(
      {.page_count = 2000, .mix = generator::kTpcbMix, .emits_digests = false});
  std::vector<WalChunk> chunks;
  for (size_t byte_count = 0; byte_count < settings.total_megabytes * 1'000'000;) {
    chunks.push_back(compute.generate_nonempty_append(settings.append_bytes).chunk);
    byte_count += chunks.back().bytes.size();
  }
  return chunks;
}

void run_benchmark(const Settings& settings) {
  const auto runtime = SystemRuntime::create().value();
  runtime->set_busy_poll_duration(1ms);
  if (settings.idle_log_count > 0) return Cluster(*runtime, settings, false).measure_idle_logs();
  const std::vector<WalChunk> chunks = generate_chunks(settings);
  for (size_t repetition = 0; repetition < settings.repetition_count; ++repetition) {
    for (const bool serves_floor : {true, false}) {
      if (serves_floor && settings.skips_floor) continue;
      Cluster cluster(*runtime, settings, serves_floor);
      runtime->run_task(serves_floor ? cluster.measure_floor(chunks) : cluster.measure_log(chunks));
    }
  }
}

}  // namespace
}  // namespace pagestore::log_benchmark

int main(int argument_count, char** arguments) {
  pagestore::log_benchmark::Settings settings;
  CLI::App app("Measures commit latency against a bare replicator, or the elections of idle logs.");
  app.option_defaults()->always_capture_default();
  app.add_option("--rate", settings.megabytes_per_second, "MB/s of WAL; 0 is a closed loop");
  app.add_option("--append-bytes", settings.append_bytes)->check(CLI::PositiveNumber);
  app.add_option("--total-megabytes", settings.total_megabytes)->check(CLI::PositiveNumber);
  app.add_option("--max-pending", settings.max_pending_count)->check(CLI::PositiveNumber);
  app.add_option("--repetitions", settings.repetition_count);
  app.add_option("--busy-poll-us", settings.busy_poll_us);
  app.add_option("--concurrent-writes", settings.log.max_concurrent_writes)
      ->check(CLI::PositiveNumber);
  app.add_option("--archive-object-bytes", settings.log.archive_object_bytes)
      ->check(CLI::PositiveNumber);
  app.add_option("--retained-journal-bytes", settings.log.retained_journal_bytes);
  app.add_option("--max-spare-segments", settings.log.max_spare_segment_count);
  app.add_option("--warm-up-megabytes", settings.warm_up_megabytes, "Left out of the latencies");
  app.add_flag("--no-floor", settings.skips_floor);
  app.add_option("--idle-logs", settings.idle_log_count, "Measure this many idle logs instead");
  CLI11_PARSE(app, argument_count, arguments);
  if (settings.warm_up_megabytes >= settings.total_megabytes) {
    return app.exit(CLI::ValidationError("--warm-up-megabytes", "must be below --total-megabytes"));
  }
  spdlog::set_level(spdlog::level::err);
  pagestore::log_benchmark::run_benchmark(settings);
}
