#include "client/retention_lease.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

class RetentionLeaseTest : public testing::Test {
 protected:
  RetentionLeaseTest() {
    tasks.spawn(hold_retention_lease(
        simulator.add_node("compute").get_runtime(),
        {[this] { return end_lsn; }, [this](Lsn max_lsn) { return std::min(max_lsn, base_lsn); },
         std::bind_front(&RetentionLeaseTest::grant_lease, this), /*can_lag=*/false,
         [this](Lsn lsn) { reported_lsn = lsn; }}));
  }

  Task<Result<Lsn>> grant_lease(Lsn lsn) {
    if (is_controller_down)
      co_return make_error(ErrorCode::kUnavailable, "no controller is active");
    lsn = std::max(lsn, retention_lsn);
    expiry_times[lsn] = simulator.get_time() + kRetentionLeaseDuration;
    co_return lsn;
  }
  Lsn get_leased_lsn() {
    std::erase_if(expiry_times,
                  [this](const auto& entry) { return entry.second <= simulator.get_time(); });
    return expiry_times.empty() ? kMaxLsn : expiry_times.begin()->first;
  }

  Simulator simulator;
  Lsn end_lsn{100};
  Lsn base_lsn = kMaxLsn;
  Lsn retention_lsn;
  Lsn reported_lsn;
  bool is_controller_down = false;
  std::map<Lsn, TimePoint> expiry_times;
  TaskGroup tasks;
};

TEST_F(RetentionLeaseTest, OnlyAComputeThatWritesHoldsALease) {
  simulator.run_for(10s);
  EXPECT_EQ(get_leased_lsn(), kMaxLsn);
  end_lsn = Lsn{200};
  simulator.run_for(1s);
  EXPECT_EQ(get_leased_lsn(), Lsn{100});
  simulator.run_for(2min);
  EXPECT_EQ(get_leased_lsn(), kMaxLsn);
}

TEST_F(RetentionLeaseTest, BaseOfAResidualStaysLeasedAcrossAControllerFailover) {
  base_lsn = std::exchange(end_lsn, Lsn{200});
  simulator.run_for(1s);
  for (const bool is_down : {false, true, false, false, false}) {
    is_controller_down = is_down;
    EXPECT_FALSE(simulator.run_until([this] { return get_leased_lsn() != base_lsn; }, 30s));
  }
}

TEST_F(RetentionLeaseTest, HolderLearnsThatItsLeaseIsAboveTheSelectedLsn) {
  base_lsn = std::exchange(end_lsn, Lsn{200});
  retention_lsn = Lsn{150};
  simulator.run_for(1s);
  EXPECT_EQ(reported_lsn, retention_lsn);
}

}  // namespace
}  // namespace pagestore
