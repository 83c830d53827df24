#include "metadata/position_file.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

// Failed operations force the overwrite. The positions have encodings of different lengths.
TEST(PositionFileTest, PowerLossKeepsTheLastStoredPositionOrALaterOne) {
  size_t overwrite_count = 0;
  for (uint64_t seed = 1; seed <= 500; ++seed) {
    SCOPED_TRACE(seed);
    Simulator simulator(seed);
    SimulatedNode& node = simulator.add_node("node");
    SimulatedDisk& disk = node.get_disk();
    disk.add_directories("data");
    const auto make_position = [](uint64_t term) {
      return HistoryPosition{term, uint64_t{1} << (term * 23 % 64), 1};
    };
    uint64_t stored_term = 1;
    ASSERT_TRUE(simulator.run_task(store_position_file(disk, "data", make_position(1))));
    disk.get_faults().write_failure_probability = 0.2;
    for (uint64_t term = 2; term < 3 + seed % 4; ++term) {
      if (!simulator.run_task(store_position_file(disk, "data", make_position(term)))) continue;
      stored_term = term;
      overwrite_count += disk.read_file("data/etcd-position")->size() == 512;
    }
    disk.get_faults() = {};
    disk.handle_crash(CrashKind::kPowerLoss);
    const auto loaded = simulator.run_task(load_position_file(disk, "data"));
    ASSERT_TRUE(loaded) << to_string(loaded.error());
    const HistoryPosition position = loaded->value_or(HistoryPosition{});
    EXPECT_GE(position.term, stored_term);
    EXPECT_EQ(position, make_position(position.term));
  }
  EXPECT_GT(overwrite_count, 100);
}

}  // namespace
}  // namespace pagestore
