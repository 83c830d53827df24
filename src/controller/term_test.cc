// Active and standby controllers, and the creation and deletion of databases.
#include "base/error_reason.h"
#include "controller/testing/cluster_fixture.h"
#include "tests/hooks/hooks.h"

namespace pagestore {
namespace {

class TermTest : public ClusterFixture {
 protected:
  void SetUp() override { start_cluster(); }

  uint64_t read_term() { return read_record<TermRecord>(kTermKey).record.term; }

  // Returns how many records have the name after c1, which was paused with a request to create it,
  // resumes behind a successor that has created it.
  size_t create_through_both_controllers() {
    auto first = endpoint_->call("c1:1", CreateDatabaseRequest{1, kName, 1}, 60s);
    get_server("c1").get_node().pause();
    wait_until([&] { return is_controller_active("c2"); });
    for (const char* name : {"other", kName}) {
      EXPECT_SUCCESS(
          simulator_.run_task(endpoint_->call("c2:1", CreateDatabaseRequest{2, name, 1}, 5s)));
    }
    get_server("c1").get_node().resume();
    simulator_.run_for(5s);
    const auto records = simulator_.run_task(
        load_records<DatabaseRecord>(node_.get_metadata_store(), kDatabasePrefix));
    return std::ranges::count(*records, kName, [](const auto& entry) { return entry.record.name; });
  }
};

TEST_F(TermTest, StandbyStaysPassiveWhileActiveControllerWrites) {
  simulator_.get_network().partition("c1", "c2");
  simulator_.run_for(60s);
  EXPECT_TRUE(is_controller_active("c1"));
  EXPECT_FALSE(is_controller_active("c2"));
  EXPECT_EQ(read_term(), 1);
}

TEST_F(TermTest, StandbyTakesOverFromKilledControllerWithinOneSecond) {
  kill_node("c1");
  EXPECT_LT(wait_until([&] { return is_controller_active("c2"); }), 1s);
}

TEST_F(TermTest, StandbyTakesOverFromPausedControllerWithinTwoSeconds) {
  get_server("c1").get_node().pause();
  EXPECT_LT(wait_until([&] { return is_controller_active("c2"); }), 2s);
  get_server("c1").get_node().resume();
  simulator_.run_for(10s);
  EXPECT_FALSE(is_controller_active("c1"));
  EXPECT_EQ(read_term(), 2);
}

// The pause falls on each step of the first backup of a term in turn.
TEST_F(TermTest, ControllerThatIsReplacedDuringItsFirstBackupStaysAStandby) {
  simulator_.get_metadata_store_state().faults.max_latency = 30ms;
  for (Duration delay{}; delay < 200ms; delay += 1ms) {
    SCOPED_TRACE(delay / 1ms);
    kill_node("c1");
    wait_until([&] { return is_controller_active("c2"); });
    simulator_.run_for(delay);
    get_server("c2").get_node().pause();
    get_server("c1").start();
    ASSERT_TRUE(simulator_.run_until([&] { return is_controller_active("c1"); }, 10s));
    simulator_.run_for(2s);
    get_server("c2").get_node().resume();
    simulator_.run_for(5s);
    ASSERT_FALSE(get_server("c2").get_stop_cause()) << get_server("c2").get_stop_cause()->message;
    ASSERT_FALSE(is_controller_active("c2"));
  }
}

TEST_F(TermTest, ControllerThatReachesNoServerIsReplacedAndMovesNothing) {
  create_database(3);
  const std::string record = encode_record(read_database());
  for (const char* name : {"l1", "l2", "l3", "s1", "s2", "s3"}) {
    simulator_.get_network().partition("c1", name);
  }
  EXPECT_LT(wait_until([&] { return is_controller_active("c2"); }), 8s);
  DatabaseRecord database = read_database();
  database.retention = decode_record<DatabaseRecord>({"", record})->record.retention;
  EXPECT_EQ(encode_record(database), record);
}

TEST_F(TermTest, SupersededControllerCannotWrite) {
  EXPECT_EQ(create_through_both_controllers(), 1);
}

TEST_F(TermTest, WriteWithoutTermIsDetected) {
  const ScopedTestHook defect("defect.controller.write_without_term");
  EXPECT_EQ(create_through_both_controllers(), 2);
}

TEST_F(TermTest, LostRepliesOfEtcdNeitherDuplicateNorLoseDatabases) {
  ServiceFaults& faults = simulator_.get_metadata_store_state().faults;
  faults.ambiguous_failure_probability = 0.2;
  faults.failure_delay = 50ms;
  for (int index = 0; index < 40; ++index) {
    EXPECT_SUCCESS(simulator_.run_task(client_.create_database({0, fmt::format("d{}", index), 2})));
  }
  faults = {};
  simulator_.run_for(3s);
  EXPECT_EQ(call_controller(ListDatabasesRequest{})->size(), 40);
  EXPECT_EQ(simulator_.run_task(node_.get_metadata_store().list(kDatabasePrefix))->entries.size(),
            40);
}

TEST_F(TermTest, AppendsAndReadsContinueWithoutEtcdAndControllers) {
  create_database(3);
  simulator_.get_metadata_store_state().faults.is_unavailable = true;
  kill_node("c1");
  kill_node("c2");
  simulator_.run_for(30s);
  verify_pages();
}

TEST_F(TermTest, CreateRefusesBadInputAndDuplicateName) {
  create_database(1);
  const auto create = [&](CreateDatabaseRequest request) {
    return get_error_code(simulator_.run_task(client_.create_database(std::move(request))));
  };
  EXPECT_EQ(create({0, kName, 1}), ErrorCode::kAlreadyExists);
  EXPECT_EQ(create({0, "", 1}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(create({0, "a\nb", 1}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(create({0, std::string(256, 'a'), 1}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(create({0, "a", 0}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(create({0, "a", 1, 0}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(create({0, "../a/ b", 1}), std::nullopt);
}

// A client can know such an ID from before a rollback of etcd.
TEST_F(TermTest, UnassignedIdIsNotReportedAsDeleted) {
  create_database(1);
  const DatabaseId id = get_database_id();
  const auto get_reason = [&](DatabaseId database_id) {
    const auto route = call_controller(GetRouteRequest{kName, database_id});
    EXPECT_EQ(get_error_code(route), ErrorCode::kNotFound);
    return route ? ErrorReason::kNone : route.error().reason;
  };
  EXPECT_EQ(get_reason(DatabaseId{static_cast<uint64_t>(id) + 1}), ErrorReason::kUnassignedId);
  EXPECT_SUCCESS(call_controller(DeleteDatabaseRequest{id}));
  EXPECT_EQ(get_reason(id), ErrorReason::kNone);
}

TEST_F(TermTest, ShardsOfOneDatabaseGetDistinctWorkers) {
  create_database(6);
  std::set<WorkerId> workers;
  for (const ShardRecord& shard : read_database().shards) workers.insert(shard.replicas.front());
  EXPECT_EQ(workers.size(), 6);
}

TEST_F(TermTest, DeletionReturnsAllSpaceEvenIfControllerDies) {
  create_database(3);
  for (int count = 0; count < 100; ++count) append_log();
  simulator_.run_for(5s);
  ASSERT_THAT(simulator_.get_object_store_state().objects,
              testing::Contains(testing::Key(testing::StartsWith("databases/"))));
  EXPECT_SUCCESS(call_controller(DeleteDatabaseRequest{get_database_id()}));
  kill_node("c1");
  wait_until([&] { return read_database().id == DatabaseId::kNone; });
  auto objects = simulator_.get_object_store_state().objects;
  const size_t marker_count = std::erase_if(
      objects, [](auto& entry) { return entry.first.starts_with("metadata/markers/"); });
  EXPECT_LE(marker_count, 3);  // The last two, and that of a running advance.
  std::map<std::string, size_t> series_sizes;
  std::erase_if(objects, [&](auto& entry) {
    return entry.first.starts_with("metadata/worker-markers/") &&
           ++series_sizes[entry.first.substr(0, entry.first.rfind('/'))] <= 3;
  });
  EXPECT_THAT(objects,
              testing::ElementsAre(testing::Key(testing::StartsWith("metadata/cluster/")),
                                   testing::Key(testing::StartsWith("metadata/identity/")),
                                   testing::Key(testing::StartsWith("metadata/versions/"))));
  EXPECT_THAT(
      *simulator_.run_task(load_manifest_pointers(node_.get_metadata_store(), get_database_id())),
      testing::IsEmpty());
  EXPECT_EQ(get_error_code(call_controller(GetRouteRequest{kName})), ErrorCode::kNotFound);
  EXPECT_GT(call_controller(CreateDatabaseRequest{9, kName, 1})->database_id, get_database_id());
}

}  // namespace
}  // namespace pagestore
