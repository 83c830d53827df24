#include "storage/version/barrier_set.h"

#include <gtest/gtest.h>

#include <random>

namespace pagestore::storage {
namespace {

constexpr RelationId kRelation{{1663, 5}, 16384};

// Returns the LSN of the last barrier in (after_lsn, lsn] that covers key, or 0.
Lsn search_linearly(const BarrierSet& set, const PageKey& key, Lsn after_lsn, Lsn lsn) {
  Lsn result;
  for (const Barrier& barrier : set.list_barriers()) {
    const bool covers_key =
        barrier.kind != PieceKind::kTruncateFork ||
        (barrier.key.fork == key.fork && barrier.key.block <= key.block && !key.is_size_key());
    if (covers_key && barrier.lsn > after_lsn && barrier.lsn <= lsn) result = barrier.lsn;
  }
  return result;
}

TEST(BarrierSetTest, FindNewestMatchesLinearSearch) {
  constexpr uint64_t kBarrierCount = 2000;
  std::mt19937_64 random(1);
  // The truncations of a growing table form long paths.
  for (const BlockNumber growth : {0, 1, 3}) {
    BarrierSet set;
    for (uint64_t index = 1; index <= kBarrierCount; ++index) {
      const auto block = static_cast<BlockNumber>(growth * index + random() % 8);
      const bool is_drop = random() % 700 == 0;
      set.add({is_drop ? PieceKind::kDropRelation : PieceKind::kTruncateFork,
               {kRelation, Fork(random() % 2), block},
               Lsn{index}});
    }
    for (int count = 0; count < 2000; ++count) {
      const auto block = static_cast<BlockNumber>(random() % (growth * kBarrierCount + 10));
      const PageKey key{kRelation, Fork(random() % 3), count % 50 == 0 ? kSizeBlock : block};
      const Lsn lsn{random() % (kBarrierCount + 2)};
      const Lsn after_lsn{count % 2 == 0 ? 0 : random() % (lsn.value + 1)};
      std::optional<Barrier> newest;
      set.find_newest(key, after_lsn, lsn, newest);
      ASSERT_EQ(newest ? newest->lsn : Lsn{}, search_linearly(set, key, after_lsn, lsn))
          << to_string(key) << " lsn=" << lsn.value;
    }
  }
}

TEST(BarrierSetTest, StoredSetMatchesGrowingSet) {
  std::mt19937_64 random(1);
  const auto draw_below = [&](uint64_t end) { return static_cast<uint32_t>(random() % end); };
  for (const uint32_t barrier_count : {1, 33, 64, 65, 128, 1000, 20000}) {
    for (const uint32_t relation_count : {1, 3, 500}) {
      const auto draw_key = [&](uint32_t first_block, uint32_t block_count) {
        return PageKey{{{1663 + draw_below(2), 5 + draw_below(2)}, draw_below(relation_count) - 1},
                       Fork(draw_below(2)),
                       first_block + draw_below(block_count)};
      };
      BarrierSet growing;
      for (uint32_t index = 0; index < barrier_count; ++index) {
        const uint32_t kind_offset = draw_below(index < 200 ? 2 : 2000) == 0 ? draw_below(4) : 0;
        growing.add({PieceKind(uint32_t(PieceKind::kTruncateFork) + kind_offset),
                     draw_key(index, 300),
                     Lsn{1 + index / 3},
                     {1663, draw_below(100)}});
      }
      const BarrierSet stored(BarrierSet(growing.list_barriers()).list_barriers());
      ASSERT_EQ(stored.list_barriers().size(), barrier_count);
      ASSERT_EQ(stored.get_copies().size(), growing.get_copies().size());
      for (int count = 0; count < 3000; ++count) {
        const PageKey key =
            count % 50 == 0 ? draw_key(kSizeBlock, 1) : draw_key(0, barrier_count + 300);
        const Lsn lsn{draw_below(barrier_count / 3 + 3)};
        const Lsn after_lsn{count % 2 == 0 ? 0 : draw_below(lsn.value + 1)};
        const auto find_newest = [&](const BarrierSet& set) {
          std::optional<Barrier> newest;
          set.find_newest(key, after_lsn, lsn, newest);
          return std::pair(newest.value_or(Barrier()).lsn.value, newest.value_or(Barrier()).kind);
        };
        ASSERT_EQ(find_newest(stored), find_newest(growing)) << to_string(key);
      }
    }
  }
}

TEST(BarrierSetTest, CopyTakesPrecedenceOverDropAtSameLsn) {
  const Barrier copy{PieceKind::kCopyDirectory, {{kRelation.directory}}, Lsn{9}, {1663, 1}};
  const Barrier drop{PieceKind::kDropDirectory, {{kRelation.directory}}, Lsn{9}};
  for (const auto& barriers : {std::array{copy, drop}, std::array{drop, copy}}) {
    BarrierSet set;
    for (const Barrier& barrier : barriers) set.add(barrier);
    std::optional<Barrier> newest;
    set.find_newest({kRelation}, {}, Lsn{9}, newest);
    EXPECT_TRUE(newest && newest->is_copy());
  }
}

}  // namespace
}  // namespace pagestore::storage
