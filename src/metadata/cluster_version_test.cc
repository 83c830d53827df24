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

class EarlierClusterTest : public testing::Test {
 protected:
  EarlierClusterTest() {
    CHECK(
        simulator_.run_task(store_.commit({{},
                                           {{kClusterKey, encode_record(ClusterRecord{"uuid"})},
                                            {kTermKey, encode_record(TermRecord{"old", 1, 1})}}})));
  }
  ~EarlierClusterTest() override { set_active_version(get_program_version()); }

  Future<Result<NodeIdentity>> start_node(const std::string& name) {
    SimulatedNode& node = simulator_.add_node(name);
    return start_task(
        node.get_runtime(), tasks_,
        register_node(
            node.get_runtime(), node.get_metadata_store(),
            {name, NodeRole::kLogServer, "", "/data", {name + ":1"}, &node.get_object_store()}));
  }

  Task<> renew_term() {
    for (uint64_t count = 1;; ++count) {
      co_await sleep_for(old_node_.get_runtime(), 250ms);
      CHECK(co_await store_.commit(
          {{}, {{kTermKey, encode_record(TermRecord{"old", 1, 1, count})}}}));
    }
  }

  Stored<VersionRecord> load_version() {
    return simulator_.run_task(load_record<VersionRecord>(store_, kVersionKey)).value();
  }

  void expect_activation() {
    EXPECT_EQ(get_active_version(), kMinActiveVersion);
    EXPECT_EQ(load_version().record.active_version, kMinActiveVersion);
    EXPECT_EQ(load_version().record.min_program_version, kMinActiveVersion);
    EXPECT_TRUE(simulator_.get_object_store_state().objects.contains(
        fmt::format("metadata/versions/{}", kMinActiveVersion)));
  }

  Simulator simulator_;
  SimulatedNode& old_node_ = simulator_.add_node("old");
  MetadataStore& store_ = old_node_.get_metadata_store();
  TaskGroup tasks_;
};

TEST_F(EarlierClusterTest, NodesThatStartTogetherActivateTheMinVersion) {
  std::vector<Future<Result<NodeIdentity>>> nodes;
  for (const char* name : {"a", "b", "c"}) nodes.push_back(start_node(name));
  for (auto& node : nodes) EXPECT_TRUE(simulator_.run_task(std::move(node)));
  expect_activation();
}

TEST_F(EarlierClusterTest, RunningClusterRefusesTheNodeAndKeepsItsVersion) {
  tasks_.spawn(renew_term());
  const Result<NodeIdentity> identity = simulator_.run_task(start_node("a"));
  ASSERT_FALSE(identity);
  EXPECT_THAT(identity.error().message, HasSubstr("stop all of its nodes first"));
  EXPECT_EQ(load_version().revision, 0);
}

TEST_F(EarlierClusterTest, InterruptedActivationIsFinished) {
  const VersionRecord record{kFirstRollingVersion, kMinActiveVersion};
  ASSERT_TRUE(simulator_.run_task(store_.commit({{}, {{kVersionKey, encode_record(record)}}})));
  EXPECT_TRUE(simulator_.run_task(start_node("a")));
  expect_activation();
}

}  // namespace
}  // namespace pagestore
