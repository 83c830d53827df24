#include "metadata/worker_marker.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

TEST(WorkerMarkerTest, SeriesFromAnOutdatedFileRefusesALaterCopy) {
  Simulator simulator;
  SimulatedNode& node = simulator.add_node("worker");
  auto& objects = simulator.get_object_store_state().objects;
  objects["identity"] = {};
  const auto advance_series = [&](WorkerMarkerSeries& series) {
    EXPECT_TRUE(
        simulator.run_task(series.advance_marker([] { return make_ready_future<Status>({}); })));
    simulator.run_for(1s);
  };
  node.get_disk().write_file("/data/store-marker", {});  // Creates the directory.
  WorkerMarkerSeries first_run(node.get_runtime(), node.get_object_store(), "/data");
  simulator.run_task(first_run.load_file("identity"));
  advance_series(first_run);
  const Buffer outdated_content = node.get_disk().read_file("/data/store-marker").value();
  for (int count = 0; count < 10; ++count) advance_series(first_run);

  node.get_disk().write_file("/data/store-marker", outdated_content);
  WorkerMarkerSeries second_run(node.get_runtime(), node.get_object_store(), "/data");
  simulator.run_task(second_run.load_file("identity"));
  const auto copy = objects;
  advance_series(second_run);
  const auto check_store = [&] {
    return simulator.run_task(
        check_worker_marker(node.get_object_store(), "identity", second_run.get_last_marker()));
  };
  EXPECT_TRUE(check_store());
  EXPECT_EQ(objects.size(), 3);
  objects = copy;
  EXPECT_FALSE(check_store());
}

}  // namespace
}  // namespace pagestore
