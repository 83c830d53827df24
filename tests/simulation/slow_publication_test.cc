// A slow writer, and a shard server that has to wait for its publications while it catches up.
#include <gtest/gtest-spi.h>

#include "postgres/wal_test_support.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

class SlowPublicationTest : public SmallClusterFixture {
 protected:
  // Returns true if the acknowledged LSN is readable within 2 s, read_delay after an outage of 3 s.
  bool is_readable_after_restart(uint64_t max_unpublished_bytes, Duration read_delay = 5s) {
    options.shard.storage.write_buffer_bytes = 128 * kKiB;
    options.shard.storage.flush_threshold_bytes = 32 * kKiB;
    options.shard.storage.max_unpublished_bytes = max_unpublished_bytes;
    options.stream.catch_up_step_bytes = 8 * kKiB;
    ServiceFaults& store_faults = simulator.get_object_store_state().faults;
    store_faults.min_latency = store_faults.max_latency = 40ms;
    SimulatedServer& shard_server = start_cluster();
    const auto database =
        simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
    const auto writer = simulator.run_task(database->open_writer()).value();
    TaskGroup tasks;
    tasks.spawn(append_repeatedly(*writer));
    simulator.run_for(1s);
    shard_server.crash(CrashKind::kProcessKill);
    simulator.run_for(3s);
    shard_server.start();
    simulator.run_for(read_delay);
    const PageKey key{postgres::test_support::kRelation, Fork::kMain, 0};
    return simulator
        .run_task(database->get_page(key, acknowledged_lsn_, {}, simulator.get_time() + 2s))
        .has_value();
  }

 private:
  // Appends about 350 kB/s of incompressible rows.
  Task<> append_repeatedly(Writer& writer) {
    postgres::WalWriter wal_writer(postgres::make_initial_cursor());
    EXPECT_TRUE(co_await writer.append(ImportEnd{wal_writer.get_cursor()}));
    for (std::string row(4000, 0);;) {
      std::ranges::generate(row, [this] { return static_cast<char>(runtime.get_random()); });
      const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
      append_record(wal_writer, postgres::test_support::make_insert(0, 1, row));
      acknowledged_lsn_ =
          (co_await writer.append(WalChunk{start_lsn, wal_writer.take_chunk()})).value();
      co_await sleep_for(runtime, 10ms);
    }
  }

  Lsn acknowledged_lsn_;
};

TEST_F(SlowPublicationTest, ShardWithSpareDiskCatchesUp) {
  EXPECT_TRUE(is_readable_after_restart(16 * kMiB));
}

// The shard ingests 85 kB/s, of which a quarter reduces its lag of 3 MB.
TEST_F(SlowPublicationTest, ShardThatIngestsLessThanTheWriterSendsSlowsItAndCatchesUp) {
  EXPECT_TRUE(is_readable_after_restart(128 * kKiB, 180s));
}

// An open bug: journal/bugs/bug-slow-publications-prolong-lag.md.
TEST_F(SlowPublicationTest, ShardAtItsLimitOfUnpublishedBytesCatchesUp) {
  const bool is_readable = is_readable_after_restart(128 * kKiB);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");
}

}  // namespace
}  // namespace pagestore::simulation
