#include "controller/testing/cluster_fixture.h"

namespace pagestore {
namespace {

class LeaseClockTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster();
    create_database(1, /*retention_seconds=*/1);
    lease_lsn_ = append_log();
  }

  void grant_lease(uint64_t duration_seconds, Duration clock_offset) {
    get_server("c1").get_node().set_clock_offset(clock_offset);
    EXPECT_SUCCESS(
        call_controller(LeaseLsnRequest{get_database_id(), lease_lsn_, duration_seconds}));
    get_server("c1").get_node().set_clock_offset({});
  }
  bool is_retained_after(Duration duration) {
    for (; duration > 0s; duration -= 1s) {
      append_log();
      simulator_.run_for(1s);
    }
    return read_database().retention.lsn <= lease_lsn_;
  }

  Lsn lease_lsn_;
};

TEST_F(LeaseClockTest, LeaseFromFutureClockEndsAfterTakeover) {
  grant_lease(30, 24h);
  kill_node("c1");
  EXPECT_TRUE(is_retained_after(25s));
  EXPECT_FALSE(is_retained_after(25s));
}

TEST_F(LeaseClockTest, ExtensionOfLeaseFromFutureClockHasItsWholeDuration) {
  grant_lease(30, 24h);
  EXPECT_TRUE(is_retained_after(25s));
  grant_lease(60, 0s);
  grant_lease(1, 0s);
  EXPECT_TRUE(is_retained_after(55s));
  EXPECT_FALSE(is_retained_after(25s));
}

TEST_F(LeaseClockTest, RunningHolderCanRenewItsLeaseAfterAnOutage) {
  EXPECT_SUCCESS(call_controller(
      LeaseLsnRequest{get_database_id(), lease_lsn_, 20, kCommandLeaseHolder, true}));
  EXPECT_TRUE(is_retained_after(15s));
  kill_node("c1");
  EXPECT_TRUE(is_retained_after(14s));
  EXPECT_FALSE(is_retained_after(15s));
}

TEST_F(LeaseClockTest, ClockThatIsBehindShortensNoLease) {
  grant_lease(60, 0s);
  get_server("c1").get_node().set_clock_offset(-24h);
  EXPECT_TRUE(is_retained_after(20s));
  get_server("c1").get_node().set_clock_offset({});
  EXPECT_TRUE(is_retained_after(35s));
}

// The parameter is true if the wrong clock is that of a controller which takes the term.
class ClockAheadTest : public LeaseClockTest, public testing::WithParamInterface<bool> {
 protected:
  void set_clocks_ahead() {
    for (const char* name : {"c1", "c2"}) get_server(name).get_node().set_clock_offset(24h);
    if (GetParam()) kill_node("c1");
  }
};

TEST_P(ClockAheadTest, ShortensNoLease) {
  grant_lease(60, 0s);
  set_clocks_ahead();
  EXPECT_TRUE(is_retained_after(55s));
  EXPECT_FALSE(is_retained_after(25s));
}

TEST_P(ClockAheadTest, ShortensNoWindow) {
  EXPECT_SUCCESS(call_controller(SetRetentionRequest{get_database_id(), 64}));
  lease_lsn_ = append_log();
  EXPECT_TRUE(is_retained_after(20s));
  set_clocks_ahead();
  EXPECT_TRUE(is_retained_after(40s));
  EXPECT_FALSE(is_retained_after(35s));
}

// A recovery of the metadata leaves no stored time.
TEST_F(LeaseClockTest, ControllerWithoutStoredTimeContinuesFromTheRecords) {
  grant_lease(60, 0s);
  EXPECT_TRUE(is_retained_after(5s));
  kill_node("c1");
  simulator_.run_for(50ms);
  ASSERT_EQ(simulator_.get_metadata_store_state().entries.erase("pagestore/cluster-time"), 1);
  get_server("c2").get_node().set_clock_offset(24h);
  EXPECT_TRUE(is_retained_after(50s));
  EXPECT_FALSE(is_retained_after(25s));
}

INSTANTIATE_TEST_SUITE_P(, ClockAheadTest, testing::Bool());

}  // namespace
}  // namespace pagestore
