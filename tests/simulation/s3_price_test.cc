// What the requests of a cluster cost at the prices of deploy/sizing.md.
#include <set>

#include "tests/simulation/s3_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

constexpr double kWriteDollars = 5e-6;
constexpr double kReadDollars = 4e-7;  // Also counted for each DELETE, which is free.

class S3PriceTest : public S3ClusterFixture {
 protected:
  S3PriceTest() {
    options.controller.ping_interval = 800ms;
    options.controller.suspicion_timeout = 3s;
  }

  void start_servers(int shard_server_count) {
    start_cluster();
    for (int number = 2; number <= shard_server_count; ++number) {
      add_server(fmt::format("shard{}", number).c_str(), NodeRole::kShardServer);
    }
    simulator.run_for(3s);
  }

  double measure_dollars(Duration duration) {
    const uint64_t first_call_count = store.call_count;
    const uint64_t first_write_count = store.write_or_list_count;
    simulator.run_for(duration);
    const auto write_count = static_cast<double>(store.write_or_list_count - first_write_count);
    const auto call_count = static_cast<double>(store.call_count - first_call_count);
    fmt::print("call_count={} write_or_list_count={}\n", call_count, write_count);
    return kWriteDollars * write_count + kReadDollars * (call_count - write_count);
  }

  // With a log of 128 MB/s. Includes the markers, which the whole cluster shares.
  double measure_dollars_per_gigabyte(uint32_t shard_count, int shard_server_count) {
    scale_log_options();
    StorageOptions& storage = options.shard.storage;
    for (size_t* size : {&storage.flush_threshold_bytes, &storage.log_bytes_per_aged_flush,
                         &storage.max_unflushed_log_bytes, &storage.target_file_bytes}) {
      *size /= kScaleDivisor;
    }
    start_servers(shard_server_count);
    Source& source =
        create_source({.name = "busy", .shard_count = shard_count, .stripe_size_pages = 1});
    source.page_count = 1 << 20;
    tasks.spawn(append_rows(source, 125, 250ms));
    simulator.run_for(70s);
    const Lsn first_lsn = source.wal.get_cursor().end_lsn;
    const double dollars = measure_dollars(180s);
    const double gigabytes = 1e-9 * kScaleDivisor * (source.wal.get_cursor().end_lsn - first_lsn);
    fmt::print("dollars_per_gigabyte={:.4f}\n", dollars / gigabytes);
    return dollars / gigabytes;
  }
};

TEST_F(S3PriceTest, GigabyteOfLogOn8Shards) {
  EXPECT_LT(measure_dollars_per_gigabyte(8, 8), 0.0015);
}

TEST_F(S3PriceTest, GigabyteOfLogOn384Shards) {
  EXPECT_LT(measure_dollars_per_gigabyte(384, 48), 0.0036);
}

// The journals recycle every 40 s.
TEST_F(S3PriceTest, BusyNeighborCausesNoFlushOfSlowDatabase) {
  options.log.segment_bytes = 128 * kKiB;
  options.log.max_frame_bytes = 64 * kKiB;
  options.log.retained_journal_bytes = 4 * kMiB;
  start_servers(8);
  Source& slow = create_source({.name = "slow", .shard_count = 8, .stripe_size_pages = 1});
  tasks.spawn(append_rows(slow, 3, 1s));
  tasks.spawn(append_rows(create_source({.name = "busy", .shard_count = 1}), 100, 1s));
  const std::string prefix = fmt::format("databases/{}/", slow.database->get_route().database_id);
  std::set<std::string> names;
  for (int step = 0; step < 900; ++step) {
    simulator.run_for(1s);
    for (const auto& [name, content] : store.objects) {
      if (name.starts_with(prefix) && !content.empty()) names.insert(name);
    }
  }
  fmt::print("object_count={}\n", names.size());
  // An archive object in 3.5 to 5 minutes, and at most one flush of each shard, with three objects.
  EXPECT_GE(names.size(), 3);
  EXPECT_LE(names.size(), 5 + 8 * 3);
}

}  // namespace
}  // namespace pagestore::simulation
