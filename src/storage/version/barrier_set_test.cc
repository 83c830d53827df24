#include "storage/version/barrier_set.h"

#include <gtest/gtest.h>

#include <random>

#include "storage/version/spill_file.h"

namespace pagestore::storage {
namespace {

constexpr RelationId kRelation{{1663, 5}, 16384};

std::vector<Barrier> list_barriers(const std::vector<const BarrierSet*>& sets) {
  std::vector<Barrier> barriers;
  BarrierSet::Reader reader(sets);
  while (const Barrier* const barrier = reader.read_barrier()) barriers.push_back(*barrier);
  return barriers;
}

BarrierSet make_stored_set(const BarrierSet& source) {
  BarrierSet::Builder builder;
  for (const Barrier& barrier : list_barriers({&source})) builder.add_barrier(barrier);
  return *builder.finish_set();
}

// Returns the LSN of the last barrier in (after_lsn, lsn] that covers key, or 0.
Lsn search_linearly(const BarrierSet& set, const PageKey& key, Lsn after_lsn, Lsn lsn) {
  Lsn result;
  for (const Barrier& barrier : list_barriers({&set})) {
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
      ASSERT_TRUE(set.find_newest(key, after_lsn, lsn, newest));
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
      const BarrierSet stored = make_stored_set(make_stored_set(growing));
      ASSERT_EQ(list_barriers({&stored}).size(), barrier_count);
      ASSERT_EQ(stored.get_copies().size(), growing.get_copies().size());
      for (int count = 0; count < 3000; ++count) {
        const PageKey key =
            count % 50 == 0 ? draw_key(kSizeBlock, 1) : draw_key(0, barrier_count + 300);
        const Lsn lsn{draw_below(barrier_count / 3 + 3)};
        const Lsn after_lsn{count % 2 == 0 ? 0 : draw_below(lsn.value + 1)};
        const auto find_newest = [&](const BarrierSet& set) {
          std::optional<Barrier> newest;
          EXPECT_TRUE(set.find_newest(key, after_lsn, lsn, newest));
          return std::pair(newest.value_or(Barrier()).lsn.value, newest.value_or(Barrier()).kind);
        };
        ASSERT_EQ(find_newest(stored), find_newest(growing)) << to_string(key);
      }
    }
  }
}

bool covers_key(const Barrier& barrier, const PageKey& key) {
  if (barrier.kind == PieceKind::kTruncateFork) {
    return barrier.key.get_fork_id() == key.get_fork_id() && barrier.key.block <= key.block;
  }
  if (barrier.kind == PieceKind::kDropRelation) return barrier.key.relation == key.relation;
  return barrier.key.relation.directory == key.relation.directory;
}

void compare_segments_with_linear_search(uint32_t barriers_per_lsn) {
  constexpr uint32_t kBarrierCount = 70'000;
  std::mt19937_64 random(barriers_per_lsn);
  const auto draw_below = [&](uint64_t end) { return static_cast<uint32_t>(random() % end); };
  const auto draw_key = [&] {
    return PageKey{{{1663, draw_below(20)}, draw_below(500)}, Fork(draw_below(2)), draw_below(99)};
  };
  std::vector<Barrier> barriers;
  BarrierSet growing;
  for (uint32_t index = 0; index < kBarrierCount; ++index) {
    const uint32_t kind_offset = draw_below(draw_below(1000) == 0 ? 4 : 2);
    barriers.push_back({PieceKind(uint32_t(PieceKind::kTruncateFork) + kind_offset), draw_key(),
                        Lsn{3 + index / barriers_per_lsn * 3}});
    growing.add(barriers.back());
  }
  const BarrierSet stored = make_stored_set(growing);
  const std::vector<Barrier> both = list_barriers({&growing, &stored});
  CHECK(both.size() == 2 * barriers.size() && std::ranges::is_sorted(both, {}, &Barrier::lsn));
  for (int count = 0; count < 500; ++count) {
    const PageKey key = draw_key();
    const Lsn lsn{1 + draw_below(barriers.back().lsn.value + 2)};
    const Lsn after_lsn{count % 5 == 0 ? lsn.value - 1 : draw_below(lsn.value)};
    std::pair expected(Lsn{}, Barrier().kind);
    bool has_barrier = false;
    for (const Barrier& barrier : barriers) {
      if (barrier.lsn <= after_lsn || barrier.lsn > lsn) continue;
      has_barrier = true;
      if (covers_key(barrier, key)) expected = std::max(expected, {barrier.lsn, barrier.kind});
    }
    for (const BarrierSet* set : {&std::as_const(growing), &stored}) {
      std::optional<Barrier> newest;
      CHECK(set->find_newest(key, after_lsn, lsn, newest));
      const Barrier actual = newest.value_or(Barrier());
      CHECK(std::pair(actual.lsn, actual.kind) == expected, "key={} lsn={}", key, lsn);
      CHECK(set->has_barrier(after_lsn, lsn) == has_barrier, "lsn={}", lsn);
    }
  }
}

TEST(BarrierSetTest, SegmentsMatchLinearSearch) {
  for (const uint32_t count : {1, 700, 40'000}) compare_segments_with_linear_search(count);
}

// Runs in a process of its own, since the spill file is shared by a process.
void compare_spilled_segments() {
  CHECK(open_spill_file(::testing::TempDir(), 0).has_value());
  for (const uint32_t count : {1, 700, 40'000}) compare_segments_with_linear_search(count);
  std::_Exit(0);
}

TEST(BarrierSetDeathTest, SpilledSegmentsMatchLinearSearch) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(compare_spilled_segments(), ::testing::ExitedWithCode(0), "");
}

TEST(BarrierSetTest, CopyTakesPrecedenceOverDropAtSameLsn) {
  const Barrier copy{PieceKind::kCopyDirectory, {{kRelation.directory}}, Lsn{9}, {1663, 1}};
  const Barrier drop{PieceKind::kDropDirectory, {{kRelation.directory}}, Lsn{9}};
  for (const auto& barriers : {std::array{copy, drop}, std::array{drop, copy}}) {
    BarrierSet set;
    for (const Barrier& barrier : barriers) set.add(barrier);
    std::optional<Barrier> newest;
    EXPECT_TRUE(set.find_newest({kRelation}, {}, Lsn{9}, newest));
    EXPECT_TRUE(newest && newest->is_copy());
  }
}

}  // namespace
}  // namespace pagestore::storage
