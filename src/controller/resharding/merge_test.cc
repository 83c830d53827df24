#include "controller/testing/cluster_fixture.h"
#include "protocol/audit_messages.h"
#include "protocol/merge_messages.h"
#include "tests/hooks/hooks.h"

namespace pagestore {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

class MergeTest : public ClusterFixture {
 protected:
  using MergeResult = Result<MergeShardsRequest::Response>;

  Future<MergeResult> start_merge(uint32_t shard_id, uint32_t adjacent_id) {
    const MergeShardsRequest request{node_.get_runtime().get_random(), kName, ShardId{shard_id},
                                     ShardId{adjacent_id}};
    return start_task(node_.get_runtime(), tasks_,
                      client_.call_controller(request, kMaxShardOperationTime));
  }
  template <typename T>
  static Task<T> await_future(Future<T> future) {
    co_return co_await future;
  }
  template <typename T>
  T wait_for(Future<T> future) {
    return simulator_.run_task(await_future(std::move(future)));
  }
  void append_for(Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      append_log();
      simulator_.run_for(100ms);
    }
  }
  size_t count_objects(uint32_t shard_id) {
    return std::ranges::count_if(simulator_.get_object_store_state().objects, [&](auto& object) {
      return object.first.find(fmt::format("/shards/{}-", shard_id)) != std::string::npos;
    });
  }
};

class MergeFaultTest : public MergeTest,
                       public testing::WithParamInterface<std::tuple<std::string, std::string>> {};

TEST_P(MergeFaultTest, MergeCommitsAfterKillAtStep) {
  const auto& [step, role] = GetParam();
  start_cluster();
  create_database(3);
  std::optional<ScopedTestHook> hold(std::in_place, "hold.merge." + step);
  Future<MergeResult> merge = start_merge(3, 2);
  append_for(1s);
  const DatabaseRecord database = read_database();
  ASSERT_TRUE(database.merge);
  kill_node(role == "controller" ? "c1"
            : role == "leader"   ? database.log.leader_name
                                 : list_replica_names(2).front());
  hold.reset();
  const MergeResult result = wait_for(std::move(merge));
  ASSERT_TRUE(result) << to_string(result.error());
  EXPECT_EQ(result->route.map.find_shard(ShardId{3})->end_lsn, result->shard.start_lsn);
  verify_pages();
}

INSTANTIATE_TEST_SUITE_P(
    , MergeFaultTest,
    testing::Combine(testing::Values("recorded", "staged", "built", "placed", "ready", "decided"),
                     testing::Values("controller", "leader", "primary")),
    [](const auto& info) { return std::get<0>(info.param) + "_" + std::get<1>(info.param); });

TEST_F(MergeTest, InvalidRequestsAreRefused) {
  start_cluster();
  create_database(3);
  for (const uint32_t adjacent_id : {1, 3, 9}) {
    EXPECT_EQ(get_error_code(wait_for(start_merge(1, adjacent_id))), ErrorCode::kInvalidArgument);
  }
  EXPECT_SUCCESS(wait_for(start_merge(1, 2)));
  EXPECT_EQ(get_error_code(wait_for(start_merge(2, 3))), ErrorCode::kConflict);
}

TEST_F(MergeTest, MergedShardThatDoesNotCatchUpIsAbortedAfterOneTimeout) {
  options_.controller.catch_up_timeout = 1min;
  start_cluster();
  create_database(2);
  const ScopedTestHook hold("hold.shard.replay.3");
  const TimePoint start_time = simulator_.get_time();
  const MergeResult result = wait_for(start_merge(1, 2));
  ASSERT_EQ(get_error_code(result), ErrorCode::kConflict);
  EXPECT_THAT(result.error().message, HasSubstr("caught up"));
  EXPECT_LT(simulator_.get_time() - start_time, 70s);
  verify_pages();
}

TEST_F(MergeTest, RetentionWaitsUntilMergedShardIsPlaced) {
  start_cluster();
  create_database(2, 1);
  append_for(5s);
  std::optional<ScopedTestHook> hold(std::in_place, "hold.merge.built");
  Future<MergeResult> merge = start_merge(1, 2);
  append_for(1s);
  const Lsn retention_lsn = read_database().retention.lsn;
  append_for(10s);
  EXPECT_EQ(read_database().retention.lsn, retention_lsn);
  hold.reset();
  EXPECT_SUCCESS(wait_for(std::move(merge)));
  append_for(5s);
  EXPECT_GT(read_database().retention.lsn, retention_lsn);
  verify_pages();
}

TEST_F(MergeTest, SplitCancelsMergeWhoseObjectsAreCollected) {
  start_cluster();
  create_database(2);
  std::optional<ScopedTestHook> hold(std::in_place, "hold.merge.placed");
  Future<MergeResult> merge = start_merge(1, 2);
  append_for(1s);
  EXPECT_GT(count_objects(3), 0);
  auto split = start_split(2);
  append_for(200ms);
  hold.reset();
  EXPECT_SUCCESS(wait_for(std::move(split)));
  EXPECT_EQ(get_error_code(wait_for(std::move(merge))), ErrorCode::kConflict);
  append_for(5s);
  EXPECT_EQ(count_objects(3), 0);
  verify_pages();
}

TEST_F(MergeTest, KeyThatIsQuarantinedDuringBuildAbortsMerge) {
  start_cluster();
  create_database(2);
  std::optional<ScopedTestHook> hold(std::in_place, "hold.merge.built");
  Future<MergeResult> merge = start_merge(1, 2);
  append_for(1s);
  const PageKey key = make_page_key(compute_.list_forks().front(), 0);
  const DatabaseRoute route = database_->get_route();
  const ShardId owner_id = route.map.find_owner(key, get_end_lsn())->id;
  const ReportAuditFindingRequest report{
      route.database_id, owner_id, {key, get_end_lsn(), get_end_lsn(), "a test's finding"}};
  EXPECT_SUCCESS(
      wait_for(endpoint_->call(route.find_placement(owner_id)->replicas[0].address, report, 1s)));
  hold.reset();
  const MergeResult result = wait_for(std::move(merge));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("quarantined keys"));
}

TEST_F(MergeTest, RepeatedSplitsAndMergesKeepMapSmall) {
  start_cluster();
  create_database(1, 1);
  for (uint32_t shard_id = 1; shard_id < 25; shard_id += 3) {
    EXPECT_SUCCESS(wait_for(start_split(shard_id)));
    append_for(500ms);
    EXPECT_SUCCESS(wait_for(start_merge(shard_id + 1, shard_id + 2)));
    verify_pages();
  }
  append_for(10s);
  EXPECT_THAT(read_database().map.shards, SizeIs(2));
  EXPECT_EQ(simulator_.run_task(database_->get_log_status())->map, read_database().map);
  for (uint32_t shard_id = 1; shard_id < 25; ++shard_id) EXPECT_EQ(count_objects(shard_id), 0);
  verify_pages();
}

}  // namespace
}  // namespace pagestore
