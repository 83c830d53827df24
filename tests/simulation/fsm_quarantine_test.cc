// The FSM fork of a heap page that is quarantined at the last record that has updated its slot.
#include <gtest/gtest.h>

#include "postgres/free_space_map.h"
#include "postgres/wal_test_support.h"
#include "protocol/audit_messages.h"
#include "storage/verification/evidence.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

using postgres::test_support::kRelation;
using FsmQuarantineTest = SmallClusterFixture;

constexpr PageKey kHeapKey{kRelation, Fork::kMain, 0};
constexpr PageKey kLeafKey{kRelation, Fork::kFsm, postgres::get_fsm_leaf_block(0)};

TEST_F(FsmQuarantineTest, LeafAndSizeAreReadableAfterTheNextBaseOfTheHeapPage) {
  const Address shard_address = start_cluster().get_address();
  const auto database =
      simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
  const auto writer = simulator.run_task(database->open_writer()).value();
  postgres::WalWriter wal_writer;
  const auto initialize_page = [&](size_t row_bytes) {
    const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
    append_record(wal_writer,
                  postgres::test_support::make_insert(0, 1, std::string(row_bytes, 'a')));
    return simulator.run_task(writer->append(WalChunk{start_lsn, wal_writer.take_chunk()})).value();
  };
  const Lsn update_lsn = initialize_page(6497);  // Sets the slot to 51.
  ASSERT_TRUE(simulator.run_task(database->get_page(kHeapKey, update_lsn)));
  const ReportAuditFindingRequest report{
      database->get_route().database_id, ShardId{1}, {kHeapKey, update_lsn, update_lsn}};
  ASSERT_TRUE(simulator.run_task(endpoint->call(shard_address, report, 5s)));
  EXPECT_FALSE(simulator.run_task(database->get_page(kLeafKey, update_lsn)));

  const Lsn lsn = initialize_page(1);  // Updates no slot.
  const auto leaf = simulator.run_task(database->get_page(kLeafKey, lsn));
  ASSERT_TRUE(leaf) << to_string(leaf.error());
  EXPECT_EQ(postgres::get_fsm_leaf_slot(load<Page>(leaf->bytes.data()), kHeapKey.block), 51);
  EXPECT_EQ(simulator.run_task(database->get_size(kLeafKey.get_fork_id(), lsn)).value(),
            (ForkSize{true, kLeafKey.block + 1}));
  EXPECT_FALSE(simulator.run_task(database->get_page(kHeapKey, update_lsn)));
}

TEST_F(FsmQuarantineTest, RetentionWaitsOnceAndKeepsTheCauseOfEachSkippedKey) {
  options.shard.storage.repair_timeout = 10min;
  options.controller.collection_interval = 1s;
  start_cluster();
  const auto database = simulator
                            .run_task(client->create_database(
                                {.name = "a", .shard_count = 1, .retention_seconds = 0}))
                            .value();
  const auto writer = simulator.run_task(database->open_writer()).value();
  postgres::WalWriter wal_writer;
  const auto append_one_record = [&](const postgres::test_support::TestRecord& record) {
    const Lsn start_lsn = wal_writer.get_cursor().end_lsn;
    append_record(wal_writer, record);
    return simulator.run_task(writer->append(WalChunk{start_lsn, wal_writer.take_chunk()})).value();
  };
  const Lsn failed_lsn =
      append_one_record(postgres::test_support::make_insert(0, 1, std::string(6497, 'a')));
  ASSERT_TRUE(simulator.run_task(database->append_finding(
      make_finding({kHeapKey, failed_lsn, failed_lsn, "planted", /*has_wrong_free_space=*/true}))));
  append_one_record(postgres::test_support::make_insert(1, 1, "row"));
  append_one_record(postgres::test_support::make_truncation(1));
  for (const Duration duration : {15min, 3min}) {
    const Lsn lsn = append_one_record(postgres::test_support::make_insert(0, 1, "row"));
    simulator.run_for(duration);
    EXPECT_EQ(simulator.run_task(client->call_controller(GetRouteRequest{"a"}))->retention_lsn,
              lsn);
    for (const BlockNumber block : {postgres::kFsmRootBlock, kLeafKey.block}) {
      const auto page = simulator.run_task(database->get_page({kRelation, Fork::kFsm, block}, lsn));
      ASSERT_FALSE(page);
      EXPECT_TRUE(storage::is_verification_failure(page.error())) << to_string(page.error());
    }
    const auto size = simulator.run_task(database->get_size(kLeafKey.get_fork_id(), lsn));
    ASSERT_FALSE(size);
    EXPECT_TRUE(storage::is_verification_failure(size.error())) << to_string(size.error());
  }
}

}  // namespace
}  // namespace pagestore::simulation
