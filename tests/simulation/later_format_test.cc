// Metadata that a later release has written. The components' tests cover the other formats.
#include <gmock/gmock.h>

#include "metadata/position_file.h"
#include "recovery/metadata_recovery.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

constexpr size_t kVersionOffset = 4;
constexpr size_t kContentOffset = 12;
constexpr uint32_t kLaterVersion = 99;

Buffer raise_version(ByteSpan envelope) {
  return add_envelope({to_text(envelope.first(kVersionOffset)), kLaterVersion},
                      envelope.subspan(kContentOffset));
}

class LaterFormatTest : public SmallClusterFixture {
 protected:
  LaterFormatTest() {
    start_cluster();
    CHECK(simulator.run_task(client->create_database({.name = "a", .shard_count = 1})));
    simulator.run_for(5s);
    for (SimulatedServer& server : servers) server.crash(CrashKind::kProcessKill);
  }

  void run_cluster() {
    for (SimulatedServer& server : servers) server.start();
    simulator.run_for(10s);
    std::ignore = simulator.run_task(client->call_controller(DeleteDatabaseRequest{DatabaseId{1}}));
    simulator.run_for(10s);
  }

  void expect_backup_is_kept(const std::string& prefix) {
    auto& objects = simulator.get_object_store_state().objects;
    const auto [name, content] = *objects.lower_bound(prefix);
    objects[name] = raise_version(content);
    run_cluster();
    EXPECT_EQ(objects[name], raise_version(content));
  }

  SimulatedServer& get_log_server() { return *std::next(servers.begin()); }
};

TEST_F(LaterFormatTest, ClusterBackupIsNeitherReplacedNorRecoveredFrom) {
  expect_backup_is_kept("metadata/cluster/");
  SimulatedNode& node = simulator.add_node("operator");
  const Status status = simulator.run_task(recovery::begin_recovery(
      node.get_runtime(), node.get_metadata_store(), node.get_object_store(), {}));
  EXPECT_EQ(status.error().code, ErrorCode::kUnsupportedFormat);
}

TEST_F(LaterFormatTest, DatabaseBackupIsNotReplaced) {
  expect_backup_is_kept("metadata/databases/");
}

TEST_F(LaterFormatTest, NoEtcdRecordIsReplaced) {
  MetadataStoreState& etcd = simulator.get_metadata_store_state();
  for (const auto& [key, entry] : std::map(etcd.entries)) {
    if (key == kRegistrationKey) continue;
    const std::string later_value(to_text(raise_version(to_bytes(entry.value))));
    etcd.entries.at(key).value = later_value;
    for (SimulatedServer& server : servers) server.start();
    simulator.run_for(5s);
    for (SimulatedServer& server : servers) server.crash(CrashKind::kProcessKill);
    EXPECT_EQ(etcd.entries.at(key).value, later_value) << key;
    etcd.entries.at(key).value = entry.value;
  }
}

TEST_F(LaterFormatTest, IdentityFileIsRefused) {
  SimulatedDisk& disk = get_log_server().get_node().get_disk();
  disk.replace_content("/data/identity", raise_version(*disk.read_file("/data/identity")));
  EXPECT_EQ(simulator.run_task(load_worker_count(disk, "/data")).error().code,
            ErrorCode::kUnsupportedFormat);
}

TEST_F(LaterFormatTest, PositionFileStopsTheNodeUnlessOnlyItsVersionIsDamaged) {
  const std::string directory = "/data/worker-0";
  const std::string path = directory + "/etcd-position";
  SimulatedDisk& disk = get_log_server().get_node().get_disk();
  const HistoryPosition position = **simulator.run_task(load_position_file(disk, directory));
  EXPECT_EQ(disk.read_file(path).value(), encode_versioned({"PSHP", 1}, position));
  Bytes damaged(*disk.read_file(path));
  damaged[kVersionOffset] ^= 2;
  disk.replace_content(path, Buffer(std::move(damaged)));
  run_cluster();
  EXPECT_FALSE(get_log_server().get_stop_cause());
  EXPECT_TRUE(simulator.run_task(load_position_file(disk, directory)));
  get_log_server().crash(CrashKind::kProcessKill);
  const Buffer later = encode_versioned({"PSHP", 3}, position);
  disk.replace_content(path, later);
  run_cluster();
  EXPECT_EQ(get_log_server().get_stop_cause().value_or(Error{}).code,
            ErrorCode::kUnsupportedFormat);
  EXPECT_EQ(disk.read_file(path).value(), later);
}

}  // namespace
}  // namespace pagestore::simulation
