// The creation of branches, their shared objects and findings, and renames.
#include <gtest/gtest.h>

#include "postgres/wal_test_support.h"
#include "tests/hooks/hooks.h"
#include "tests/simulation/metadata_loss.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

constexpr PageKey make_key(BlockNumber block) {
  return {postgres::test_support::kRelation, Fork::kMain, block};
}

struct TestDatabase {
  std::unique_ptr<Database> database;
  postgres::WalWriter wal_writer{postgres::make_initial_cursor()};

  [[nodiscard]] DatabaseId get_id() const { return database->get_route().database_id; }
  // Adds a record that initializes a page with one row, and returns the writer after it.
  postgres::WalWriter add_page(BlockNumber block, const std::string& row) {
    append_record(wal_writer, postgres::test_support::make_insert(block, 1, "<" + row + ">"));
    return wal_writer;
  }
};

class BranchTest : public SmallClusterFixture {
 protected:
  BranchTest() {
    options.controller.collection_interval = 1s;
    options.controller.deletion_grace_period = 2s;
    options.shard.storage.compaction_fanout = 2;
    start_cluster();
    parent.database = run(client->create_database({.name = "parent", .shard_count = 1})).value();
  }

  template <typename T>
  T run(Task<T> task) {
    return simulator.run_task(std::move(task));
  }

  Lsn append_records(TestDatabase& target) {
    const auto writer = run(target.database->open_writer()).value();
    const Buffer bytes = target.wal_writer.take_chunk();
    const Lsn start_lsn = target.wal_writer.get_cursor().end_lsn - bytes.size();
    return simulator.run_task(writer->append(WalChunk{start_lsn, bytes})).value();
  }

  // Each call adds a layer, and so causes a compaction.
  Lsn write_page(TestDatabase& target, BlockNumber block, const std::string& row) {
    target.add_page(block, row);
    const Lsn lsn = append_records(target);
    simulator.run_for(100ms);
    const FlushShardRequest request{target.get_id(), ShardId{1}};
    CHECK(simulator.run_task(endpoint->call(servers.back().get_address(), request, 5s)));
    return lsn;
  }

  TestDatabase create_branch(const char* name, const TestDatabase& source,
                             postgres::WalWriter point) {
    std::ignore = point.take_chunk();
    auto branch = run(client->create_branch(
        {.name = name, .parent_id = source.get_id(), .lsn = point.get_cursor().end_lsn}));
    CHECK(branch, "{}", branch.error());
    return {std::move(*branch), std::move(point)};
  }

  // Returns the page's row at the end of the log, "absent", or the name of the error code.
  std::string read_row(TestDatabase& target, BlockNumber block) {
    const auto page =
        run(target.database->get_page(make_key(block), target.wal_writer.get_cursor().end_lsn));
    if (!page)
      return page.error().code == ErrorCode::kCorruption ? "corruption" : to_string(page.error());
    if (!page->is_present) return "absent";
    const std::string_view text = to_text(page->bytes);
    const size_t start = text.rfind('<') + 1;
    return std::string(text.substr(start, text.rfind('>') - start));
  }

  void delete_database(const TestDatabase& target) {
    CHECK(run(client->call_controller(DeleteDatabaseRequest{target.get_id()})));
    simulator.run_for(30s);
  }

  void restart_server(SimulatedServer& server, bool wipes_disk = false) {
    server.crash(CrashKind::kProcessKill);
    if (wipes_disk) server.get_node().get_disk().wipe();
    server.start();
    simulator.run_for(10s);
  }

  std::vector<std::string> list_objects(const std::string& prefix, std::string_view suffix = "") {
    std::vector<std::string> names;
    for (const auto& [name, content] : simulator.get_object_store_state().objects) {
      if (name.starts_with(prefix) && name.ends_with(suffix)) names.push_back(name);
    }
    return names;
  }
  std::vector<std::string> list_objects(const TestDatabase& owner, std::string_view suffix = "") {
    return list_objects(fmt::format("databases/{}/", owner.get_id()), suffix);
  }
  size_t count_keys(const std::string& prefix) {
    return std::ranges::count_if(
        simulator.get_metadata_store_state().entries,
        [&](const auto& entry) { return entry.first.starts_with(prefix); });
  }

  TestDatabase parent;
};

TEST_F(BranchTest, BranchWithinEntryHidesLaterRecordsAlsoAfterCompaction) {
  const postgres::WalWriter point = parent.add_page(0, "common");
  parent.add_page(0, "later");
  write_page(parent, 1, "later");
  TestDatabase branch = create_branch("branch", parent, point);
  EXPECT_TRUE(list_objects(branch, ".layer").empty());
  for (int round = 0; round < 6; ++round) {
    write_page(branch, 2, std::string(500, 'b'));
    restart_server(servers.back(), /*wipes_disk=*/true);
    EXPECT_EQ(read_row(branch, 0), "common");
    EXPECT_EQ(read_row(branch, 1), "absent");
  }
  EXPECT_EQ(read_row(parent, 0), "later");
  EXPECT_EQ(read_row(parent, 2), "absent");
}

TEST_F(BranchTest, ShortLivedDescendantsDoNotDelayErasure) {
  write_page(parent, 0, "common");
  TestDatabase branch = create_branch("branch", parent, parent.wal_writer);
  write_page(parent, 1, "later");
  ASSERT_FALSE(list_objects(parent, ".manifest").empty());
  ASSERT_TRUE(run(client->call_controller(DeleteDatabaseRequest{parent.get_id()})));
  // A deleted branch stays in its family for 500 ms, so each pass of the parent finds one.
  for (int index = 0; index < 100; ++index) {
    const TestDatabase temporary = create_branch("temporary", branch, branch.wal_writer);
    ASSERT_TRUE(run(client->call_controller(DeleteDatabaseRequest{temporary.get_id()})));
    simulator.run_for(20ms);
  }
  EXPECT_TRUE(list_objects(parent, ".manifest").empty());
  restart_server(servers.back(), /*wipes_disk=*/true);
  EXPECT_EQ(read_row(branch, 0), "common");
}

TEST_F(BranchTest, BranchOfBranchBelowItsBranchPointUsesAncestorLog) {
  const postgres::WalWriter first = parent.add_page(0, "first");
  write_page(parent, 0, "second");
  const TestDatabase child = create_branch("child", parent, parent.wal_writer);
  TestDatabase grandchild = create_branch("grandchild", child, first);
  write_page(grandchild, 1, std::string(500, 'g'));
  EXPECT_EQ(read_row(grandchild, 0), "first");
}

TEST_F(BranchTest, InvalidRequestsLeaveNothing) {
  const auto get_code = [&](const char* name, std::optional<Lsn> lsn) {
    return run(client->create_branch({.name = name, .parent_id = parent.get_id(), .lsn = lsn}))
        .error()
        .code;
  };
  EXPECT_EQ(get_code("empty", {}), ErrorCode::kInvalidArgument);
  const Lsn lsn = write_page(parent, 0, "row");
  EXPECT_EQ(get_code("parent", {}), ErrorCode::kAlreadyExists);
  EXPECT_EQ(get_code("future", lsn + 1000), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_code("early", Lsn{8}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(count_keys(kDatabasePrefix), 1);
}

TEST_F(BranchTest, ReplacedLayerStaysUntilItsLastBranchIsDeleted) {
  write_page(parent, 0, "common");
  const std::string layer_name = list_objects(parent, ".layer").at(0);
  const TestDatabase child = create_branch("child", parent, parent.wal_writer);
  TestDatabase grandchild = create_branch("grandchild", child, parent.wal_writer);
  delete_database(child);
  for (int round = 0; round < 4; ++round) write_page(parent, 0, "later");
  simulator.run_for(1min);
  restart_server(servers.back(), /*wipes_disk=*/true);
  EXPECT_EQ(read_row(grandchild, 0), "common");
  EXPECT_EQ(list_objects(layer_name).size(), 1);
  delete_database(grandchild);
  EXPECT_EQ(list_objects(layer_name).size(), 0);
}

TEST_F(BranchTest, DeletedParentKeepsOnlySharedObjectsAcrossRecovery) {
  write_page(parent, 0, "common");
  const std::vector<std::string> shared_names = list_objects(parent, ".layer");
  TestDatabase branch = create_branch("branch", parent, parent.wal_writer);
  write_page(parent, 0, "later");
  delete_database(parent);
  EXPECT_EQ(list_objects(parent), shared_names);
  std::vector<SimulatedServer*> nodes;
  for (SimulatedServer& server : servers) nodes.push_back(&server);
  ASSERT_TRUE(recover_metadata(simulator, simulator.add_node("operator"), nodes));
  simulator.run_for(1min);
  restart_server(servers.back(), /*wipes_disk=*/true);
  EXPECT_EQ(read_row(branch, 0), "common");
  delete_database(branch);
  EXPECT_TRUE(list_objects("databases/").empty());
  EXPECT_EQ(count_keys(kDatabasePrefix), 0);
}

TEST_F(BranchTest, RepairsInheritedLayerFromParentLogAndManifestFromBackup) {
  const postgres::WalWriter point = parent.add_page(0, "common");
  write_page(parent, 0, "later");
  TestDatabase branch = create_branch("branch", parent, point);
  branch.add_page(1, std::string(500, 'b'));
  append_records(branch);
  std::erase_if(simulator.get_object_store_state().objects, [](const auto& object) {
    return object.first.ends_with(".layer") || object.first.ends_with(".manifest");
  });
  restart_server(servers.back(), /*wipes_disk=*/true);
  EXPECT_EQ(read_row(branch, 0), "common");
  EXPECT_EQ(read_row(parent, 0), "later");
}

TEST_F(BranchTest, FindingReachesExactlyTheDatabasesThatHaveItsVersion) {
  write_page(parent, 0, "old");
  TestDatabase early = create_branch("early", parent, parent.wal_writer);
  write_page(early, 1, std::string(500, 'e'));
  const Lsn lsn = write_page(parent, 0, "failed");
  TestDatabase child = create_branch("child", parent, parent.wal_writer);
  TestDatabase sibling = create_branch("sibling", parent, parent.wal_writer);
  ASSERT_EQ(read_row(sibling, 0), "failed");
  servers.front().crash(CrashKind::kProcessKill);
  ASSERT_TRUE(run(parent.database->append_finding(make_finding({make_key(0), lsn, lsn}))));
  // The failure is not final while another database can return the version.
  EXPECT_NE(read_row(parent, 0).find("unavailable"), std::string::npos);
  servers.front().start();
  ASSERT_EQ(read_row(parent, 0), "corruption");
  EXPECT_EQ(read_row(sibling, 0), "corruption");
  EXPECT_EQ(read_row(child, 0), "corruption");
  EXPECT_EQ(read_row(early, 0), "old");
  write_page(sibling, 0, "rewritten");
  EXPECT_EQ(read_row(sibling, 0), "rewritten");
}

// The scope `admin` of a branch may report any LSNs, so they prove nothing.
TEST_F(BranchTest, FindingOfABranchReachesOnlyItsDescendants) {
  const Lsn lsn = write_page(parent, 0, "shared");
  write_page(parent, 1, "later");
  TestDatabase finder = create_branch("finder", parent, parent.wal_writer);
  TestDatabase sibling = create_branch("sibling", parent, parent.wal_writer);
  TestDatabase descendant = create_branch("descendant", finder, finder.wal_writer);
  ASSERT_TRUE(run(finder.database->append_finding(make_finding({make_key(0), lsn, lsn}))));
  ASSERT_EQ(read_row(finder, 0), "corruption");
  EXPECT_EQ(read_row(descendant, 0), "corruption");
  // Each shard reports its failures again.
  restart_server(servers.back(), /*wipes_disk=*/true);
  ASSERT_EQ(read_row(descendant, 0), "corruption");
  EXPECT_EQ(read_row(parent, 0), "shared");
  EXPECT_EQ(read_row(sibling, 0), "shared");
}

TEST_F(BranchTest, BranchInheritsFindingThatNoManifestHas) {
  const Lsn lsn = write_page(parent, 0, "failed");
  simulator.run_for(5min);  // The shard closes.
  ASSERT_FALSE(run(parent.database->append_finding(make_finding({make_key(0), lsn, lsn}))).value());
  TestDatabase branch = create_branch("branch", parent, parent.wal_writer);
  EXPECT_EQ(read_row(branch, 0), "corruption");
}

TEST_F(BranchTest, RenamedBranchReplacesItsParent) {
  write_page(parent, 0, "common");
  TestDatabase branch = create_branch("branch", parent, parent.wal_writer);
  const auto rename = [&](const TestDatabase& target, const char* name) {
    return run(client->call_controller(RenameDatabaseRequest{target.get_id(), name}));
  };
  EXPECT_EQ(rename(branch, "parent").error().code, ErrorCode::kAlreadyExists);
  ASSERT_TRUE(rename(parent, "retired"));
  ASSERT_TRUE(rename(branch, "parent"));
  EXPECT_EQ(run(client->open_database("parent")).value()->get_route().database_id, branch.get_id());
  EXPECT_EQ(run(client->open_database("branch")).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(run(client->open_database("parent", parent.get_id())).value()->get_route().name,
            "retired");
  EXPECT_EQ(run(client->open_database("retired", branch.get_id())).error().code,
            ErrorCode::kNotFound);
}

class BranchStepTest : public BranchTest, public testing::WithParamInterface<const char*> {
 protected:
  Future<Result<std::unique_ptr<Database>>> start_creation(TaskGroup& tasks, DatabaseId parent_id) {
    auto branch = start_task(runtime, tasks,
                             client->create_branch({.name = "branch", .parent_id = parent_id}));
    simulator.run_for(3s);
    CHECK(!branch.is_ready());
    return branch;
  }

  std::optional<ScopedTestHook> hook{std::in_place, fmt::format("hold.branch.{}", GetParam())};
};

TEST_P(BranchStepTest, CrashLeavesNoRecordPointerOrObject) {
  // Its pointers need several transactions.
  TestDatabase wide{run(client->create_database({.name = "wide", .shard_count = 70})).value()};
  write_page(wide, 0, "common");
  TaskGroup tasks;
  std::ignore = start_creation(tasks, wide.get_id());
  tasks.cancel_all();
  servers.front().crash(CrashKind::kProcessKill);
  hook.reset();
  servers.front().start();
  simulator.run_for(30s);
  EXPECT_EQ(count_keys(kDatabasePrefix), 2);
  EXPECT_EQ(count_keys(kPointerPrefix), count_keys(make_pointer_prefix(wide.get_id())));
  EXPECT_TRUE(list_objects("databases/", "-0-0.manifest").empty());
  TestDatabase branch = create_branch("branch", wide, wide.wal_writer);
  EXPECT_EQ(read_row(branch, 0), "common");
}

TEST_P(BranchStepTest, SurvivesConcurrentFindingCompactionAndCollection) {
  parent.add_page(0, "common");
  const Lsn lsn = write_page(parent, 1, "failed");
  TaskGroup tasks;
  auto creation = start_creation(tasks, parent.get_id());
  TestDatabase branch{nullptr, parent.wal_writer};
  for (int round = 0; round < 4; ++round) write_page(parent, 0, "later");
  ASSERT_TRUE(run(parent.database->append_finding(make_finding({make_key(1), lsn, lsn}))).value());
  simulator.run_for(20s);
  hook.reset();
  branch.database = simulator.run_task(std::move(creation)).value();
  ASSERT_EQ(read_row(parent, 1), "corruption");
  EXPECT_EQ(read_row(branch, 1), "corruption");
  delete_database(parent);
  restart_server(servers.back(), /*wipes_disk=*/true);
  EXPECT_EQ(read_row(branch, 0), "common");
}

INSTANTIATE_TEST_SUITE_P(, BranchStepTest,
                         testing::Values("prepared", "planned", "reserved", "stored"));

}  // namespace
}  // namespace pagestore::simulation
