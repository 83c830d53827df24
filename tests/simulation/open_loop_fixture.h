// The base of the tests that offer a fixed rate of appends and of checked reads to one database.
#pragma once

#include "postgres/page_mask.h"
#include "tests/simulation/small_cluster_fixture.h"
#include "tools/generator/compute.h"

namespace pagestore::simulation {

struct Load {
  double log_bytes_per_second = 0;
  double reads_per_second = 0;
};

struct Measurement {
  Load completed;
  size_t failed_read_count = 0;
  std::vector<Duration>
      read_durations;  // Of the answered reads that were sent during the measurement.
  Duration max_failure_duration{};

  [[nodiscard]] Duration get_read_quantile(double fraction) const {
    if (read_durations.empty()) return Duration::max();
    std::vector<Duration> sorted = read_durations;
    std::ranges::sort(sorted);
    return sorted[static_cast<size_t>(fraction * static_cast<double>(sorted.size() - 1))];
  }
};

class OpenLoopFixture : public SmallClusterFixture {
 protected:
  static constexpr Duration kAppendInterval = 5ms;
  static constexpr Duration kReadTimeout = 2s;
  static constexpr size_t kMaxUnacknowledgedBytes = kMiB;
  static constexpr uint32_t kProbeCount = 32;

  explicit OpenLoopFixture(const generator::ComputeOptions& compute_options, uint64_t seed = 1)
      : SmallClusterFixture(seed), compute(compute_options) {}

  // Creates and fills the database on the running cluster.
  void start_load(const CreateDatabaseRequest& request, Load initial_load) {
    load = initial_load;
    database = simulator.run_task(client->create_database(request)).value();
    writer = simulator.run_task(database->open_writer()).value();
    while (!compute.is_preloaded()) simulator.run_task(append_once(kMiB));
    simulator.run_task(append_once(kKiB));
    tasks.spawn(append_repeatedly());
    tasks.spawn(read_repeatedly());
  }

  Task<> append_once(size_t byte_count) {
    generator::ProbeCounts probe_counts;
    const auto kind_index = static_cast<size_t>(probe_kind);
    probe_counts.by_kind[kind_index] = kProbeCount;
    generator::Append append = compute.generate_nonempty_append(byte_count, probe_counts);
    byte_count = append.chunk.bytes.size();
    unacknowledged_bytes += byte_count;
    const Result<Lsn> lsn = co_await writer->append(std::move(append.chunk));
    CHECK(lsn, "{}", lsn.error());
    unacknowledged_bytes -= byte_count;
    current.completed.log_bytes_per_second += static_cast<double>(byte_count);
    acknowledged_lsn = append.end_lsn;
    probes = std::move(append.probes.by_kind[kind_index]);
  }

  // Like a compute whose transactions wait for their commits.
  Task<> append_repeatedly() {
    while (true) {
      co_await sleep_for(runtime, kAppendInterval);
      if (unacknowledged_bytes >= kMaxUnacknowledgedBytes) continue;
      tasks.spawn(append_once(std::llround(load.log_bytes_per_second * kAppendInterval / 1s)));
    }
  }

  Task<> read_repeatedly() {
    for (size_t index = 0;; ++index) {
      co_await sleep_for(runtime, std::chrono::round<Duration>(1s / load.reads_per_second));
      tasks.spawn(read_once(probes[index % probes.size()]));
    }
  }

  Task<> read_once(generator::Probe probe) {
    const TimePoint send_time = runtime.get_time();
    const Result<PageData> page =
        co_await database->get_page(probe.key, acknowledged_lsn, {}, send_time + read_timeout);
    const Duration duration = runtime.get_time() - send_time;
    if (!page) {
      ++current.failed_read_count;
      current.max_failure_duration = std::max(current.max_failure_duration, duration);
      co_return;
    }
    EXPECT_EQ(postgres::compute_page_digest(probe.key.fork,
                                            *reinterpret_cast<const Page*>(page->bytes.data())),
              probe.expected_value);
    ++current.completed.reads_per_second;
    if (send_time >= start_time) current.read_durations.push_back(duration);
  }

  Measurement measure_load(Load new_load, Duration duration) {
    load = new_load;
    current = {};
    start_time = simulator.get_time();
    simulator.run_for(duration);
    current.completed.log_bytes_per_second /= duration / 1.0s;
    current.completed.reads_per_second /= duration / 1.0s;
    return current;
  }

  generator::Compute compute;
  std::unique_ptr<Database> database;
  std::unique_ptr<Writer> writer;
  generator::ProbeKind probe_kind = generator::ProbeKind::kSkewedPage;
  Load load;
  Duration read_timeout = kReadTimeout;
  size_t unacknowledged_bytes = 0;
  Lsn acknowledged_lsn;
  std::vector<generator::Probe> probes;
  TimePoint start_time;
  Measurement current;
  TaskGroup tasks;
};

}  // namespace pagestore::simulation
