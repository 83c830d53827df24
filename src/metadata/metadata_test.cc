#include <gtest/gtest.h>

#include "metadata/node_registration.h"
#include "metadata/route_fixture.h"
#include "metadata/worker_catalog.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

constexpr DatabaseId kDatabaseId{5};

class MetadataTest : public testing::Test {
 protected:
  Result<NodeIdentity> register_as(NodeRegistration registration) {
    return simulator_.run_task(register_node(node_.get_runtime(), store_, std::move(registration)));
  }

  WorkerContext make_context(NodeIdentity identity) {
    return {node_.get_runtime(), *endpoint_, store_, node_.get_object_store(), std::move(identity)};
  }

  DatabaseRoute store_replicas(DatabaseId database_id, std::vector<WorkerLocation> replicas) {
    return *simulator_.run_task(
        store_route(store_, {.database_id = database_id,
                             .map = *make_initial_map(1, 1),
                             .shards = {{ShardId{1}, std::move(replicas)}}}));
  }

  Result<ManifestPointer> publish(const WorkerContext& context, uint64_t revision) {
    return simulator_.run_task(publish_manifest_pointer(
        context, kDatabaseId, ShardId{1}, {.object_name = "m", .revision = revision}));
  }

  Simulator simulator_;
  SimulatedNode& node_ = simulator_.add_node("a");
  MetadataStore& store_ = node_.get_metadata_store();
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::create(node_.get_runtime());
  const NodeRegistration registration_{"a", NodeRole::kShardServer, "", "/data", {"a:1", "a:2"}};
  const WorkerLocation own_worker_{"a", 0, "a:1"};
  const WorkerLocation other_worker_{"b", 0, "b:1"};
};

TEST_F(MetadataTest, IncarnationRisesAndDiskUuidLastsAsLongAsDisk) {
  const NodeIdentity first = *register_as(registration_);
  node_.crash(CrashKind::kPowerLoss);
  simulator_.get_metadata_store_state().faults.ambiguous_failure_probability = 0.3;
  const NodeIdentity second = *register_as(registration_);
  EXPECT_GT(second.incarnation, first.incarnation);
  EXPECT_EQ(second.disk_uuid, first.disk_uuid);
  node_.get_disk().wipe();
  const NodeIdentity third = *register_as(registration_);
  EXPECT_GT(third.incarnation, second.incarnation);
  EXPECT_NE(third.disk_uuid, first.disk_uuid);
}

TEST_F(MetadataTest, RegistrationRefusesDirectoryOfAnotherNodeOrCluster) {
  ASSERT_TRUE(register_as(registration_));
  std::vector<NodeRegistration> mismatches(4, registration_);
  mismatches[0].name = "b";
  mismatches[1].role = NodeRole::kLogServer;
  mismatches[2].worker_addresses.pop_back();
  mismatches[3].name = "a/b";
  for (const NodeRegistration& mismatch : mismatches) {
    EXPECT_EQ(register_as(mismatch).error().code, ErrorCode::kInvalidArgument);
  }
  simulator_.get_metadata_store_state().entries.clear();
  EXPECT_EQ(register_as(registration_).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(MetadataTest, PublicationRequiresPrimaryIncarnationAndRevision) {
  const WorkerContext context = make_context(*register_as(registration_));
  store_replicas(kDatabaseId, {other_worker_, own_worker_});
  EXPECT_EQ(publish(context, 0).error().code, ErrorCode::kFenced);
  store_replicas(kDatabaseId, {own_worker_, other_worker_});
  const uint64_t revision = publish(context, 0)->revision;
  EXPECT_EQ(publish(context, 0).error().code, ErrorCode::kConflict);
  const WorkerContext successor = make_context(*register_as(registration_));
  EXPECT_EQ(publish(context, revision).error().code, ErrorCode::kFenced);
  const uint64_t last_revision = publish(successor, revision)->revision;
  const auto pointers = *simulator_.run_task(load_manifest_pointers(store_, kDatabaseId));
  ASSERT_EQ(pointers.size(), 1);
  EXPECT_EQ(pointers.front().pointer.revision, last_revision);
  const auto load_pointer = [&](uint32_t shard_id) {
    return *simulator_.run_task(load_manifest_pointers(store_, kDatabaseId, {ShardId{shard_id}}));
  };
  EXPECT_EQ(encode(load_pointer(1)), encode(pointers));
  EXPECT_TRUE(load_pointer(2).empty());
}

TEST_F(MetadataTest, PublicationWithCurrentRouteTakesOneCallAndIsFencedWithOutdatedOne) {
  const WorkerContext context = make_context(*register_as(registration_));
  const auto publish_with_route = [&](uint64_t pointer_revision, const DatabaseRoute& route) {
    return simulator_.run_task(publish_manifest_pointer(
        context, kDatabaseId, ShardId{1}, {.revision = pointer_revision}, route.record_revision));
  };
  store_replicas(kDatabaseId, {own_worker_});
  const DatabaseRoute first = *simulator_.run_task(load_route(store_, kDatabaseId));
  const uint64_t call_count = simulator_.get_metadata_store_state().call_count;
  uint64_t revision = publish_with_route(0, first)->revision;
  EXPECT_EQ(simulator_.get_metadata_store_state().call_count, call_count + 1);
  store_replicas(kDatabaseId, {other_worker_});
  EXPECT_EQ(publish_with_route(revision, first).error().code, ErrorCode::kFenced);
  store_replicas(kDatabaseId, {own_worker_});
  revision = publish_with_route(revision, first)->revision;
  const DatabaseRoute last = *simulator_.run_task(load_route(store_, kDatabaseId));
  ASSERT_TRUE(register_as(registration_));
  EXPECT_EQ(publish_with_route(revision, last).error().code, ErrorCode::kFenced);
}

TEST_F(MetadataTest, PublicationIsFencedByFailoverBetweenItsCheckAndItsWrite) {
  const WorkerContext context = make_context(*register_as(registration_));
  store_replicas(kDatabaseId, {own_worker_});
  MetadataStoreState& etcd = simulator_.get_metadata_store_state();
  const uint64_t call_count = etcd.call_count;
  TaskGroup tasks;
  auto publication = start_task(node_.get_runtime(), tasks,
                                publish_manifest_pointer(context, kDatabaseId, ShardId{1}, {}));
  // The third call is the commit, which has been sent but has not arrived.
  ASSERT_TRUE(simulator_.run_until([&] { return etcd.call_count == call_count + 3; }));
  KeyValue& entry = etcd.entries.at(make_database_key(kDatabaseId));
  DatabaseRecord database = decode_record<DatabaseRecord>(entry)->record;
  database.shards.front().replicas = {{"b", 0}};
  entry = {entry.key, encode_record(database), ++etcd.revision};
  EXPECT_EQ(simulator_.run_task(std::move(publication)).error().code, ErrorCode::kFenced);
}

TEST_F(MetadataTest, WorkerLoadsItsOwnRoutesAndRevisionRisesWithAddress) {
  const WorkerContext context = make_context(*register_as(registration_));
  const DatabaseRoute stored = store_replicas(kDatabaseId, {own_worker_, other_worker_});
  store_replicas(DatabaseId{50}, {{"a", 1, "a:2"}, {"b", 0, "b:9"}});
  const std::vector<DatabaseRoute> routes = *simulator_.run_task(load_worker_routes(context));
  ASSERT_EQ(routes.size(), 1);
  EXPECT_EQ(routes.front().shards.front().replicas.back().address, "b:9");
  EXPECT_GT(routes.front().revision, stored.revision);
  EXPECT_EQ(encode(*simulator_.run_task(load_route(store_, kDatabaseId))), encode(routes.front()));
  EXPECT_EQ(simulator_.run_task(load_route(store_, DatabaseId{6})).error().code,
            ErrorCode::kNotFound);
}

TEST_F(MetadataTest, CurrentRouteIsConfirmedWithOneCallAndOutdatedRouteIsReplaced) {
  store_replicas(kDatabaseId, {own_worker_});
  const DatabaseRoute first = *simulator_.run_task(load_route(store_, kDatabaseId));
  const uint64_t call_count = simulator_.get_metadata_store_state().call_count;
  EXPECT_EQ(encode(*simulator_.run_task(confirm_route(store_, first))), encode(first));
  EXPECT_EQ(simulator_.get_metadata_store_state().call_count, call_count + 1);
  store_replicas(kDatabaseId, {other_worker_});
  EXPECT_EQ(simulator_.run_task(confirm_route(store_, first))->shards.front().replicas.front(),
            other_worker_);
}

}  // namespace
}  // namespace pagestore
