// Recoveries, copies of etcd and copies of the object store, at chosen moments.
#include <gmock/gmock.h>

#include "base/error_reason.h"
#include "metadata/backup.h"
#include "metadata/node_registration.h"
#include "postgres/wal_test_support.h"
#include "protocol/log_messages.h"
#include "protocol/retention_messages.h"
#include "recovery/database_plan.h"
#include "tests/simulation/corruption_injector.h"
#include "tests/simulation/metadata_loss.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

using testing::HasSubstr;

// Erases the keys that identify the cluster, as an empty etcd would, before the read with the given
// number.
class ErasingMetadataStore final : public MetadataStore {
 public:
  ErasingMetadataStore(MetadataStore& store, int read_number)
      : store_(store), remaining_read_count_(read_number) {}

  Task<Result<std::optional<KeyValue>>> get(std::string key) override {
    if (--remaining_read_count_ == 0) {
      CO_RETURN_IF_ERROR(co_await store_.commit({.writes = {{kTermKey}, {kClusterKey}}}));
    }
    co_return co_await store_.get(std::move(key));
  }
  Task<Result<Snapshot>> list(std::string prefix) override { return store_.list(prefix); }
  Task<Result<uint64_t>> commit(Transaction transaction) override {
    return store_.commit(std::move(transaction));
  }

 private:
  MetadataStore& store_;
  int remaining_read_count_;
};

// Has no space for the backup of a database.
class FullObjectStore final : public ObjectStore {
 public:
  explicit FullObjectStore(ObjectStore& store) : store_(store) {}

  Task<Status> put(std::string name, Buffer content) override {
    if (!name.starts_with(kDatabaseBackupPrefix)) co_return co_await store_.put(name, content);
    co_return make_error(ErrorCode::kIoError, ErrorReason::kNoSpace, "No space left on device");
  }
  Task<Status> put_file(std::string name, std::string path) override {
    return store_.put_file(name, path);
  }
  Task<Result<Buffer>> get(std::string name, IoClass io_class, size_t expected_bytes) override {
    return store_.get(name, io_class, expected_bytes);
  }
  Task<Result<Buffer>> get_range(std::string name, uint64_t offset, size_t byte_count,
                                 IoClass io_class) override {
    return store_.get_range(name, offset, byte_count, io_class);
  }
  Task<Result<std::vector<ObjectInfo>>> list(std::string prefix) override {
    return store_.list(prefix);
  }
  Task<Status> remove(std::string name) override { return store_.remove(name); }

 private:
  ObjectStore& store_;
};

class RecoverySafetyTest : public SmallClusterFixture {
 protected:
  RecoverySafetyTest() {
    start_cluster();
    wait_for_registrations();
    database = simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
    writer = simulator.run_task(database->open_writer()).value();
    CHECK(simulator.run_task(writer->append(ImportEnd{wal_writer.get_cursor()})));
    append_insert();
    simulator.run_for(5s);
  }

  void append_insert() {
    const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
    append_record(wal_writer, postgres::test_support::make_insert(0, 1, "row"));
    CHECK(simulator.run_task(writer->append(WalChunk{start_lsn, wal_writer.take_chunk()})));
  }
  bool flush_shard() {
    simulator.run_for(5s);
    return simulator
        .run_task(endpoint->call(get_server("shard").get_address(),
                                 FlushShardRequest{kDatabaseId, ShardId{1}}, 30s))
        .has_value();
  }
  SimulatedServer& get_server(const std::string& name) {
    return *std::ranges::find(servers, name, &SimulatedServer::get_name);
  }
  std::string get_stop_message(const std::string& name) {
    return get_server(name).get_stop_cause().value_or(Error{}).message;
  }
  recovery::RecoveryReport lose_and_recover_etcd() {
    std::vector<SimulatedServer*> pointers;
    for (SimulatedServer& server : servers) {
      server.crash(CrashKind::kProcessKill);
      pointers.push_back(&server);
    }
    restore_metadata(simulator, {}, false);
    for (SimulatedServer& server : servers) server.start();
    return recover_metadata(simulator, simulator.add_node("operator"), pointers).value();
  }

  static constexpr DatabaseId kDatabaseId{1};
  MetadataStoreState& etcd = simulator.get_metadata_store_state();
  ObjectStoreState& object_store = simulator.get_object_store_state();
  postgres::WalWriter wal_writer{postgres::make_initial_cursor()};
  std::unique_ptr<Database> database;
  std::unique_ptr<Writer> writer;
};

TEST_F(RecoverySafetyTest, EmptyDiskGetsNoNewClusterUuidWhileEtcdIsReplaced) {
  for (SimulatedServer& server : servers) server.crash(CrashKind::kProcessKill);
  simulator.run_for(1s);
  const auto entries = etcd.entries;
  // A node whose name is known does not wait for a slow object store.
  object_store.faults.min_latency = object_store.faults.max_latency = 2s;
  for (int read_number = 1; read_number <= 8; ++read_number) {
    SCOPED_TRACE(read_number);
    SimulatedNode& node = simulator.add_node(fmt::format("host{}", read_number));
    const NodeRegistration registration{"shard",     NodeRole::kShardServer,  "", "/data",
                                        {"shard:1"}, &node.get_object_store()};
    ErasingMetadataStore store(node.get_metadata_store(), read_number);
    std::ignore = simulator.run_task(register_node(node.get_runtime(), store, registration));
    etcd.entries = entries;
    const auto identity = simulator.run_task(
        register_node(node.get_runtime(), node.get_metadata_store(), registration));
    EXPECT_TRUE(identity) << identity.error().message;
  }
}

TEST_F(RecoverySafetyTest, DeletionThatTwoLogServersHaveMissedSurvivesRecovery) {
  for (const char* name : {"log2", "log3"}) get_server(name).crash(CrashKind::kProcessKill);
  ASSERT_TRUE(simulator.run_task(client->call_controller(DeleteDatabaseRequest{kDatabaseId})));
  simulator.run_for(5min);
  EXPECT_TRUE(lose_and_recover_etcd().databases.empty());
  simulator.run_for(5min);
  EXPECT_THAT(object_store.objects,
              testing::Each(testing::Key(testing::Not(HasSubstr("databases/")))));
}

TEST_F(RecoverySafetyTest, ReusedNameImpliesThatTheDeletionIsInTheBackup) {
  object_store.faults.is_unavailable = true;
  EXPECT_FALSE(simulator.run_task(client->call_controller(DeleteDatabaseRequest{kDatabaseId})));
  simulator.run_for(5min);  // The cleanup is now retried once a minute.
  object_store.faults.is_unavailable = false;
  ASSERT_TRUE(simulator.run_task(client->create_database({.name = "a", .shard_count = 1})));
  EXPECT_EQ(lose_and_recover_etcd().databases.size(), 1);
}

// The log has four voters during a move. log3 has not received an entry yet.
TEST(KnownMembersTest, AbsentDisksOfOneServerCannotHideALog) {
  StoredLog log;
  for (const char* name : {"log1", "log2", "log3", "log4"}) {
    log.voters.push_back({.location = {.node_name = name}, .disk_uuid = "first"});
  }
  const std::vector<recovery::LogCopy> copies{{{{"log1", 0}, "first"}, log},
                                              {{{"log2", 0}, "first"}, log}};
  std::vector<LogMemberRecord> absent_disks{{{"log4", 0}, "first"}, {{"log4", 0}, "second"}};
  EXPECT_TRUE(has_known_members(copies, absent_disks));
  absent_disks.push_back({{"log5", 0}, "first"});
  EXPECT_FALSE(has_known_members(copies, absent_disks));
}

class RecoveredPointerTest : public RecoverySafetyTest {
 protected:
  ManifestPointer read_pointer(uint32_t shard_number) {
    const std::string key = make_pointer_key(kDatabaseId, ShardId{shard_number});
    return simulator.run_task(load_record<PointerRecord>(store_, key)).value().record.pointer;
  }
  void expect_pointer(uint32_t shard_number, const ManifestPointer& expected) {
    const ManifestPointer pointer = read_pointer(shard_number);
    EXPECT_EQ(pointer.position, expected.position);
    EXPECT_EQ(pointer.object_name, expected.object_name);
  }
  void expect_readable_page() {
    const PageKey key{postgres::test_support::kRelation, Fork::kMain, 0};
    const auto page = simulator.run_task(database->get_page(key, first_lsn_));
    EXPECT_TRUE(page) << page.error().message;
  }

 private:
  MetadataStore& store_ = simulator.add_node("observer").get_metadata_store();
  const Lsn first_lsn_ = wal_writer.get_cursor().end_lsn;
};

TEST_F(RecoveredPointerTest, KeepsPublicationWithoutManifest) {
  ASSERT_TRUE(flush_shard());
  const ManifestPointer first = read_pointer(1);
  writer = simulator.run_task(database->open_writer()).value();
  ASSERT_TRUE(flush_shard());
  const ManifestPointer second = read_pointer(1);
  ASSERT_EQ(second.object_name, first.object_name);
  ASSERT_GT(second.position.index, first.position.index);
  lose_and_recover_etcd();
  expect_pointer(1, second);
  expect_readable_page();
}

TEST_F(RecoveredPointerTest, ChildrenKeepFlushOfParent) {
  ASSERT_TRUE(flush_shard());
  const uint64_t flushed_index = read_pointer(1).position.index;
  ASSERT_TRUE(simulator.run_task(client->split_shard({0, "a", ShardId{1}})));
  lose_and_recover_etcd();
  for (const uint32_t number : {1, 2, 3}) {
    EXPECT_GE(read_pointer(number).position.index, flushed_index);
  }
  append_insert();
  expect_readable_page();
}

TEST_F(RecoveredPointerTest, KeepsCompactionOfSavedLayer) {
  ASSERT_TRUE(flush_shard());
  ASSERT_TRUE(simulator.run_task(client->call_controller(SetRetentionRequest{kDatabaseId, 90000})));
  const std::string saved_layer = find_referenced_objects(simulator).layer_files.at(0);
  for (int count = 0; count < 12; ++count) {
    append_insert();
    ASSERT_TRUE(flush_shard());
  }
  simulator.run_for(5s);
  ASSERT_THAT(find_referenced_objects(simulator).layer_files,
              testing::Not(testing::Contains(saved_layer)));
  ASSERT_EQ(object_store.objects.erase(saved_layer), 1);
  const ManifestPointer compacted = read_pointer(1);
  lose_and_recover_etcd();
  expect_pointer(1, compacted);
  expect_readable_page();
}

// A rollback of etcd that no node notices grants the first writer term again.
TEST_F(RecoveredPointerTest, RepeatedWriterTermOverwritesNoObject) {
  const std::string key = make_pointer_key(kDatabaseId, ShardId{1});
  ASSERT_FALSE(etcd.entries.contains(key));
  for (int count = 0; count < 3; ++count) {
    append_insert();
    ASSERT_TRUE(flush_shard());
  }
  const ManifestPointer lost = read_pointer(1);
  const auto objects = object_store.objects;
  get_server("shard").crash(CrashKind::kProcessKill);
  get_server("shard").get_node().get_disk().wipe();
  etcd.entries.erase(key);
  get_server("shard").start();
  ASSERT_TRUE(flush_shard());
  const ManifestPointer repeated = read_pointer(1);
  ASSERT_EQ(repeated.writer_term, 1);
  for (const auto& [name, content] : objects) {
    const auto object = object_store.objects.find(name);
    EXPECT_TRUE(object == object_store.objects.end() || object->second == content) << name;
  }
  lose_and_recover_etcd();
  EXPECT_EQ(read_pointer(1).position, lost.position);
  expect_readable_page();
}

// The first layer of the lost history precedes the backup, which lets a collector delete it.
TEST_F(RecoveredPointerTest, SkipsCopyOfALostHistoryWhoseLayerMayBeCollected) {
  for (int count = 0; count < 2; ++count) {
    append_insert();
    ASSERT_TRUE(flush_shard());
  }
  get_server("shard").crash(CrashKind::kProcessKill);
  get_server("shard").get_node().get_disk().wipe();
  etcd.entries.erase(make_pointer_key(kDatabaseId, ShardId{1}));
  get_server("shard").start();
  ASSERT_TRUE(flush_shard());
  ASSERT_TRUE(simulator.run_task(client->call_controller(SetRetentionRequest{kDatabaseId, 90000})));
  const ManifestPointer repeated = read_pointer(1);
  lose_and_recover_etcd();
  expect_pointer(1, repeated);
  expect_readable_page();
}

TEST_F(RecoveredPointerTest, SkipsCopyWhoseManifestHasOtherContent) {
  ASSERT_TRUE(flush_shard());
  const ManifestPointer first = read_pointer(1);
  append_insert();
  ASSERT_TRUE(flush_shard());
  object_store.objects.at(read_pointer(1).object_name) = object_store.objects.at(first.object_name);
  lose_and_recover_etcd();
  expect_pointer(1, first);
  expect_readable_page();
}

TEST_F(RecoverySafetyTest, PausedRecoveryDoesNotEraseTheResultOfAnother) {
  SimulatedNode& host = simulator.add_node("paused-operator");
  for (SimulatedServer& server : servers) server.crash(CrashKind::kProcessKill);
  restore_metadata(simulator, {}, false);
  const size_t object_count = object_store.objects.size();
  TaskGroup tasks;
  Future<Status> paused_run =
      start_task(host.get_runtime(), tasks,
                 recovery::begin_recovery(host.get_runtime(), host.get_metadata_store(),
                                          host.get_object_store(), {}));
  // It has checked etcd, and has written its identity object.
  while (object_store.objects.size() == object_count) simulator.run_for(10us);
  host.pause();
  ASSERT_EQ(lose_and_recover_etcd().databases.size(), 1);
  host.resume();
  EXPECT_FALSE(simulator.run_task(std::move(paused_run)));
  EXPECT_TRUE(etcd.entries.contains(make_database_key(kDatabaseId)));
}

TEST_F(RecoverySafetyTest, ControllerFromBeforeARecoveryChangesNoMap) {
  const auto stage_split = [&](uint64_t controller_term) {
    const auto current = simulator.run_task(client->open_database("a")).value();
    const ChangeMapRequest request{kDatabaseId, StageSplit{ShardId{2}, ShardId{1}, 1000},
                                   controller_term};
    return simulator.run_task(
        endpoint->call(current->get_route().find_log_leader()->location.address, request, 5s));
  };
  lose_and_recover_etcd();
  const Result<ShardMap> refusal = stage_split(1);
  ASSERT_FALSE(refusal);
  EXPECT_EQ(refusal.error().code, ErrorCode::kFenced);
  EXPECT_TRUE(stage_split(kGenerationSpan + 1));
}

TEST_F(RecoverySafetyTest, DatabaseWhoseCreationHasStoredNoBackupCanBeAdopted) {
  object_store.faults.is_unavailable = true;
  ASSERT_FALSE(simulator.run_task(client->create_database({.name = "b", .shard_count = 1})));
  get_server("controller").crash(CrashKind::kProcessKill);
  object_store.faults.is_unavailable = false;
  EXPECT_EQ(lose_and_recover_etcd().databases.size(), 2);
  const auto adopted = simulator.run_task(client->open_database("recovered-2")).value();
  EXPECT_TRUE(simulator.run_task(adopted->open_writer()));
}

class DamagedPositionTest : public RecoverySafetyTest {
 protected:
  static void damage_position(SimulatedServer& server) {
    server.crash(CrashKind::kProcessKill);
    SimulatedDisk& disk = server.get_node().get_disk();
    disk.flip_bit(kPath, disk.read_file(kPath)->size() - 1, 0);
  }
  static Buffer read_position(SimulatedServer& server) {
    return server.get_node().get_disk().read_file(kPath).value();
  }
  LogRecord read_log_record() {
    const KeyValue& entry = etcd.entries.at(make_database_key(kDatabaseId));
    return decode_record<DatabaseRecord>(entry)->record.log;
  }

  static constexpr const char* kPath = "/data/worker-0/etcd-position";
};

TEST_F(DamagedPositionTest, RolledBackEtcdIsNotUsedDuringAnOutageOfTheStore) {
  const MetadataStoreState snapshot = etcd;
  ASSERT_TRUE(simulator.run_task(client->create_database({.name = "b", .shard_count = 1})));
  for (SimulatedServer& server : servers) server.crash(CrashKind::kProcessKill);
  restore_metadata(simulator, snapshot, false);
  SimulatedServer& server = get_server("log1");
  damage_position(server);
  const Buffer damaged = read_position(server);
  object_store.faults.is_unavailable = true;
  server.start();
  simulator.run_for(30s);
  EXPECT_EQ(get_stop_message("log1"), "");
  EXPECT_EQ(read_position(server), damaged);
  object_store.faults.is_unavailable = false;
  simulator.run_for(30s);
  EXPECT_THAT(get_stop_message("log1"), HasSubstr("lacks term"));
  EXPECT_EQ(lose_and_recover_etcd().databases.at(1).log_copy_count, 3);
}

// The backup lacks the election, so only the position of its other voter shows the rollback.
TEST_F(DamagedPositionTest, RollbackThatTheBackupDoesNotShowLosesNoAppend) {
  const MetadataStoreState snapshot = etcd;
  object_store.faults.is_unavailable = true;
  const std::string former_leader_name = read_log_record().leader_name;
  get_server(former_leader_name).crash(CrashKind::kProcessKill);
  append_insert();
  const std::string leader_name = read_log_record().leader_name;
  for (SimulatedServer& server : servers) server.crash(CrashKind::kProcessKill);
  restore_metadata(simulator, snapshot, false);
  object_store.faults.is_unavailable = false;
  damage_position(get_server(leader_name));
  for (SimulatedServer& server : servers) server.start();
  EXPECT_FALSE(simulator.run_task(database->get_log_status()));
  for (const std::string name : {"log1", "log2", "log3"}) {
    EXPECT_EQ(get_stop_message(name).empty(), name == leader_name || name == former_leader_name);
  }
  lose_and_recover_etcd();
  EXPECT_EQ(simulator.run_task(database->get_log_status()).value().cursor.end_lsn,
            wal_writer.get_cursor().end_lsn);
  append_insert();
}

class UnfinishedRecoveryTest : public RecoverySafetyTest {
 protected:
  UnfinishedRecoveryTest() {
    former_etcd = replace_etcd({});
    CHECK(run_step(recovery::begin_recovery, host.get_object_store()));
    for (SimulatedServer& server : servers) server.start();
    CHECK(run_step(recovery::validate_recovery, host.get_object_store()));
  }

  // Stops the servers, and returns the replaced state.
  MetadataStoreState replace_etcd(const MetadataStoreState& state) {
    for (SimulatedServer& server : servers) server.crash(CrashKind::kProcessKill);
    simulator.run_for(1s);
    const MetadataStoreState replaced = etcd;
    restore_metadata(simulator, state, false);
    return replaced;
  }
  template <typename T>
  T run_step(Task<T> (*step)(Runtime&, MetadataStore&, ObjectStore&, recovery::RecoveryOptions),
             ObjectStore& store) {
    return simulator.run_task(
        step(host.get_runtime(), host.get_metadata_store(), store, {.timeout = 30s}));
  }

  SimulatedNode& host = simulator.add_node("operator");
  MetadataStoreState former_etcd;
};

TEST_F(UnfinishedRecoveryTest, DoesNotFinishUntilEveryBackupIsInTheNewGeneration) {
  FullObjectStore full_store(host.get_object_store());
  const auto report = run_step(recovery::finish_recovery, full_store);
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, HasSubstr("add space"));
  EXPECT_FALSE(etcd.entries.contains(make_database_key(kDatabaseId)));
  ASSERT_TRUE(run_step(recovery::begin_recovery, host.get_object_store()));
  ASSERT_TRUE(run_step(recovery::finish_recovery, host.get_object_store()));
  append_insert();
}

TEST_F(UnfinishedRecoveryTest, ReportsFromBeforeAReturnToTheFormerEtcdAreNotUsed) {
  const MetadataStoreState unfinished = replace_etcd(former_etcd);
  for (SimulatedServer& server : servers) server.start();
  append_insert();
  ASSERT_TRUE(flush_shard());
  ASSERT_TRUE(simulator.run_task(client->split_shard({0, "a", ShardId{1}})));

  replace_etcd(unfinished);
  ASSERT_TRUE(run_step(recovery::begin_recovery, host.get_object_store()));
  const auto stale_report = run_step(recovery::finish_recovery, host.get_object_store());
  ASSERT_FALSE(stale_report);
  EXPECT_EQ(stale_report.error().code, ErrorCode::kTimeout);
  for (SimulatedServer& server : servers) server.start();
  const auto report = run_step(recovery::finish_recovery, host.get_object_store());
  EXPECT_EQ(report.value().databases.at(0).shard_count, 3);
}

TEST_F(RecoverySafetyTest, RunningNodesStopOnACopyOfEtcdWithLowerRevisions) {
  etcd.revision = 0;
  for (auto& [key, entry] : etcd.entries) entry.revision = ++etcd.revision;
  etcd.faults.is_unavailable = true;
  simulator.run_for(5s);
  etcd.faults.is_unavailable = false;
  simulator.run_for(10s);
  for (SimulatedServer& server : servers) {
    EXPECT_THAT(get_stop_message(server.get_name()), HasSubstr("restored or copied"));
    server.crash(CrashKind::kProcessKill);
    server.start();
  }
  append_insert();
  EXPECT_TRUE(flush_shard());
}

TEST_F(RecoverySafetyTest, PrimaryStopsIfEtcdHasLostOnlyItsPublications) {
  ASSERT_TRUE(flush_shard());
  get_server("controller").crash(CrashKind::kProcessKill);
  simulator.run_for(1s);
  const MetadataStoreState snapshot = etcd;
  append_insert();
  ASSERT_TRUE(flush_shard());
  restore_metadata(simulator, snapshot, false);
  append_insert();
  EXPECT_FALSE(flush_shard());
  EXPECT_THAT(get_stop_message("shard"), HasSubstr("restored or copied"));
  get_server("shard").crash(CrashKind::kProcessKill);
  for (const char* name : {"controller", "shard"}) get_server(name).start();
  EXPECT_TRUE(flush_shard());
}

}  // namespace
}  // namespace pagestore::simulation
