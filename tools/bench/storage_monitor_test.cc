#include "tools/bench/storage_monitor.h"

#include <gtest/gtest.h>

namespace pagestore::bench {
namespace {

std::string make_metrics(const std::string& miss_count) {
  return "# TYPE pagestore_storage_reads_total counter\npagestore_shard_read_keys_total 7\n"
         "pagestore_storage_reads_total{cache=\"miss\"} " +
         miss_count + "\n";
}

TEST(StorageMonitorTest, SumsIncreasesOfProcessesWithKnownStartValues) {
  StorageMonitor monitor;
  monitor.add_sample({{1, make_metrics("100")}, {2, make_metrics("50")}, {4, ""}});
  monitor.add_sample({{1, make_metrics("1.1e3")}, {3, make_metrics("20")}, {4, make_metrics("9")}});
  EXPECT_EQ(monitor.get_increases(), (StorageCounters{{"reads_total{cache=\"miss\"}", 1020}}));
}

}  // namespace
}  // namespace pagestore::bench
