#include "storage/fsm/fsm_update_index.h"

#include <gtest/gtest.h>

#include <map>

#include "router/router.h"
#include "tools/generator/compute.h"

namespace pagestore::storage {
namespace {

using Coverage = FsmUpdateIndex::Coverage;

constexpr uint64_t kStoreId = 7;

// Gives a generated log to an index, and replays it on whole pages.
class IndexComparison {
 public:
  explicit IndexComparison(size_t capacity_bytes) : index(capacity_bytes) {
    router_.set_targets(std::array{HashRange{}});
  }

  Buffer replay_next_batch() {
    const postgres::WalCursor cursor = compute_.get_cursor();
    const generator::Append append = compute_.generate_nonempty_append(16 * kKiB);
    CHECK(
        router_.add_entry({.start_cursor = cursor, .body = AppendEntry{.content = append.chunk}}));
    const Buffer pieces = router_.take_batches().front().pieces;
    Piece piece;
    for (PieceReader reader(pieces); !reader.is_at_end();) {
      CHECK(reader.read(piece));
      end_lsn = piece.lsn;
      if (piece.key.fork != Fork::kMain || piece.kind > PieceKind::kBlockBase) continue;
      CHECK(apply_pieces({&piece, 1}, values[piece.key]));
      const std::optional<FsmUpdate>& update = values[piece.key].fsm_update;
      if (update && update->lsn == piece.lsn) updates_[piece.key].push_back(*update);
    }
    return pieces;
  }

  void add_batches(size_t batch_count) {
    for (; batch_count > 0; --batch_count) {
      index.add_pieces(kStoreId, replay_next_batch(), retention_lsn);
      index.limit_size();
    }
  }

  // Looks up every update above after_lsn, and the interval before it. Returns the count of each
  // outcome.
  std::map<Coverage, size_t> check_lookups(Lsn after_lsn = {}) {
    std::map<Coverage, size_t> counts;
    for (const auto& [key, updates] : updates_) {
      Lsn previous_lsn = std::max(updates.front().lsn - 1, after_lsn);
      for (const FsmUpdate& expected : updates) {
        if (expected.lsn <= after_lsn) continue;
        const auto lookup = index.find_update(kStoreId, key, previous_lsn, expected.lsn);
        ++counts[lookup.coverage];
        if (lookup.coverage == Coverage::kCovered) {
          EXPECT_EQ(lookup.update.value_or(FsmUpdate{}).lsn, expected.lsn) << to_string(key);
          EXPECT_EQ(lookup.update.value_or(FsmUpdate{}).value, expected.value) << to_string(key);
        }
        EXPECT_FALSE(index.find_update(kStoreId, key, previous_lsn, expected.lsn - 1).update);
        previous_lsn = expected.lsn;
      }
    }
    return counts;
  }

  FsmUpdateIndex index;
  Lsn retention_lsn;
  Lsn end_lsn;
  std::map<PageKey, Value> values;

 private:
  generator::Compute compute_{
      {.page_count = 100, .mix = {3, 2, 2, 1, 2, 1, 1, 1, 0}, .checkpoint_interval_bytes = kMiB}};
  Router router_{16};
  std::map<PageKey, std::vector<FsmUpdate>> updates_;
};

TEST(FsmUpdateIndexTest, HasEveryUpdateOfWholePageReplay) {
  IndexComparison comparison(64 * kMiB);
  comparison.add_batches(300);
  auto counts = comparison.check_lookups();
  EXPECT_GT(counts[Coverage::kCovered], 1000);
  EXPECT_EQ(counts.size(), 1);
  comparison.index.remove_store(kStoreId);
  EXPECT_EQ(comparison.index.get_byte_count(), 0);
}

TEST(FsmUpdateIndexTest, EvictionLeavesOnlyRightAnswers) {
  IndexComparison comparison(24 * kKiB);
  comparison.add_batches(300);
  EXPECT_LE(comparison.index.get_byte_count(), 24 * kKiB);
  EXPECT_EQ(comparison.check_lookups().size(), 3);
}

TEST(FsmUpdateIndexTest, RetentionBoundsTheHistoryAndKeepsItsWindow) {
  IndexComparison comparison(64 * kMiB);
  IndexComparison unbounded(64 * kMiB);
  for (int round = 0; round < 60; ++round) {
    comparison.retention_lsn = comparison.end_lsn;
    comparison.add_batches(20);
    unbounded.add_batches(20);
  }
  auto counts = comparison.check_lookups(comparison.retention_lsn);
  EXPECT_GT(counts[Coverage::kCovered], 100);
  EXPECT_EQ(counts.size(), 1);
  EXPECT_GT(comparison.check_lookups()[Coverage::kHistoryMissing], 0);
  EXPECT_LT(comparison.index.get_byte_count(), unbounded.index.get_byte_count() / 2);
}

TEST(FsmUpdateIndexTest, AddedPagesAreTrackedFromTheirLastUpdate) {
  IndexComparison comparison(64 * kMiB);
  for (int count = 0; count < 100; ++count) comparison.replay_next_batch();
  for (const auto& [key, value] : comparison.values)
    comparison.index.add_page(kStoreId, key, value);
  const size_t first_covered_count = comparison.check_lookups()[Coverage::kCovered];
  comparison.add_batches(20);
  auto counts = comparison.check_lookups();
  EXPECT_GT(counts[Coverage::kCovered], first_covered_count);
  EXPECT_GT(counts[Coverage::kHistoryMissing], 0);
  EXPECT_EQ(counts[Coverage::kPageMissing], 0);
}

TEST(FsmUpdateIndexTest, BrokenDigestLinkRemovesThePage) {
  IndexComparison comparison(64 * kMiB);
  comparison.add_batches(100);
  comparison.replay_next_batch();
  comparison.add_batches(1);
  EXPECT_TRUE(std::ranges::any_of(comparison.values, [&](const auto& entry) {
    return entry.second.fsm_update &&
           comparison.index.find_update(kStoreId, entry.first, {}, kMaxLsn).coverage ==
               Coverage::kPageMissing;
  }));
}

}  // namespace
}  // namespace pagestore::storage
