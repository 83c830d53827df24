#include "metadata/cluster_version.h"

#include <gmock/gmock.h>

#include "metadata/node_registration.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

using testing::HasSubstr;

TEST(ClusterVersionTest, OnlyTheActiveAndTheNextVersionMayRun) {
  EXPECT_THAT(check_program_version({8}, 7).error().message, HasSubstr("cannot be rolled back"));
  EXPECT_TRUE(check_program_version({8}, 8));
  EXPECT_TRUE(check_program_version({8}, 9));
  EXPECT_THAT(check_program_version({8}, 10).error().message, HasSubstr("nodes to version=9"));
  EXPECT_FALSE(check_program_version({.active_version = 8, .min_program_version = 9}, 8));
}

TEST(ClusterVersionTest, ChangedFormatKeepsItsPreviousVersionUntilTheActivation) {
  constexpr Format kFormat{"TEST", 9, /*first_version=*/1, /*previous_version=*/6};
  EXPECT_EQ(select_stored_format(kFormat, 8).version, 6);
  EXPECT_EQ(select_stored_format(kFormat, 9).version, 9);
  EXPECT_EQ(select_stored_format(kFormat, 10).version, 9);
  EXPECT_DEATH(std::ignore = select_stored_format({"TEST", 9, 1}, 9), "needs a previous_version");
}

TEST(ClusterVersionTest, EitherTheRegistrationOrAConcurrentActivationSucceeds) {
  size_t registration_count = 0;
  constexpr size_t kRunCount = 200;
  for (size_t index = 0; index < kRunCount; ++index) {
    Simulator simulator;
    SimulatedNode& node = simulator.add_node("a");
    MetadataStore& store = node.get_metadata_store();
    ASSERT_TRUE(simulator.run_task(
        store.commit({{}, {{kClusterKey, encode_record(ClusterRecord{"uuid"})}}})));
    const Promise<Result<NodeIdentity>> identity(node.get_runtime());
    TaskGroup tasks;
    tasks.spawn(forward_result(
        register_node(node.get_runtime(), store, {"a", NodeRole::kLogServer, "", "/data", {"a:1"}}),
        identity));
    simulator.run_for(index * index * 5us);
    const VersionRecord record{.min_program_version = kCurrentVersion + 1};
    const Result<uint64_t> activation = simulator.run_task(
        store.commit({{{kRegistrationKey, 0}}, {{kVersionKey, encode_record(record)}}}));
    const bool is_registered = simulator.run_task(identity.get_future()).has_value();
    EXPECT_NE(is_registered, activation.has_value()) << "index=" << index;
    registration_count += is_registered ? 1 : 0;
  }
  EXPECT_GT(registration_count, 0);
  EXPECT_LT(registration_count, kRunCount);
}

}  // namespace
}  // namespace pagestore
