#include "router/router.h"

#include <gmock/gmock.h>

#include <set>

#include "postgres/free_space_map.h"
#include "postgres/state/state_keys.h"
#include "postgres/wal_test_support.h"
#include "tools/generator/compute.h"

namespace pagestore {
namespace {

using namespace postgres::test_support;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;

constexpr uint32_t kShardCount = 64;
constexpr uint32_t kStripeSizePages = 2;

struct Delivery {
  ShardId shard_id;
  PieceKind kind;
  PageKey key;
  Lsn lsn;

  friend bool operator==(const Delivery&, const Delivery&) = default;
  friend std::ostream& operator<<(std::ostream& stream, const Delivery& delivery) {
    return stream << fmt::format("shard_id={} {} key={} lsn={}", delivery.shard_id, delivery.kind,
                                 delivery.key, delivery.lsn);
  }
};

std::vector<Delivery> route_entry(const ShardMap& map, Router& router, const LogEntry& entry) {
  std::vector<HashRange> ranges;
  ranges.reserve(map.shards.size());
  for (const ShardInfo& shard : map.shards) ranges.push_back(shard.range);
  router.set_targets(ranges);
  CHECK(router.add_entry(entry));
  std::vector<Delivery> deliveries;
  const std::vector<RoutedBatch> batches = router.take_batches();
  for (size_t index = 0; index < batches.size(); ++index) {
    EXPECT_EQ(batches[index].crc, compute_crc32c(batches[index].pieces));
    for (PieceReader reader(batches[index].pieces); !reader.is_at_end();) {
      Piece piece;
      CHECK(reader.read(piece));
      deliveries.push_back({map.shards[index].id, piece.kind, piece.key, piece.lsn});
    }
  }
  return deliveries;
}

class RouterTest : public testing::Test {
 protected:
  std::vector<Delivery> route(const std::vector<TestRecord>& records) {
    const postgres::WalCursor cursor = writer.get_cursor();
    for (const TestRecord& record : records) append_record(writer, record);
    return route_entry(
        map, router,
        {.start_cursor = cursor,
         .body = AppendEntry{.content = WalChunk{cursor.end_lsn, writer.take_chunk()}}});
  }

  // Returns the delivery of a piece of the last record to the owner of its key.
  Delivery make_delivery(PieceKind kind, Fork fork, BlockNumber block) {
    const Lsn lsn = writer.get_cursor().end_lsn;
    return {find_owner(fork, block), kind, {kRelation, fork, block}, lsn};
  }

  ShardId find_owner(Fork fork, BlockNumber block) {
    return map.find_owner({kRelation, fork, block}, kMaxLsn)->id;
  }

  static std::set<ShardId> get_receivers(const std::vector<Delivery>& deliveries, PieceKind kind) {
    std::set<ShardId> shard_ids;
    for (const Delivery& delivery : deliveries) {
      if (delivery.kind == kind) shard_ids.insert(delivery.shard_id);
    }
    return shard_ids;
  }

  static TestRecord make_creation() {
    return {postgres::kStorageId, 0x10, pack_values(kRelation, 0U)};
  }

  ShardMap map = make_initial_map(kShardCount, kStripeSizePages).value();
  Router router{kStripeSizePages};
  postgres::WalWriter writer;
};

// Known bug 1: VM clears were sent to every shard.
TEST_F(RouterTest, InsertReachesOnlyOwnersOfHeapVmAndFsmPages) {
  ASSERT_THAT(
      (std::set{find_owner(Fork::kMain, 9), find_owner(Fork::kVm, 0), find_owner(Fork::kFsm, 2)}),
      SizeIs(3));
  const TestRecord insert = make_insert(9, 2, "a", postgres::heap::kClearsVmBits);
  std::vector<Delivery> deliveries = route({insert});
  EXPECT_THAT(deliveries, UnorderedElementsAre(
                              make_delivery(PieceKind::kBlockDelta, Fork::kMain, 9),
                              make_delivery(PieceKind::kVmClear, Fork::kVm, 0),
                              make_delivery(PieceKind::kFsmCandidate, Fork::kFsm, 2),
                              make_delivery(PieceKind::kSizeExtension, Fork::kVm, kSizeBlock),
                              make_delivery(PieceKind::kSizeCandidate, Fork::kFsm, kSizeBlock)));
  deliveries = route({insert});
  EXPECT_THAT(deliveries,
              UnorderedElementsAre(make_delivery(PieceKind::kBlockDelta, Fork::kMain, 9),
                                   make_delivery(PieceKind::kVmClear, Fork::kVm, 0),
                                   make_delivery(PieceKind::kFsmCandidate, Fork::kFsm, 2)));
}

TEST_F(RouterTest, UpdateGivesOneClearForEachVmPage) {
  const auto route_update = [&](BlockNumber new_block) {
    std::vector<Delivery> deliveries =
        route({{postgres::kHeapId,
                postgres::heap::kUpdate,
                pack_values(postgres::heap::UpdateData{{.flags = 3}}),
                {make_block(0, new_block, make_tuple_data("a")), make_block(1, 5)}}});
    std::erase_if(deliveries,
                  [](const Delivery& entry) { return entry.kind != PieceKind::kVmClear; });
    return deliveries;
  };
  std::vector<Delivery> clears = route_update(6);
  EXPECT_THAT(clears, ElementsAre(make_delivery(PieceKind::kVmClear, Fork::kVm, 0)));
  clears = route_update(3 * postgres::kHeapBlocksPerVmPage);
  EXPECT_THAT(clears, UnorderedElementsAre(make_delivery(PieceKind::kVmClear, Fork::kVm, 0),
                                           make_delivery(PieceKind::kVmClear, Fork::kVm, 3)));
}

TEST_F(RouterTest, ReferencedVmPageGetsOneBlockChangeAndNoImplicitClear) {
  writer = make_writer_of_version(17);
  const auto route_update = [&](BlockNumber new_block, std::vector<TestRecord::Block> blocks) {
    blocks.insert(blocks.begin(),
                  {make_block(0, new_block, make_tuple_data("a")), make_block(1, 5)});
    std::vector<Delivery> deliveries =
        route({{postgres::kHeapId, postgres::heap::kUpdate,
                pack_values(postgres::heap::UpdateData{{.flags = 3}}), blocks}});
    std::erase_if(deliveries, [](const Delivery& entry) {
      return entry.key.fork != Fork::kVm || entry.key.block == kSizeBlock;
    });
    return deliveries;
  };
  std::vector<Delivery> changes = route_update(6, {});
  EXPECT_THAT(changes, ElementsAre(make_delivery(PieceKind::kVmClear, Fork::kVm, 0)));
  changes = route_update(6, {make_vm_block(2, 6)});
  EXPECT_THAT(changes, ElementsAre(make_delivery(PieceKind::kBlockDelta, Fork::kVm, 0)));
  constexpr BlockNumber kDistantBlock = 3 * postgres::kHeapBlocksPerVmPage;
  changes = route_update(kDistantBlock, {make_vm_block(2, kDistantBlock), make_vm_block(3, 5)});
  EXPECT_THAT(changes, UnorderedElementsAre(make_delivery(PieceKind::kBlockDelta, Fork::kVm, 0),
                                            make_delivery(PieceKind::kBlockDelta, Fork::kVm, 3)));
}

TEST_F(RouterTest, CoalescesFsmCandidatesWithinEntryButNotAcrossTruncation) {
  const TestRecord insert = make_insert(9, 2, "a");
  const auto count_candidates = [&](const std::vector<TestRecord>& records) {
    return std::ranges::count(route(records), PieceKind::kFsmCandidate, &Delivery::kind);
  };
  EXPECT_EQ(count_candidates({insert, insert, insert}), 1);
  EXPECT_EQ(count_candidates({insert, make_truncation(20), insert}), 2);
}

TEST_F(RouterTest, PagelessRecordReachesNoShard) {
  EXPECT_THAT(route({make_message(99)}), IsEmpty());
}

TEST_F(RouterTest, CommitIsOnePieceForOwnerOfItsStatusPage) {
  const TestRecord commit{postgres::kTransactionId, 0x00, pack_values(int64_t{1})};
  route({commit});  // Also extends the fork.
  const std::vector<Delivery> deliveries = route({commit});
  const PageKey key = postgres::make_state_key(postgres::StateKind::kTransactionStatus, 0);
  EXPECT_THAT(deliveries,
              ElementsAre(Delivery{map.find_owner(key, kMaxLsn)->id, PieceKind::kBlockDelta, key,
                                   writer.get_cursor().end_lsn}));
}

TEST_F(RouterTest, BarriersOfKnownRelationReachOnlyOwnersOfItsStripes) {
  route({make_creation(), make_insert(5, 1, "a")});
  std::vector<Delivery> deliveries = route({make_truncation(3)});
  EXPECT_EQ(get_receivers(deliveries, PieceKind::kTruncateFork),
            (std::set{find_owner(Fork::kMain, 3), find_owner(Fork::kMain, 4)}));
  EXPECT_THAT(deliveries, testing::IsSupersetOf(
                              {make_delivery(PieceKind::kSizeTruncation, Fork::kMain, kSizeBlock),
                               make_delivery(PieceKind::kVmTail, Fork::kVm, 0),
                               make_delivery(PieceKind::kFsmLeafTail, Fork::kFsm, 2),
                               make_delivery(PieceKind::kFsmUpperTail, Fork::kFsm, 1),
                               make_delivery(PieceKind::kFsmUpperTail, Fork::kFsm, 0)}));
  deliveries = route({make_dropping_commit(kRelation)});
  // The FSM has no page, but the pieces of the truncation.
  EXPECT_EQ(get_receivers(deliveries, PieceKind::kDropRelation),
            (std::set{find_owner(Fork::kMain, 0), find_owner(Fork::kMain, 2),
                      find_owner(Fork::kFsm, 0), find_owner(Fork::kFsm, 2)}));
}

TEST_F(RouterTest, TruncationHidesFsmLeafPieceOfEarlierTruncation) {
  route({make_creation(), make_truncation(3)});
  EXPECT_EQ(get_receivers(route({make_truncation(0)}), PieceKind::kTruncateFork),
            std::set{find_owner(Fork::kFsm, 2)});
}

TEST_F(RouterTest, BarriersOfUnknownRelationReachEveryShard) {
  route({make_insert(5, 1, "a"), make_creation()});
  EXPECT_THAT(get_receivers(route({make_truncation(3)}), PieceKind::kTruncateFork),
              SizeIs(kShardCount));
  EXPECT_THAT(get_receivers(route({make_dropping_commit(kRelation)}), PieceKind::kDropRelation),
              SizeIs(kShardCount));
}

TEST_F(RouterTest, CreationWithinBaseBackupDoesNotNarrowBarriers) {
  postgres::WalCursor cursor = writer.get_cursor();
  cursor.consistent_lsn = cursor.end_lsn + kMiB;
  writer = postgres::WalWriter(cursor);
  EXPECT_THAT(get_receivers(route({make_creation(), make_dropping_commit(kRelation)}),
                            PieceKind::kDropRelation),
              SizeIs(kShardCount));
}

TEST_F(RouterTest, RepeatsExtensionAfterTruncationDropAndCopy) {
  const auto count_extensions = [&] {
    return std::ranges::count(route({make_insert(5, 1, "a")}), PieceKind::kSizeExtension,
                              &Delivery::kind);
  };
  EXPECT_EQ(count_extensions(), 1);
  for (const TestRecord& record : {make_truncation(2), make_dropping_commit(kRelation),
                                   make_directory_copy({1663, 1}, kRelation.directory)}) {
    EXPECT_EQ(count_extensions(), 0);
    route({record});
    EXPECT_EQ(count_extensions(), 1);
  }
}

TEST_F(RouterTest, StagedChildReceivesItsHalfOfParentsPieces) {
  map = apply_map_change(make_initial_map(1, kStripeSizePages).value(),
                         StageSplit{ShardId{2}, ShardId{1}, 0x12345678}, {})
            .value();
  for (BlockNumber block = 0; block < 200; ++block) {
    const bool is_left =
        compute_stripe_hash({kRelation, Fork::kMain, block}, kStripeSizePages) < 0x12345678;
    EXPECT_EQ(get_receivers(route({make_insert(block, 2, "a")}), PieceKind::kBlockDelta),
              (std::set{ShardId{1}, ShardId{is_left ? 2U : 3U}}));
  }
}

// The expected deliveries come from the decoder alone.
TEST_F(RouterTest, EachPieceOfGeneratedLogReachesExactlyItsOwner) {
  generator::Compute compute({.page_count = 600, .tables_per_partition = 5});
  std::array<size_t, kPieceKindCount> counts{};
  for (int entry_index = 0; entry_index < 400; ++entry_index) {
    const postgres::WalCursor cursor = compute.get_cursor();
    const WalChunk chunk = compute.generate_nonempty_append(32 * kKiB).chunk;
    std::set<std::pair<PageKey, Lsn>> expected_changes;
    std::set<PageKey> expected_leaves;
    postgres::WalDecoder decoder;
    decoder.start_chunk(cursor, chunk.bytes);
    while (const postgres::DecodedRecord* decoded = decoder.read_record().value()) {
      const auto& [record, effects] = *decoded;
      for (const auto& effect : effects.blocks) {
        expected_changes.emplace(record.blocks[effect.block_index].key, record.end_lsn);
      }
      for (const auto& change : effects.state.changes)
        expected_changes.emplace(change.key, record.end_lsn);
      for (const auto& clear : effects.vm_clears) {
        expected_changes.emplace(
            PageKey{clear.relation, Fork::kVm, postgres::get_vm_block(clear.heap_block)},
            record.end_lsn);
      }
      if (const auto& key = effects.fsm_candidate) {
        expected_leaves.insert(
            {key->relation, Fork::kFsm, postgres::get_fsm_leaf_block(key->block)});
      }
    }

    std::set<std::pair<PageKey, Lsn>> changes;
    std::set<std::pair<PageKey, Lsn>> versions;
    std::set<PageKey> leaves;
    for (const Delivery& delivery : route_entry(
             map, router, {.start_cursor = cursor, .body = AppendEntry{.content = chunk}})) {
      ++counts[static_cast<size_t>(delivery.kind)];
      if (is_barrier(delivery.kind)) continue;
      ASSERT_EQ(delivery.shard_id, map.find_owner(delivery.key, delivery.lsn)->id) << delivery;
      ASSERT_TRUE(versions.emplace(delivery.key, delivery.lsn).second) << delivery;
      if (delivery.kind <= PieceKind::kVmClear) changes.emplace(delivery.key, delivery.lsn);
      if (delivery.kind == PieceKind::kFsmCandidate) leaves.insert(delivery.key);
    }
    ASSERT_EQ(changes, expected_changes);
    ASSERT_EQ(leaves, expected_leaves);
  }
  for (const PieceKind kind :
       {PieceKind::kBlockDelta, PieceKind::kVmClear, PieceKind::kFsmCandidate,
        PieceKind::kTruncateFork, PieceKind::kDropRelation}) {
    EXPECT_GT(counts[static_cast<size_t>(kind)], 0) << to_string(kind);
  }
}

}  // namespace
}  // namespace pagestore
