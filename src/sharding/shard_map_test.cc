#include "sharding/shard_map.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

namespace pagestore {
namespace {

constexpr ShardId kParentId{1};
constexpr ShardId kSplitId{3};
constexpr Lsn kCutoverLsn{9000};
const StageSplit kStage{.split_id = kSplitId, .parent_id = kParentId, .cut_hash = 0x40000000};

ShardMap make_staged_map() {
  return apply_map_change(make_initial_map(2, 8).value(), kStage, Lsn{100}).value();
}

PageKey find_key_in_range(HashRange range) {
  PageKey key{{{1663, 5}, 16384}};
  while (!range.contains(compute_stripe_hash(key, 8))) ++key.block;
  return key;
}

TEST(StripeHashTest, ValuesAreFrozen) {
  EXPECT_EQ(compute_stripe_hash({{{1663, 5}, 16384}, Fork::kMain, 0}, 2048), 0x883C1699);
  EXPECT_EQ(compute_stripe_hash({{{1, 2}, 0xFFFFFFFF}, Fork::kVm, 0xFFFFFFFE}, 7), 0x00B1C6C5);
}

TEST(StripeHashTest, IgnoresDirectoryAndPutsSizeKeyInStripeZero) {
  const StripeHash hash = compute_stripe_hash({{{1663, 5}, 16384}, Fork::kFsm, 7}, 8);
  EXPECT_EQ(compute_stripe_hash({{{77, 99}, 16384}, Fork::kFsm, 0}, 8), hash);
  EXPECT_EQ(compute_stripe_hash({{{1663, 5}, 16384}, Fork::kFsm, kSizeBlock}, 8), hash);
  EXPECT_NE(compute_stripe_hash({{{1663, 5}, 16384}, Fork::kFsm, 8}, 8), hash);
}

TEST(ShardMapTest, InitialMapRefusesZeroAndExcessiveParameters) {
  EXPECT_FALSE(make_initial_map(0, 8));
  EXPECT_FALSE(make_initial_map(kMaxInitialShardCount + 1, 8));
  EXPECT_FALSE(make_initial_map(8, 0));
}

TEST(ShardMapTest, MergedShardOwnsBothRangesOnlyAboveCutoverLsn) {
  const StageMerge stage{ShardId{4}, ShardId{2}, ShardId{3}};
  const ShardMap initial_map = make_initial_map(3, 8).value();
  EXPECT_FALSE(apply_map_change(initial_map, StageMerge{ShardId{4}, ShardId{1}, ShardId{3}}, {}));
  const ShardMap staged_map = apply_map_change(initial_map, stage, Lsn{100}).value();
  EXPECT_FALSE(apply_map_change(staged_map, StageSplit{ShardId{5}, ShardId{3}, 0xF0000000}, {}));
  EXPECT_FALSE(apply_map_change(staged_map, CommitSplit{stage.merge_id}, {}));
  ShardMap map =
      apply_map_change(staged_map, DecideMerge{stage.merge_id, true}, kCutoverLsn).value();
  for (const ShardId parent_id : {stage.left_id, stage.right_id}) {
    const PageKey key = find_key_in_range(map.find_shard(parent_id)->range);
    EXPECT_EQ(staged_map.find_owner(key, kMaxLsn)->id, parent_id);
    EXPECT_EQ(map.find_owner(key, kCutoverLsn)->id, parent_id);
    EXPECT_EQ(map.find_owner(key, kCutoverLsn + 1)->id, stage.merge_id);
    EXPECT_EQ(map.find_left_child(parent_id), nullptr);
  }
  EXPECT_EQ(apply_map_change(map, stage, kMaxLsn).value(), map);
  EXPECT_FALSE(apply_map_change(map, DecideMerge{stage.merge_id, false}, kMaxLsn));
  reopen_last_decision(map);
  EXPECT_EQ(map, staged_map);
}

TEST(ShardMapTest, RetiredShardLeavesMapAndOwnsNothing) {
  const ShardMap split_map =
      apply_map_change(make_staged_map(), CommitSplit{kSplitId}, kCutoverLsn).value();
  EXPECT_FALSE(apply_map_change(split_map, RetireShards{{ShardId{2}}}, kMaxLsn));
  const ShardMap map = apply_map_change(split_map, RetireShards{{kParentId}}, kMaxLsn).value();
  EXPECT_EQ(map.find_shard(kParentId), nullptr);
  EXPECT_FALSE(map.get_shard(kParentId).owns_lsn(kCutoverLsn));
  EXPECT_FALSE(map.covers_lsn(kCutoverLsn));
  EXPECT_TRUE(map.covers_lsn(kCutoverLsn + 1));
  EXPECT_EQ(map.get_next_shard_id(), split_map.get_next_shard_id());
}

TEST(ShardMapTest, FindOwnerReturnsChildOnlyAboveCutoverLsn) {
  const ShardMap staged_map = make_staged_map();
  const PageKey key = find_key_in_range(staged_map.find_shard(kSplitId)->range);
  EXPECT_EQ(staged_map.find_owner(key, kMaxLsn)->id, kParentId);
  const ShardMap map = apply_map_change(staged_map, CommitSplit{kSplitId}, kCutoverLsn).value();
  EXPECT_EQ(map.find_owner(key, Lsn{0})->id, kParentId);
  EXPECT_EQ(map.find_owner(key, kCutoverLsn)->id, kParentId);
  EXPECT_EQ(map.find_owner(key, kCutoverLsn + 1)->id, kSplitId);
}

TEST(ShardMapTest, FirstDecisionIsFinalAndRepeatable) {
  const std::array<MapChange, 2> decisions{CommitSplit{kSplitId}, AbortSplit{kSplitId}};
  for (size_t index = 0; index < decisions.size(); ++index) {
    const ShardMap map = apply_map_change(make_staged_map(), decisions[index], kCutoverLsn).value();
    EXPECT_EQ(apply_map_change(map, decisions[index], kCutoverLsn + 8).value(), map);
    EXPECT_EQ(apply_map_change(map, kStage, kCutoverLsn + 8).value(), map);
    EXPECT_EQ(apply_map_change(map, decisions[1 - index], kCutoverLsn).error().code,
              ErrorCode::kConflict);
  }
}

TEST(ShardMapTest, RefusesImpossibleChanges) {
  const auto get_code = [](const MapChange& change) {
    return apply_map_change(make_staged_map(), change, kCutoverLsn).error().code;
  };
  EXPECT_EQ(get_code(StageSplit{ShardId{5}, kParentId, 0x100}), ErrorCode::kConflict);
  EXPECT_EQ(get_code(StageSplit{ShardId{5}, kSplitId, 0x100}), ErrorCode::kConflict);
  EXPECT_EQ(get_code(StageSplit{ShardId{6}, ShardId{2}, 0x90000000}), ErrorCode::kConflict);
  EXPECT_EQ(get_code(StageSplit{ShardId{5}, ShardId{2}, 0x80000000}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_code(StageSplit{ShardId{5}, ShardId{9}, 1}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_code(CommitSplit{get_right_child_id(kSplitId)}), ErrorCode::kConflict);
  EXPECT_EQ(get_code(CommitSplit{kParentId}), ErrorCode::kConflict);
}

TEST(ShardMapTest, EachHashHasOneOwnerAtEachLsnAfterRandomSplits) {
  std::mt19937 random(1);
  ShardMap map = make_initial_map(7, 1).value();
  Lsn lsn;
  for (int step = 0; step < 300; ++step) {
    const ShardInfo shard = map.shards[random() % map.shards.size()];
    const StripeHash middle = shard.range.first / 2 + shard.range.last / 2 + 1;
    const std::array<MapChange, 4> changes{StageSplit{map.get_next_shard_id(), shard.id, middle},
                                           CommitSplit{shard.id}, CommitSplit{shard.id},
                                           AbortSplit{shard.id}};
    lsn = lsn + random() % 2;
    map = apply_map_change(map, changes[random() % changes.size()], lsn).value_or(map);
  }
  ASSERT_GT(std::ranges::count(map.shards, ShardState::kSealed, &ShardInfo::state), 3);
  for (const ShardInfo& boundary : map.shards) {
    for (const StripeHash hash : {boundary.range.first, boundary.range.last}) {
      for (Lsn read_lsn; read_lsn <= lsn + 1; read_lsn = read_lsn + 1) {
        ASSERT_EQ(std::ranges::count_if(map.shards,
                                        [&](const ShardInfo& shard) {
                                          return shard.range.contains(hash) &&
                                                 shard.owns_lsn(read_lsn);
                                        }),
                  1);
      }
    }
  }
}

// Applies change twice, and checks that a recovery can take it back and repeat it.
void apply_decision(ShardMap& map, const MapChange& change, Lsn lsn) {
  map = apply_map_change(map, change, lsn).value();
  ASSERT_EQ(apply_map_change(map, change, lsn + 1).value(), map);
  ShardMap reopened_map = map;
  reopen_last_decision(reopened_map);
  ASSERT_EQ(reopened_map.version + 1, map.version);
  ASSERT_EQ(apply_map_change(reopened_map, change, lsn).value(), map);
}

// `expected` gets only the changes that users ask for, so it never has partitions.
TEST(ShardMapTest, LogicalShardsDoNotDependOnPartitions) {
  for (int seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    ShardMap map = make_initial_map(1 + random() % 3, 8).value();
    ShardMap expected = map;
    Lsn lsn{1};
    for (int step = 0; step < 40; ++step, lsn = lsn + random() % 2) {
      const ShardInfo right = *map.find_shard_by_hash(random(), ShardState::kActive);
      const ShardInfo left = *map.find_shard_by_hash(right.range.first - 1, ShardState::kActive);
      const ShardId id = map.get_next_shard_id();
      const ShardId logical_id = expected.get_next_shard_id();
      const ShardId parent_id = right.get_logical_id();
      const bool is_commit = random() % 5 != 0;
      const auto change_expected = [&](const MapChange& stage, const MapChange& decision) {
        expected = apply_map_change(expected, stage, lsn).value();
        expected = apply_map_change(expected, decision, lsn).value();
      };
      const auto decide_split = [&](ShardId split_id) {
        return is_commit ? MapChange(CommitSplit{split_id}) : AbortSplit{split_id};
      };
      const bool are_siblings = left.get_logical_id() == parent_id;
      if (right.range.first == 0 || random() % 2 == 0) {
        const StripeHash cut_hash = std::midpoint(right.range.last, right.range.first);
        const bool is_division = random() % 3 != 0;
        map = apply_map_change(map, StageSplit{id, right.id, cut_hash, "", "", is_division}, lsn)
                  .value();
        apply_decision(map, decide_split(id), lsn);
        if (!is_division)
          change_expected(StageSplit{logical_id, parent_id, cut_hash}, decide_split(logical_id));
      } else if (are_siblings && random() % 2 == 0) {
        apply_decision(map, SplitAtBoundary{logical_id, parent_id, right.range.first}, lsn);
        change_expected(StageSplit{logical_id, parent_id, right.range.first},
                        CommitSplit{logical_id});
      } else {
        map =
            apply_map_change(map, StageMerge{id, left.id, right.id, "", are_siblings}, lsn).value();
        apply_decision(map, DecideMerge{id, is_commit}, lsn);
        if (!are_siblings) {
          change_expected(StageMerge{logical_id, left.get_logical_id(), parent_id},
                          DecideMerge{logical_id, is_commit});
        }
      }
      ASSERT_EQ(map.get_logical_map().shards, expected.shards);
      ASSERT_TRUE(map.covers_lsn(lsn) && map.covers_lsn(lsn + 1));
    }
  }
}

TEST(ShardMapTest, SplitAtBoundaryRequiresBoundaryAndRetiresWithItsLsns) {
  ShardMap map = make_initial_map(1, 8).value();
  const auto divide = [&](uint32_t parent_id, StripeHash cut_hash, Lsn lsn) {
    const ShardId id = map.get_next_shard_id();
    map = apply_map_change(map, StageSplit{id, ShardId{parent_id}, cut_hash, "", "", true}, lsn)
              .value();
    apply_decision(map, CommitSplit{id}, lsn);
  };
  divide(1, 100, Lsn{10});
  EXPECT_FALSE(apply_map_change(map, SplitAtBoundary{ShardId{2}, ShardId{1}, 101}, Lsn{20}));
  apply_decision(map, SplitAtBoundary{ShardId{2}, ShardId{1}, 100}, Lsn{20});
  divide(3, 200, Lsn{30});
  apply_decision(map, SplitAtBoundary{ShardId{4}, ShardId{3}, 200}, Lsn{40});
  map = apply_map_change(map, RetireShards{{ShardId{1}}}, Lsn{50}).value();
  EXPECT_TRUE(map.get_logical_map().covers_lsn(Lsn{11}));
  map = apply_map_change(map, RetireShards{{ShardId{3}}}, Lsn{50}).value();
  EXPECT_EQ(map.get_logical_map().find_shard(ShardId{1}), nullptr);
  EXPECT_TRUE(map.get_logical_map().covers_lsn(Lsn{31}));
}

}  // namespace
}  // namespace pagestore
