#include "storage/read/mutex_table.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore::storage {
namespace {

Task<> hold_lock(Scheduler& scheduler, MutexTable<int>& table, uint64_t lsn,
                 std::vector<uint64_t>& lsns) {
  const auto lock = co_await table.acquire_lock(0, Lsn{lsn});
  lsns.push_back(lsn);
  co_await sleep_for(scheduler, 10ms);
}

TEST(MutexTableTest, SweepsAscendAndAdmitNoLaterWaiter) {
  Simulator simulator(1);
  Runtime& runtime = simulator.add_node("node").get_runtime();
  MutexTable<int> table(runtime);
  std::vector<uint64_t> lsns;
  TaskGroup tasks;
  TaskGroup cancelled_tasks;
  for (const uint64_t lsn : {50, 70, 20, 40}) tasks.spawn(hold_lock(runtime, table, lsn, lsns));
  cancelled_tasks.spawn(hold_lock(runtime, table, 30, lsns));
  simulator.run_for(15ms);
  cancelled_tasks.cancel_all();
  for (const uint64_t lsn : {60, 10}) tasks.spawn(hold_lock(runtime, table, lsn, lsns));
  simulator.run_for(1s);
  EXPECT_EQ(lsns, (std::vector<uint64_t>{50, 20, 40, 70, 10, 60}));
  EXPECT_FALSE(table.is_locked(0));
}

}  // namespace
}  // namespace pagestore::storage
