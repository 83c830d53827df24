// Reads at a shard that receives frames before their commit.
#include <gtest/gtest.h>

#include "base/metrics.h"
#include "postgres/wal_test_support.h"
#include "tests/hooks/hooks.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

using postgres::test_support::kRelation;
using postgres::test_support::make_insert;

constexpr PageKey kKey{kRelation, Fork::kMain, 0};

class EarlyFrameTest : public SmallClusterFixture {
 protected:
  EarlyFrameTest() {
    database = simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
    writer = simulator.run_task(database->open_writer()).value();
    CHECK(simulator.run_task(writer->append(ImportEnd{wal_writer.get_cursor()})));
    // A read that waits for a batched frame demands early frames.
    for (int count = 0; count < 4; ++count) CHECK(has_row(commit_row("first"), "first"));
    leader_name = database->get_route().log.leader_name;
  }

  Future<Result<Lsn>> append_row(const char* row) {
    const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
    append_record(wal_writer, make_insert(kKey.block, ++row_count, row));
    return writer->append(WalChunk{start_lsn, wal_writer.take_chunk()});
  }

  Lsn commit_row(const char* row) { return simulator.run_task(append_row(row)).value(); }

  bool has_row(Lsn lsn, std::string_view row) {
    const Buffer page = simulator.run_task(database->get_page(kKey, lsn)).value().bytes;
    return !std::ranges::search(ByteSpan(page), row).empty();
  }

  // Returns the LSN of a row that reaches the shard in an early frame, and no follower.
  Lsn append_uncommitted_row() {
    for (const char* name : {"log1", "log2", "log3"}) {
      if (name != leader_name) simulator.get_network().partition(leader_name, name);
    }
    std::ignore = append_row("replaced");
    simulator.run_for(2ms);
    return wal_writer.get_cursor().end_lsn;
  }

  SimulatedServer& shard_server = start_cluster();
  std::unique_ptr<Database> database;
  std::unique_ptr<Writer> writer;
  postgres::WalWriter wal_writer;
  postgres::ItemNumber row_count = 0;
  std::string leader_name;
};

TEST_F(EarlyFrameTest, ReadAtAcknowledgedLsnNeedsNoMessageAfterTheCommit) {
  const Counter& waits = get_counter("shard_replay_waits_total", "Reads that waited for their LSN");
  const double wait_count = waits.Value();
  for (int count = 0; count < 20; ++count) EXPECT_TRUE(has_row(commit_row("second"), "second"));
  EXPECT_EQ(waits.Value(), wait_count);
}

TEST_F(EarlyFrameTest, ReadWithoutProofGetsConfirmationPromptly) {
  const Lsn lsn = commit_row("second");
  database->get_route_cache().update_commit_proof({});
  const TimePoint start_time = simulator.get_time();
  EXPECT_TRUE(has_row(lsn, "second"));
  EXPECT_LT(simulator.get_time() - start_time, 1ms);
}

TEST_F(EarlyFrameTest, ProofOfAnotherPositionDoesNotExposeUncommittedEntry) {
  const Lsn lsn = append_uncommitted_row();
  CommitProof proof = database->get_route_cache().get_commit_proof();
  proof.position = {proof.position.epoch, proof.position.index + 1, lsn};
  database->get_route_cache().update_commit_proof(proof);
  EXPECT_FALSE(simulator.run_task(database->get_page(kKey, lsn, {}, simulator.get_time() + 50ms)));
}

TEST_F(EarlyFrameTest, EntryThatAnotherLeaderReplacesIsNeverIngested) {
  const postgres::WalWriter committed_wal_writer = wal_writer;
  append_uncommitted_row();
  writer.reset();
  std::ranges::find(servers, leader_name, &SimulatedServer::get_name)->crash(CrashKind::kPowerLoss);
  wal_writer = committed_wal_writer;
  --row_count;
  writer = simulator.run_task(database->open_writer()).value();
  const Lsn lsn = commit_row("accepted");
  EXPECT_TRUE(has_row(lsn, "accepted"));
  EXPECT_FALSE(has_row(lsn, "replaced"));
}

struct EarlyIngestDefect {
  ScopedTestHook hook{"defect.shard.ingest_before_commit"};
};
class EarlyIngestDefectTest : private EarlyIngestDefect, public EarlyFrameTest {};

// Shows that the uncommitted row of the tests above reaches the shard.
TEST_F(EarlyIngestDefectTest, ExposesUncommittedEntry) {
  EXPECT_TRUE(has_row(append_uncommitted_row(), "replaced"));
}

}  // namespace
}  // namespace pagestore::simulation
