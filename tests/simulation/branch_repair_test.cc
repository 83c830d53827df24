// Damage to the objects of a family of branches, while a log can still rebuild them.
#include <gmock/gmock.h>

#include "base/metrics.h"
#include "metadata/backup.h"
#include "postgres/wal_test_support.h"
#include "protocol/merge_messages.h"
#include "protocol/retention_messages.h"
#include "storage/format/manifest.h"
#include "tests/hooks/hooks.h"
#include "tests/simulation/corruption_injector.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

constexpr uint64_t kLongRetentionSeconds = 86400;
constexpr BlockNumber kBlockCount = 24;

constexpr PageKey make_key(BlockNumber block) {
  return {postgres::test_support::kRelation, Fork::kMain, block};
}

struct Member {
  std::shared_ptr<Database> database;
  postgres::WalWriter wal_writer{postgres::make_initial_cursor()};
  std::map<BlockNumber, std::string> rows;
  const Member* parent = nullptr;
  Lsn branch_lsn;
  Lsn released_lsn;  // Its log has the entries above this LSN.

  [[nodiscard]] DatabaseId get_id() const { return database->get_route().database_id; }
  [[nodiscard]] Lsn get_end_lsn() const { return wal_writer.get_cursor().end_lsn; }
  [[nodiscard]] bool is_deleted() const { return released_lsn == kMaxLsn; }
};

class BranchRepairTest : public SmallClusterFixture {
 protected:
  explicit BranchRepairTest(uint64_t seed = 1, Duration archive_delay = 1s)
      : SmallClusterFixture(seed), random(seed) {
    options.controller.collection_interval = 1s;
    options.controller.deletion_grace_period = 2s;
    options.shard.storage.max_flush_age = 1s;
    options.shard.storage.log_bytes_per_aged_flush = 0;
    options.shard.storage.compaction_fanout = 4;
    options.shard.storage.target_block_bytes = 128;
    options.shard.storage.max_block_bytes = 256;
    options.log.max_archive_delay = archive_delay;
    start_cluster();
    root.database = run(client->create_database({.name = "root",
                                                 .shard_count = 2,
                                                 .stripe_size_pages = 1,
                                                 .retention_seconds = kLongRetentionSeconds}))
                        .value();
  }

  template <typename T>
  T run(Task<T> task) {
    return simulator.run_task(std::move(task));
  }

  // Returns the writer and the rows after half of the records.
  Member write_pages(Member& member, BlockNumber count = kBlockCount) {
    const Lsn start_lsn = member.get_end_lsn();
    const BlockNumber first_block = random.draw_below(kBlockCount);
    Member middle = member;
    for (BlockNumber index = 0; index < count; ++index) {
      const BlockNumber block = (first_block + index) % kBlockCount;
      const std::string& row = member.rows[block] = fmt::format("<{}>", random.draw_bits());
      append_record(member.wal_writer, postgres::test_support::make_insert(block, 1, row));
      if (index == count / 2) middle = member;
    }
    const auto writer = run(member.database->open_writer()).value();
    CHECK(simulator.run_task(writer->append(WalChunk{start_lsn, member.wal_writer.take_chunk()})));
    simulator.run_for(4s);  // The shards flush.
    return middle;
  }

  // point is parent, or an earlier copy of it.
  Member& create_branch(const Member& parent, Member point) {
    std::ignore = point.wal_writer.take_chunk();
    auto database = run(client->create_branch({.name = fmt::format("branch{}", members.size()),
                                               .parent_id = parent.get_id(),
                                               .lsn = point.get_end_lsn(),
                                               .retention_seconds = kLongRetentionSeconds}));
    CHECK(database, "{}", database.error());
    return members.emplace_back(Member{std::move(*database), point.wal_writer, point.rows, &parent,
                                       point.get_end_lsn(), point.get_end_lsn()});
  }

  Status request_deletion(const Member& member) {
    RETURN_IF_ERROR(run(client->call_controller(DeleteDatabaseRequest{member.get_id()})));
    return {};
  }
  void delete_database(Member& member) {
    const Status status = request_deletion(member);
    CHECK(status, "{}", status.error());
    member.released_lsn = kMaxLsn;
    CHECK(simulator.run_until([&] { return count_log_objects(member) == 0; }, 10min));
    simulator.run_for(10s);
  }

  void set_retention(const Member& member, uint64_t seconds) {
    CHECK(run(client->call_controller(SetRetentionRequest{member.get_id(), seconds})));
  }
  uint64_t get_first_index(const Member& member) {
    return run(member.database->get_log_status()).value().first_index;
  }
  // Releases all entries that the log has at the call.
  void release_log(Member& member) {
    const uint64_t last_index = run(member.database->get_log_status())->commit_position.index;
    write_pages(member, 2);
    set_retention(member, 0);
    for (int second = 0; get_first_index(member) <= last_index; ++second) {
      ASSERT_LT(second, 600) << "the log of database_id=" << to_string(member.get_id()) << " stays";
      if (second % 20 == 19) write_pages(member, 2);
      simulator.run_for(1s);
    }
    simulator.run_for(10s);
    set_retention(member, kLongRetentionSeconds);
    simulator.run_for(10s);
    member.released_lsn = member.get_end_lsn();
  }

  std::vector<ShardInfo> list_shards(const Member& member) {
    std::vector<ShardInfo> shards = run(member.database->get_log_status()).value().map.shards;
    std::erase_if(shards, [](const auto& shard) { return shard.state != ShardState::kActive; });
    std::ranges::sort(shards, {}, [](const ShardInfo& shard) { return shard.range.first; });
    return shards;
  }
  Status merge_first_shards(const Member& member) {
    const std::vector<ShardInfo> shards = list_shards(member);
    const MergeShardsRequest request{random.draw_bits(), member.database->get_route().name,
                                     shards.at(0).id, shards.at(1).id};
    RETURN_IF_ERROR(run(client->call_controller(request)));
    simulator.run_for(10s);
    return {};
  }

  std::vector<std::string> list_manifests(const Member& member) {
    std::vector<std::string> names = find_referenced_objects(simulator).manifests;
    std::erase_if(names, [&](const std::string& name) {
      return storage::parse_database_id(name) != member.get_id();
    });
    return names;
  }
  std::vector<storage::LayerInfo> list_layers(const Member& member) {
    std::vector<storage::LayerInfo> layers;
    for (const std::string& name : list_manifests(member)) {
      std::ranges::copy(storage::decode_manifest(objects.at(name)).value().layers,
                        std::back_inserter(layers));
    }
    return layers;
  }
  size_t count_log_objects(const Member& member) {
    const std::string prefix = fmt::format("databases/{}/log/", member.get_id());
    return std::ranges::count_if(
        objects, [&](const auto& object) { return object.first.starts_with(prefix); });
  }

  void erase_shard_disk(bool restarts = true) {
    servers.back().crash(CrashKind::kProcessKill);
    servers.back().get_node().get_disk().wipe();
    if (!restarts) return;
    servers.back().start();
    simulator.run_for(5s);
  }
  // Leaves no copy in a cache.
  void remove_layers(const Member& member, bool restarts = true) {
    const std::vector<storage::LayerInfo> layers = list_layers(member);
    ASSERT_FALSE(layers.empty());
    for (const storage::LayerInfo& layer : layers) objects.erase(layer.get_name());
    erase_shard_disk(restarts);
  }

  void expect_rows(const Member& member) {
    for (const auto& [block, row] : member.rows) {
      const auto page = run(member.database->get_page(make_key(block), member.get_end_lsn()));
      ASSERT_TRUE(page) << to_string(member.get_id()) << ": " << to_string(page.error());
      ASSERT_NE(to_text(page->bytes).find(row), std::string::npos) << "block=" << block;
    }
  }
  void expect_stored_rows(const Member& member) {
    erase_shard_disk();
    expect_rows(member);
  }

  RandomSource random;
  std::map<std::string, Buffer>& objects = simulator.get_object_store_state().objects;
  std::list<Member> members;
  Member& root = members.emplace_back();
};

TEST_F(BranchRepairTest, ReleaseRepairsTheLayersOfEveryDescendant) {
  Member& child = create_branch(root, write_pages(root));
  Member& grandchild = create_branch(child, write_pages(child, 4));
  remove_layers(grandchild);
  release_log(root);
  expect_stored_rows(child);
  release_log(child);
  expect_stored_rows(grandchild);
}

TEST_F(BranchRepairTest, ReleaseRepairsALayerThatOnlyABranchWithoutItsParentHas) {
  Member& child = create_branch(root, write_pages(root));
  Member& grandchild = create_branch(child, child);
  delete_database(child);
  for (int round = 0; round < 8; ++round) write_pages(root);
  for (int round = 0; round < 2; ++round) {  // The second layers have no origin.
    remove_layers(grandchild);
    if (round == 0) expect_rows(grandchild);
    simulator.run_for(5s);
  }
  release_log(root);
  expect_stored_rows(grandchild);
}

TEST_F(BranchRepairTest, ReleaseIgnoresInheritedLayersWhoseLogIsGone) {
  const ScopedTestHook hook("hold.storage.compaction");
  write_pages(root);
  release_log(root);
  const std::vector<storage::LayerInfo> layers = list_layers(root);
  create_branch(root, write_pages(root));
  objects.erase(std::ranges::min(layers, {}, &storage::LayerInfo::start_lsn).get_name());
  release_log(root);  // A read-back of that layer would keep the log for repair_timeout.
}

TEST_F(BranchRepairTest, ReleaseWaitsForABranchThatInheritsALayerFromBeforeItsRepair) {
  write_pages(root);
  Member branch = root;
  write_pages(root, 2);
  std::optional<ScopedTestHook> hook(std::in_place, "hold.branch.planned");
  TaskGroup tasks;
  auto creation = start_task(runtime, tasks,
                             client->create_branch({.name = "late", .parent_id = root.get_id()}));
  simulator.run_for(1s);
  branch.wal_writer = root.wal_writer;
  branch.rows = root.rows;
  remove_layers(root);
  set_retention(root, 0);
  simulator.run_for(15s);
  hook.reset();
  branch.database = simulator.run_task(std::move(creation)).value();
  release_log(root);
  expect_stored_rows(branch);
}

TEST_F(BranchRepairTest, ReleaseOfABranchRepairsALayerThatIsMergedWithInheritedOnes) {
  Member& branch = create_branch(root, write_pages(root));
  write_pages(branch, 8);
  ASSERT_TRUE(merge_first_shards(branch));
  std::vector<storage::LayerInfo> layers = list_layers(branch);
  std::erase_if(layers, [](const auto& layer) { return layer.start_index > 0 || *layer.origin; });
  ASSERT_EQ(layers.size(), 1);
  const ScopedTestHook hook("hold.storage.compaction");  // It would find the damage.
  Bytes bytes(objects.at(layers.front().get_name()));
  bytes[bytes.size() / 4] ^= 1;  // In a block of heap pages, which no background job reads.
  objects[layers.front().get_name()] = std::move(bytes);
  erase_shard_disk();
  release_log(branch);
  expect_stored_rows(branch);
}

TEST_F(BranchRepairTest, ManifestWithoutBackupIsRebuiltFromTheLogsOfAllAncestors) {
  Member& child = create_branch(root, write_pages(root));
  Member& grandchild = create_branch(child, write_pages(child, 8));
  Member& unwritten = create_branch(child, child);
  write_pages(grandchild, 4);
  servers.front().get_node().pause();  // The controller would replace the backups.
  for (const Member* const member : {&grandchild, &unwritten}) {
    for (const std::string& name : list_manifests(*member)) objects.erase(name);
    const std::string prefix = make_database_backup_prefix(member->get_id());
    std::erase_if(objects, [&](const auto& object) { return object.first.starts_with(prefix); });
  }
  servers.front().get_node().resume();
  for (const Member* const member : {&grandchild, &unwritten}) expect_stored_rows(*member);
  simulator.run_for(5s);
  remove_layers(grandchild);
  release_log(root);
  release_log(child);
  for (const Member* const member : {&grandchild, &unwritten}) expect_stored_rows(*member);
}

TEST_F(BranchRepairTest, RebuiltManifestKeepsAFindingThatOnlyTheParentHasLogged) {
  write_pages(root);
  const Lsn lsn = root.get_end_lsn();
  ASSERT_TRUE(run(root.database->append_finding(make_finding({make_key(0), lsn, lsn}))));
  Member& branch = create_branch(root, root);
  for (const std::string& name : list_manifests(branch)) {
    objects.erase(name);
    objects.erase(storage::make_duplicate_pointer({.object_name = name}).object_name);
  }
  const std::string prefix = make_database_backup_prefix(branch.get_id());
  std::erase_if(objects, [&](const auto& object) { return object.first.starts_with(prefix); });
  branch.rows.erase(0);
  expect_stored_rows(branch);
  const auto page = run(branch.database->get_page(make_key(0), lsn));
  ASSERT_FALSE(page);
  EXPECT_EQ(page.error().code, ErrorCode::kCorruption);
}

TEST_F(BranchRepairTest, LogStaysUntilAMergedShardHasBeenPlacedAndReadBack) {
  const ScopedTestHook compaction_hook("hold.storage.compaction");  // It would find the damage.
  write_pages(root);
  write_pages(root, 2);
  std::optional<ScopedTestHook> release_hook(std::in_place, "hold.retention.backup");
  set_retention(root, 0);
  simulator.run_for(1min);
  std::optional<ScopedTestHook> merge_hook(std::in_place, "hold.merge.built");
  const std::vector<ShardInfo> shards = list_shards(root);
  TaskGroup tasks;
  const MergeShardsRequest request{1, "root", shards.at(0).id, shards.at(1).id};
  std::ignore = start_task(runtime, tasks, client->call_controller(request));
  simulator.run_for(5s);
  const std::string prefix = storage::make_object_prefix(root.get_id()) + "3-";
  ASSERT_GT(std::erase_if(objects,
                          [&](const auto& object) {
                            return object.first.starts_with(prefix) &&
                                   object.first.ends_with(".layer");
                          }),
            0);
  release_hook.reset();
  simulator.run_for(1min);
  EXPECT_EQ(get_first_index(root), 1);
  merge_hook.reset();
  simulator.run_for(1min);
  ASSERT_EQ(list_shards(root).size(), 1);
  EXPECT_GT(get_first_index(root), 1);
  expect_stored_rows(root);
}

class LateDamageTest : public BranchRepairTest, public testing::WithParamInterface<bool> {};

// The parameter selects a takeover between the release and the removal of the objects.
TEST_P(LateDamageTest, DamageBetweenTheReadBackAndTheReleaseIsRepaired) {
  const ScopedTestHook compaction_hook("hold.storage.compaction");  // It would find the damage.
  Member& branch = create_branch(root, write_pages(root));
  const std::vector<storage::LayerInfo> layers = list_layers(root);
  write_pages(root, 2);
  const auto& read_back_bytes = get_counter("storage_read_back_bytes_total", "");
  const double initial_bytes = read_back_bytes.Value();
  double layer_bytes = 0;
  for (const storage::LayerInfo& layer : layers) {
    layer.visit_files(
        [&](const auto& file) { layer_bytes += static_cast<double>(file.byte_count); });
  }
  std::optional<ScopedTestHook> hook(std::in_place, "hold.retention.backup");
  set_retention(root, 0);
  ASSERT_TRUE(simulator.run_until(
      [&] { return read_back_bytes.Value() >= initial_bytes + layer_bytes; }, 10min));
  simulator.run_for(300ms);
  ASSERT_EQ(get_first_index(root), 1);
  remove_layers(branch, /*restarts=*/false);
  hook.reset();
  simulator.run_for(1min);
  ASSERT_GT(get_first_index(root), 1);
  if (GetParam()) {
    servers.front().crash(CrashKind::kProcessKill);
    servers.front().start();
    simulator.run_for(1min);
  }
  const size_t object_count = count_log_objects(root);
  servers.back().start();
  simulator.run_for(2min);
  EXPECT_LT(count_log_objects(root), object_count);
  for (const Member& member : members) expect_stored_rows(member);
}

INSTANTIATE_TEST_SUITE_P(, LateDamageTest, testing::Bool());

// No entry is archived when the parent is deleted.
class BranchDeletionTest : public BranchRepairTest {
 protected:
  BranchDeletionTest() : BranchRepairTest(1, /*archive_delay=*/1h) {}

  void crash_log_servers() {
    for (SimulatedServer& server : servers) {
      if (server.get_role() == NodeRole::kLogServer) server.crash(CrashKind::kProcessKill);
    }
  }
  void start_log_servers() {
    for (SimulatedServer& server : servers) {
      if (server.get_role() == NodeRole::kLogServer) server.start();
    }
    simulator.run_for(10s);
  }

  Member& branch = create_branch(root, write_pages(root));
};

TEST_F(BranchDeletionTest, ArchiveStaysAcrossATakeoverUntilTheBranchHasRepairedItsLayers) {
  remove_layers(branch);
  ASSERT_EQ(count_log_objects(root), 0);
  const std::string layer_name = list_layers(branch).front().get_name();
  ASSERT_TRUE(request_deletion(root));
  erase_shard_disk(/*restarts=*/false);
  ASSERT_EQ(list_layers(branch).front().get_name(), layer_name);
  simulator.run_for(1min);
  servers.front().crash(CrashKind::kProcessKill);
  servers.front().start();
  simulator.run_for(1min);
  EXPECT_GT(count_log_objects(root), 0);
  servers.back().start();
  simulator.run_for(1min);
  EXPECT_EQ(count_log_objects(root), 0);
  expect_stored_rows(branch);
}

TEST_F(BranchDeletionTest, ParentWithoutLeaderIsDeletedIfTheLayersOfItsBranchAreIntact) {
  crash_log_servers();
  ASSERT_TRUE(request_deletion(root));
  start_log_servers();
  expect_stored_rows(branch);
}

TEST_F(BranchDeletionTest, ParentWithoutLeaderStaysWhileItsBranchNeedsARepair) {
  remove_layers(branch);
  crash_log_servers();
  EXPECT_FALSE(request_deletion(root));
  start_log_servers();
  simulator.run_for(1min);
  delete_database(root);
  expect_stored_rows(branch);
}

class RandomBranchRepairTest : public BranchRepairTest, public testing::WithParamInterface<int> {
 protected:
  RandomBranchRepairTest() : BranchRepairTest(GetParam()) {}

  // Returns true if the logs have all history from the start of a layer of member on.
  static bool has_log(const Member& member, const storage::LayerInfo& layer) {
    const Lsn last_lsn = std::max(layer.max_lsn, layer.gc_cutoff_lsn);
    Lsn shared_lsn = kMaxLsn;
    for (const Member* owner = &member; owner != nullptr && shared_lsn > layer.start_lsn;
         owner = owner->parent) {
      const Lsn first_lsn = std::max(layer.start_lsn, owner->branch_lsn);
      const bool is_needed = owner == &member ? layer.end_index > 1 : first_lsn <= last_lsn;
      if (is_needed && owner->released_lsn > first_lsn) return false;
      shared_lsn = std::min(shared_lsn, owner->branch_lsn);
    }
    return true;
  }

  void damage_layers() {
    std::map<std::string, bool> has_log_by_name;
    for (const Member& member : members) {
      if (member.is_deleted()) continue;
      for (const storage::LayerInfo& layer : list_layers(member)) {
        has_log_by_name.try_emplace(layer.get_name(), true).first->second &= has_log(member, layer);
      }
    }
    for (const auto& [name, is_repairable] : has_log_by_name) {
      if (!is_repairable || !objects.contains(name) || random.draw_boolean(0.5)) continue;
      Bytes bytes(objects.at(name));
      bytes[random.draw_below(bytes.size())] ^= 1;
      objects[name] = std::move(bytes);
      if (random.draw_boolean(0.5)) objects.erase(name);
      ++damage_count;
    }
    erase_shard_disk();
  }

  void run_step() {
    std::vector<Member*> live_members;
    for (Member& member : members) {
      if (!member.is_deleted()) live_members.push_back(&member);
    }
    Member& member = *random.draw_element(live_members);
    const uint64_t choice = random.draw_below(14);
    if (choice < 3) write_pages(member, random.draw_between(1, kBlockCount));
    if (choice >= 3 && choice < 6 && live_members.size() < 4) {
      create_branch(member, write_pages(member, 6));
    }
    if (choice >= 6 && choice < 9) damage_layers();
    if (choice == 9 || choice == 10) release_log(member);
    if (choice == 11 && live_members.size() > 1) delete_database(member);
    if (choice == 12) expect_rows(member);
    if (choice == 13) change_shards(member);
  }

  // Either change can outlast its call, or be refused while a layer awaits its repair.
  void change_shards(const Member& member) {
    if (const std::vector<ShardInfo> shards = list_shards(member); shards.size() == 1) {
      std::ignore = run(client->split_shard(
          {.name = member.database->get_route().name, .shard_id = shards.front().id}));
    } else {
      std::ignore = merge_first_shards(member);
    }
    simulator.run_for(30s);
  }

  size_t damage_count = 0;
};

TEST_P(RandomBranchRepairTest, LosesNoPage) {
  write_pages(root);
  create_branch(root, write_pages(root));
  while (damage_count == 0) damage_layers();
  for (int step = 0; step < 40 && !HasFailure(); ++step) run_step();
  erase_shard_disk();
  for (const Member& member : members) {
    if (!member.is_deleted()) expect_rows(member);
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomBranchRepairTest, testing::Range(1, 21));

}  // namespace
}  // namespace pagestore::simulation
