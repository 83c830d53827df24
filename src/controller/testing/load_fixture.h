// A simulated cluster with a read load.
#pragma once

#include "controller/testing/cluster_fixture.h"
#include "protocol/node_messages.h"

namespace pagestore {

class LoadFixture : public ClusterFixture {
 protected:
  static constexpr int kWorkerReadsPerSecond = 500;

  LoadFixture() {
    options_.controller.worker_reads_per_second = kWorkerReadsPerSecond;
    // One audit window reads as many pages as a fifth of this capacity.
    options_.shard.auditor.interval = 1h;
  }

  // Every shard answers for pages that do not exist, so any number of stripes is available.
  std::vector<PageKey> list_keys(uint32_t shard_id, size_t stripe_count) {
    const HashRange range = read_database().map.find_shard(ShardId{shard_id})->range;
    const ForkId fork_id = compute_.list_forks().front();
    std::vector<PageKey> keys;
    for (BlockNumber block = 0; keys.size() < stripe_count; block += kStripeSizePages) {
      const PageKey key = make_page_key(fork_id, block);
      if (range.contains(compute_stripe_hash(key, kStripeSizePages))) keys.push_back(key);
    }
    return keys;
  }

  Task<> read_key(PageKey key, Lsn lsn) { EXPECT_SUCCESS(co_await database_->get_page(key, lsn)); }

  Task<> read_keys(std::vector<PageKey> keys, double load) {
    Runtime& runtime = node_.get_runtime();
    const Duration interval = Duration(1s) / static_cast<int>(load * kWorkerReadsPerSecond);
    while (true) {
      co_await sleep_for(runtime, interval);
      tasks_.spawn(read_key(keys[runtime.get_random() % keys.size()], read_lsn_));
    }
  }

  void start_reads(std::vector<PageKey> keys, double load) {
    read_lsn_ = append_log();
    readers_.spawn(read_keys(std::move(keys), load));
  }

  // Appends every 100 ms, so that reads follow the cutovers, until condition holds.
  Duration run_until(absl::FunctionRef<bool()> condition, Duration timeout = 60s) {
    return wait_until(
        [&] {
          read_lsn_ = append_log();
          simulator_.run_for(90ms);
          return condition();
        },
        timeout);
  }
  void run_for(Duration duration) {
    const TimePoint end_time = simulator_.get_time() + duration;
    run_until([&] { return simulator_.get_time() >= end_time; }, 2 * duration);
  }

  std::map<WorkerId, double> sample_worker_loads() {
    std::map<WorkerId, double> loads;
    for (auto& [name, server] : servers_) {
      if (server.get_role() != NodeRole::kShardServer) continue;
      const auto addresses = read_record<NodeRecord>(make_node_key(name)).record.worker_addresses;
      for (uint32_t index = 0; index < addresses.size(); ++index) {
        const auto response =
            simulator_.run_task(endpoint_->call(addresses[index], PingRequest{}, 1s));
        for (const ShardActivity& shard : response->shards) {
          loads[{name, index}] +=
              static_cast<double>(shard.reads_per_second) / kWorkerReadsPerSecond;
        }
      }
    }
    return loads;
  }
  // Returns the read load of each shard worker that has one, as the median of three seconds.
  std::map<WorkerId, double> measure_worker_loads() {
    std::map<WorkerId, std::array<double, 3>> samples;
    for (size_t index = 0; index < 3; ++index) {
      run_for(1s);
      for (const auto& [worker, load] : sample_worker_loads()) samples[worker].at(index) = load;
    }
    std::map<WorkerId, double> loads;
    for (auto& [worker, values] : samples) {
      std::ranges::sort(values);
      if (values[1] > 0) loads[worker] = values[1];
    }
    return loads;
  }

  Lsn read_lsn_;
  TaskGroup readers_;
};

}  // namespace pagestore
