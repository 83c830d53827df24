#include "recovery/published_failures.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore::recovery {
namespace {

// Returns the number of failures that a branch takes from the entry that one shard of its parent
// has released.
size_t count_inherited_failures(ShardState shard_state) {
  constexpr DatabaseId kParentId{1};
  Simulator simulator;
  SimulatedNode& node = simulator.add_node("command");
  std::vector<DatabasePlan> plans{{{.id = kParentId}}, {{.id = DatabaseId{2}}}};
  *plans[1].record.branch = BranchRecord{{{kParentId, Lsn{900}}}};
  plans[0].record.map = make_initial_map(1, kDefaultStripeSizePages).value();
  ShardInfo& shard = plans[0].record.map.shards.front();
  shard.state = shard_state;
  storage::Manifest manifest;
  manifest.released_failures.add_failure({PageKey{}, Lsn{100}, Lsn{200}});
  const std::string name = storage::make_object_name(kParentId, {shard.id, 1, 1}, "manifest");
  simulator.get_object_store_state().objects[name] =
      encode_versioned(storage::kManifestFormat, manifest);
  plans[0].pointers.push_back({shard.id, {.object_name = name}});

  PublishedFailures failures;
  const std::vector<size_t> lost_indexes{1};
  EXPECT_TRUE(simulator.run_task(
      failures.load_families(node.get_runtime(), node.get_object_store(), plans, lost_indexes)));
  return failures.collect_failures(plans[1].record).value().failed_keys.size();
}

TEST(PublishedFailuresTest, PassesOnTheReleasedEntryOfAnActiveShard) {
  EXPECT_EQ(count_inherited_failures(ShardState::kActive), 1);
}

TEST(PublishedFailuresTest, IgnoresTheReleasedEntryOfASealedShard) {
  EXPECT_EQ(count_inherited_failures(ShardState::kSealed), 0);
}

}  // namespace
}  // namespace pagestore::recovery
