#include "storage/version/barrier_set.h"

#include <gtest/gtest.h>

#include <random>

namespace pagestore::storage {
namespace {

constexpr RelationId kRelation{{1663, 5}, 16384};

// Returns the LSN of the last barrier in (after_lsn, lsn] that covers key, or 0.
Lsn search_linearly(const BarrierSet& set, const PageKey& key, Lsn after_lsn, Lsn lsn) {
  Lsn result;
  for (const Barrier& barrier : set.get_barriers()) {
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
