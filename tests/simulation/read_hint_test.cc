// Reads with the not_modified_since hint from a shard whose replay is held.
#include <gtest/gtest.h>

#include "base/metrics.h"
#include "client/client.h"
#include "metadata/records.h"
#include "postgres/wal_test_support.h"
#include "tests/hooks/hooks.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

using postgres::test_support::kRelation;
using postgres::test_support::make_insert;

constexpr PageKey kUnchangedKey{kRelation, Fork::kMain, 0};
constexpr PageKey kChangedKey{kRelation, Fork::kMain, 1};

// The shard has replayed up to replayed_lsn, and the log has changed kChangedKey since.
class ReadHintTest : public SmallClusterFixture {
 protected:
  ReadHintTest() {
    SimulatedServer& shard = start_cluster();
    database = simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
    writer = simulator.run_task(database->open_writer()).value();
    wait_for(writer->append(ImportEnd{wal_writer.get_cursor()}));
    insert_row(kUnchangedKey, 1);
    replayed_lsn = insert_row(kChangedKey, 1);
    old_page = read_page(kChangedKey, replayed_lsn).value().bytes;
    wait_for(endpoint->call(shard.get_address(),
                            FlushShardRequest{database->get_route().database_id, ShardId{1}}, 10s));
    hold_replay_at_pointer();
    end_lsn = insert_row(kChangedKey, 2);
  }

  // The idle replica closes, and the next read opens it at its pointer. After a restart it would
  // serve no page until it has caught up.
  void hold_replay_at_pointer() {
    const Gauge& open_replicas =
        get_gauge("shard_open_replicas", "Replicas that follow their logs");
    CHECK(simulator.run_until([&] { return open_replicas.Value() == 0; }, 600s));
    replay_hold.emplace("hold.shard.replay.1");
  }

  template <typename T>
  static Task<T> await_future(Future<T> future) {
    co_return co_await future;
  }
  template <typename T>
  T wait_for(Future<Result<T>> future) {
    return simulator.run_task(await_future(std::move(future))).value();
  }

  Lsn insert_row(const PageKey& key, postgres::ItemNumber item_number) {
    const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
    append_record(wal_writer, make_insert(key.block, item_number, "row"));
    return wait_for(writer->append(WalChunk{start_lsn, wal_writer.take_chunk()}));
  }

  Result<PageData> read_page(const PageKey& key, Lsn lsn, Lsn not_modified_since = {}) {
    return simulator.run_task(database->get_page(key, lsn, not_modified_since));
  }

  ErrorCode get_read_error(const PageKey& key, Lsn lsn, Lsn not_modified_since = {}) {
    const Result<PageData> page = read_page(key, lsn, not_modified_since);
    return page ? ErrorCode::kNotFound : page.error().code;
  }

  std::unique_ptr<Database> database;
  std::unique_ptr<Writer> writer;
  postgres::WalWriter wal_writer{postgres::make_initial_cursor()};
  std::optional<ScopedTestHook> replay_hold;
  Lsn replayed_lsn;
  Lsn end_lsn;
  Buffer old_page;
};

TEST_F(ReadHintTest, SkipsTheWaitForReplayOnlyAboveTheHint) {
  EXPECT_EQ(get_read_error(kUnchangedKey, end_lsn), ErrorCode::kTimeout);
  EXPECT_EQ(get_read_error(kUnchangedKey, end_lsn, replayed_lsn + 1), ErrorCode::kTimeout);
  const TimePoint start_time = simulator.get_time();
  EXPECT_EQ(read_page(kUnchangedKey, end_lsn, replayed_lsn).value().bytes,
            read_page(kUnchangedKey, replayed_lsn).value().bytes);
  const ForkId fork_id = kUnchangedKey.get_fork_id();
  EXPECT_EQ(simulator.run_task(database->get_size(fork_id, end_lsn, replayed_lsn)).value(),
            (ForkSize{true, 2}));
  EXPECT_LT(simulator.get_time() - start_time, 1s);
}

TEST_F(ReadHintTest, WaitsForAnLsnBeyondTheEndOfTheLog) {
  EXPECT_EQ(get_read_error(kUnchangedKey, end_lsn + 1, replayed_lsn), ErrorCode::kTimeout);
}

TEST_F(ReadHintTest, WaitsWhileTheLogCannotConfirmTheMap) {
  for (SimulatedServer& server : servers) {
    if (server.get_role() == NodeRole::kLogServer) server.crash(CrashKind::kProcessKill);
  }
  EXPECT_EQ(get_read_error(kUnchangedKey, end_lsn, replayed_lsn), ErrorCode::kTimeout);
}

TEST_F(ReadHintTest, WrongHintDoesNotAffectOtherReads) {
  EXPECT_EQ(read_page(kChangedKey, end_lsn, replayed_lsn).value().bytes, old_page);
  replay_hold.reset();
  const Buffer new_page = read_page(kChangedKey, end_lsn).value().bytes;
  EXPECT_NE(new_page, old_page);
  EXPECT_EQ(read_page(kChangedKey, end_lsn, replayed_lsn).value().bytes, new_page);
}

TEST_F(ReadHintTest, IsIgnoredForMapPages) {
  for (const Fork fork : {Fork::kVm, Fork::kFsm}) {
    EXPECT_EQ(get_read_error({kRelation, fork, 0}, end_lsn, replayed_lsn), ErrorCode::kTimeout);
  }
}

TEST_F(ReadHintTest, RewindAfterAdmissionServesNoOlderPage) {
  SimulatedServer& shard = servers.back();
  const DatabaseId database_id = database->get_route().database_id;
  const std::string pointer_key = make_pointer_key(database_id, ShardId{1});
  const KeyValue older_pointer = simulator.get_metadata_store_state().entries.at(pointer_key);
  replay_hold.reset();
  const Buffer new_page = read_page(kChangedKey, end_lsn).value().bytes;
  const ManifestPointer newer_pointer = wait_for(
      endpoint->call(shard.get_address(), FlushShardRequest{database_id, ShardId{1}}, 10s));
  hold_replay_at_pointer();
  // The read is admitted at the newer pointer's position, and its missing manifest rewinds the
  // store.
  simulator.get_object_store_state().objects.erase(newer_pointer.object_name);
  ASSERT_TRUE(simulator.run_task(
      shard.get_node().get_metadata_store().commit({{}, {{pointer_key, older_pointer.value}}})));

  const GetPagesRequest request{{.database_id = database_id,
                                 .shard_id = ShardId{1},
                                 .lsn = end_lsn,
                                 .skips_range_check = true},
                                std::vector(kMaxPagesPerRead, kChangedKey)};
  const auto response = wait_for(endpoint->call(shard.get_address(), request, 3s));
  for (const auto& result : std::get<std::vector<KeyResult<PageReply>>>(response.result)) {
    ASSERT_TRUE(std::holds_alternative<Error>(result));
    EXPECT_TRUE(std::get<Error>(result).message.starts_with("LSN is not ingested"));
  }
  replay_hold.reset();
  EXPECT_EQ(read_page(kChangedKey, end_lsn).value().bytes, new_page);
}

TEST_F(ReadHintTest, HintAboveTheLsnIsInvalid) {
  EXPECT_EQ(get_read_error(kUnchangedKey, replayed_lsn, end_lsn), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace pagestore::simulation
