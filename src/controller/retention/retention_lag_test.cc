// The intervals between the advances of retention, with a slow object store.
#include <gtest/gtest-spi.h>

#include "controller/testing/cluster_fixture.h"
#include "protocol/merge_messages.h"

namespace pagestore {
namespace {

class RetentionLagTest : public ClusterFixture {
 protected:
  RetentionLagTest() {
    start_cluster();
    create_database(4, /*retention_seconds=*/1);
    ServiceFaults& faults = simulator_.get_object_store_state().faults;
    faults.min_latency = 30ms;
    faults.max_latency = 100ms;
  }

  Task<> split_and_merge_repeatedly() {
    for (ShardId shard_id{1};;) {
      const auto split = co_await client_.split_shard({.name = kName, .shard_id = shard_id});
      CHECK(split, "{}", split.error());
      const MergeShardsRequest request{node_.get_runtime().get_random(), kName, split->left_id,
                                       split->right_id};
      const auto merge = co_await client_.call_controller(request, kMaxShardOperationTime);
      CHECK(merge, "{}", merge.error());
      shard_id = merge->shard.id;
    }
  }

  // Returns the longest time without an advance of the retention LSN, during 90 s of appends.
  Duration measure_longest_interval() {
    Duration longest_interval{};
    Lsn retention_lsn;
    TimePoint advance_time = simulator_.get_time();
    for (const TimePoint end_time = advance_time + 90s; simulator_.get_time() < end_time;) {
      append_log();
      simulator_.run_for(200ms);
      longest_interval = std::max(longest_interval, simulator_.get_time() - advance_time);
      const Lsn lsn = read_database().retention.lsn;
      if (std::exchange(retention_lsn, lsn) != lsn) advance_time = simulator_.get_time();
    }
    return longest_interval;
  }
};

TEST_F(RetentionLagTest, RetentionAdvancesWithASlowObjectStore) {
  EXPECT_LT(measure_longest_interval(), 30s);
}

// An open bug: journal/reconciler.md, "Lag of retention".
TEST_F(RetentionLagTest, RetentionAdvancesDuringConsecutiveMerges) {
  tasks_.spawn(split_and_merge_repeatedly());
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(measure_longest_interval(), 30s), "measure_longest_interval");
}

}  // namespace
}  // namespace pagestore
