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

}  // namespace
}  // namespace pagestore
