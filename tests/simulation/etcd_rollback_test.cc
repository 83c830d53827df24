// Rollbacks of etcd that fall between two periodic checks of a node, and stale reads.
#include <gmock/gmock.h>

#include "metadata/backup.h"
#include "metadata/route_fixture.h"
#include "metadata/worker_catalog.h"
#include "postgres/wal_writer.h"
#include "tests/simulation/metadata_loss.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

using testing::HasSubstr;

constexpr DatabaseId kDatabaseId{1};
constexpr ShardId kShardId{1};

// Answers the next read of the term with stale_term.
class StaleMetadataStore final : public MetadataStore {
 public:
  explicit StaleMetadataStore(MetadataStore& store) : store_(store) {}

  Task<Result<std::optional<KeyValue>>> get(std::string key) override {
    if (key == kTermKey && stale_term) co_return std::exchange(stale_term, std::nullopt);
    co_return co_await store_.get(std::move(key));
  }
  Task<Result<Snapshot>> list(std::string prefix) override { return store_.list(prefix); }
  Task<Result<uint64_t>> commit(Transaction transaction) override {
    return store_.commit(std::move(transaction));
  }

  std::optional<KeyValue> stale_term;

 private:
  MetadataStore& store_;
};

// One shard worker. The test writes what the controller and the other servers would.
class HistoryGuardTest : public testing::Test {
 protected:
  HistoryGuardTest() {
    const NodeRegistration registration{"a",     NodeRole::kShardServer,  "", "/data",
                                        {"a:1"}, &node.get_object_store()};
    const NodeIdentity identity =
        simulator.run_task(register_node(node.get_runtime(), store, registration)).value();
    guard.emplace(node.get_runtime(), store, node.get_object_store(),
                  HistoryGuard::Options{registration.role, identity, 0, "/data/worker-0",
                                        [this](const Error& error) { stop_cause = error; }});
    context.emplace(node.get_runtime(), *endpoint, *guard, guard->get_object_store(), identity, 0,
                    "", &*guard);
    simulator.run_for(100ms);
  }

  HistoryPosition commit_term(uint64_t transaction_count) {
    const TermRecord term{.term = 1, .transaction_count = transaction_count, .term_id = 7};
    CHECK(simulator.run_task(store.commit({.writes = {{kTermKey, encode_record(term)}}})));
    return get_history_position(term);
  }

  Simulator simulator;
  MetadataStoreState& etcd = simulator.get_metadata_store_state();
  SimulatedNode& node = simulator.add_node("a");
  StaleMetadataStore store{node.get_metadata_store()};
  std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(node.get_runtime());
  std::optional<Error> stop_cause;
  std::optional<HistoryGuard> guard;
  std::optional<WorkerContext> context;
};

TEST_F(HistoryGuardTest, WriterTermOfRolledBackEtcdOverwritesNoObjectOfABackup) {
  commit_term(1);
  ASSERT_TRUE(simulator.run_task(store_route(store, {.database_id = kDatabaseId,
                                                     .map = *make_initial_map(1, 1),
                                                     .shards = {{kShardId, {{"a", 0, "a:1"}}}}})));
  const MetadataStoreState snapshot = etcd;
  // Another primary claims the first writer term and flushes, and the controller stores a backup.
  const std::string name = "databases/1/shards/1-1-0.layer";
  const Buffer layer = Buffer::copy_from(to_bytes("the other primary's layer"));
  auto& objects = simulator.get_object_store_state().objects;
  objects[name] = layer;
  objects[make_cluster_backup_name(commit_term(2))] = {};
  etcd.entries = snapshot.entries;

  ASSERT_TRUE(simulator.run_task(
      publish_manifest_pointer(*context, kDatabaseId, kShardId, {.writer_term = 1})));
  EXPECT_FALSE(simulator.run_task(context->object_store.put(name, {})));
  EXPECT_EQ(objects.at(name), layer);
  EXPECT_THAT(stop_cause.value_or(Error{}).message, HasSubstr("which the object store has seen"));
}

TEST_F(HistoryGuardTest, StaleReadDoesNotStopTheNodeButRollbackDoes) {
  commit_term(1);
  const MetadataStoreState snapshot = etcd;
  commit_term(2);
  ASSERT_TRUE(simulator.run_task(guard->get(kClusterKey)));
  store.stale_term = snapshot.entries.at(kTermKey);
  EXPECT_TRUE(simulator.run_task(guard->get(kClusterKey)));
  EXPECT_FALSE(store.stale_term);
  EXPECT_FALSE(stop_cause);
  etcd.entries = snapshot.entries;
  EXPECT_FALSE(simulator.run_task(guard->get(kClusterKey)));
  EXPECT_TRUE(stop_cause);
}

TEST_F(HistoryGuardTest, WorkerThatHasSeenNoControllerRefusesForeignEtcd) {
  etcd.entries.at(kClusterKey).value = encode_record(ClusterRecord{"other"});
  commit_term(1);
  simulator.run_for(4s);
  EXPECT_THAT(stop_cause.value_or(Error{}).message, HasSubstr("cluster_uuid=\"other\""));
}

TEST_F(HistoryGuardTest, TransactionChangesNoForeignEtcd) {
  etcd.entries.at(kClusterKey).value = encode_record(ClusterRecord{"other"});
  EXPECT_FALSE(simulator.run_task(guard->commit({.writes = {{"pagestore/key", "value"}}})));
  EXPECT_FALSE(etcd.entries.contains("pagestore/key"));
}

using EtcdRollbackTest = SmallClusterFixture;

// The controller's term record would make every node accept that history.
TEST_F(EtcdRollbackTest, ControllerDoesNotRenewItsTermInAnotherHistoryOfTheSameRevision) {
  start_cluster();
  simulator.run_for(5s);
  const std::string other_term = encode_record(TermRecord{.term = 1, .term_id = 2});
  KeyValue& entry = simulator.get_metadata_store_state().entries.at(kTermKey);
  entry.value = other_term;
  simulator.run_for(5s);
  EXPECT_EQ(entry.value, other_term);
  for (const SimulatedServer& server : servers) EXPECT_TRUE(server.get_stop_cause());
}

// Otherwise a controller on the rolled-back etcd could give the same epoch to a second leader.
TEST_F(EtcdRollbackTest, EpochCommitsNothingUntilItsVotersWouldRefuseAnEtcdWithoutIt) {
  start_cluster();
  const auto database =
      simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
  const MetadataStoreState snapshot = simulator.get_metadata_store_state();
  simulator.get_object_store_state().faults.is_unavailable = true;
  std::vector<SimulatedServer*> voters;
  for (SimulatedServer& server : servers) {
    if (server.get_name() == database->get_route().log.leader_name) {
      server.crash(CrashKind::kProcessKill);
    } else if (server.get_role() == NodeRole::kLogServer) {
      simulator.get_network().partition(server.get_name(), kMetadataStoreHost);
      voters.push_back(&server);
    }
  }
  TaskGroup tasks;
  auto writer = start_task(runtime, tasks, database->open_writer());
  simulator.run_for(2s);
  EXPECT_FALSE(writer.is_ready());

  for (SimulatedServer* voter : voters) {
    simulator.get_network().unblock_link(voter->get_name(), kMetadataStoreHost);
    simulator.get_network().unblock_link(kMetadataStoreHost, voter->get_name());
  }
  ASSERT_TRUE(simulator.run_task(std::move(writer)));
  for (SimulatedServer& server : servers) server.crash(CrashKind::kPowerLoss);
  restore_metadata(simulator, snapshot, false);
  for (SimulatedServer* voter : voters) voter->start();
  simulator.run_for(5s);
  for (const SimulatedServer* voter : voters) EXPECT_TRUE(voter->get_stop_cause());
}

}  // namespace
}  // namespace pagestore::simulation
