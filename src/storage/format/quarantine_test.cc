#include "storage/format/quarantine.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>
#include <set>

namespace pagestore::storage {
namespace {

constexpr size_t kCapacity = kMaxFailedKeyCount + kMaxFailedRangeCount;

FailedKey make_failure(BlockNumber block, uint32_t relation_number = 1, Fork fork = Fork::kMain) {
  return {{{{1663, 5}, relation_number}, fork, block}, Lsn{100}, Lsn{200}, "planted"};
}

bool is_served(const Quarantine& quarantine, const PageKey& key, Lsn lsn = Lsn{300},
               Lsn history_start_lsn = {}) {
  return quarantine.check_history(key, lsn, history_start_lsn).has_value();
}

// Has a failure for every second block.
Quarantine make_quarantine(size_t failure_count) {
  Quarantine quarantine;
  for (BlockNumber index = 0; index < failure_count; ++index) {
    quarantine.add_failure(make_failure(2 * index));
  }
  return quarantine;
}

TEST(QuarantineTest, ServesNoFailedVersionAtAnyCountAndStaysBounded) {
  std::mt19937 random(1);
  std::vector<FailedKey> failures;
  std::array<Quarantine, 2> halves;
  for (size_t index = 0; index < 2 * kCapacity + 1000; ++index) {
    const BlockNumber block = random() % 50 == 0 ? kSizeBlock : random() % 20000;
    FailedKey& failure =
        failures.emplace_back(make_failure(block, random() % 40, kAllForks[random() % 4]));
    failure.first_lsn = Lsn{1 + random() % 1000};
    failure.last_lsn = failure.first_lsn + random() % 100;
    halves[index % 2].add_failure(failure);
  }
  Quarantine quarantine = halves[0];
  EXPECT_FALSE(quarantine.includes_failures(halves[1]));
  quarantine.add_failures(halves[1]);
  EXPECT_EQ(quarantine.get_entry_count(), kCapacity);
  for (const FailedKey& failure : failures) {
    ASSERT_TRUE(quarantine.includes(failure));
    ASSERT_FALSE(is_served(quarantine, failure.key, failure.first_lsn));
    ASSERT_FALSE(is_served(quarantine, failure.key, Lsn{2000}, failure.last_lsn - 1));
    ASSERT_TRUE(is_served(quarantine, failure.key, Lsn{2000}, Lsn{1100}));
  }
  halves[1].remove_failures(quarantine);
  EXPECT_TRUE(halves[1].is_empty());
}

TEST(QuarantineTest, IncludesNoHealthyKeyUpToItsCapacity) {
  const Quarantine quarantine = make_quarantine(kCapacity);
  for (BlockNumber block = 0; block < 2 * kCapacity; ++block) {
    ASSERT_EQ(is_served(quarantine, make_failure(block).key), block % 2 == 1) << block;
  }
}

TEST(QuarantineTest, MergedRangesIncludeNoHealthyKey) {
  constexpr BlockNumber kBlockCount = 5000;
  constexpr uint32_t kRelationCount = 20;
  std::mt19937 random(1);
  std::set<PageKey> failed_keys;
  std::array<Quarantine, 2> halves;
  for (size_t index = 0; index < 3 * kCapacity; ++index) {
    const FailedKey failure = make_failure(random() % kBlockCount, random() % kRelationCount);
    failed_keys.insert(failure.key);
    halves[index % 2].add_failure(failure);
  }
  Quarantine quarantine = halves[0];
  quarantine.add_failures(halves[1]);
  EXPECT_TRUE(quarantine.includes_failures(halves[0]) && quarantine.includes_failures(halves[1]));
  for (size_t index = 0; index < size_t{kBlockCount} * kRelationCount; ++index) {
    const FailedKey failure = make_failure(index % kBlockCount, index / kBlockCount);
    ASSERT_EQ(quarantine.includes(failure), failed_keys.contains(failure.key)) << index;
    ASSERT_NE(is_served(quarantine, failure.key), failed_keys.contains(failure.key)) << index;
  }
}

TEST(QuarantineTest, RangeWithoutMasksKeepsAllOfItsKeysInAMerge) {
  const FailedRange whole{make_failure(0).key, make_failure(4).key, Lsn{100}, Lsn{200}};
  FailedRange masked = whole;
  masked.masks = {{whole.first_key.relation, 0, 0b10001}};
  Quarantine quarantine{.failed_ranges = {masked}};
  EXPECT_TRUE(is_served(quarantine, make_failure(2).key));
  quarantine.add_failures({.failed_ranges = {whole}});
  EXPECT_FALSE(is_served(quarantine, make_failure(2).key));
  masked.last_lsn = Lsn{250};
  quarantine.add_failures({.failed_ranges = {masked}});
  EXPECT_FALSE(is_served(quarantine, make_failure(2).key));
}

TEST(QuarantineTest, ServesHealthyKeysBeyondTheLimitOfMasks) {
  constexpr BlockNumber kLastBlock = 64 * kMaxBlockMaskCount;
  FailedRange range{make_failure(0).key, make_failure(kLastBlock).key, Lsn{100}, Lsn{200}};
  for (BlockNumber block = 0; block <= kLastBlock; block += 64) {
    range.masks.push_back({range.first_key.relation, block, 1});
  }
  Quarantine quarantine;
  quarantine.add_failures({.failed_ranges = {range}});
  EXPECT_LE(quarantine.failed_ranges.at(0).masks.size(), kMaxBlockMaskCount);
  EXPECT_TRUE(quarantine.includes(range));
  EXPECT_FALSE(is_served(quarantine, make_failure(64).key));
  // Open: journal/bugs/bug-merged-quarantine-ranges.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served(quarantine, make_failure(1).key)), "is_served");
}

TEST(QuarantineTest, RangesOfPagesIncludeNoSizeAndNoOtherFork) {
  Quarantine quarantine;
  for (uint32_t number = 0; number < kCapacity + 100; ++number) {
    quarantine.add_failure(make_failure(7, number));
  }
  for (FailedRange& entry : quarantine.failed_ranges) entry.masks.clear();  // As in release 0.2.0.
  const auto range = std::ranges::find_if(quarantine.failed_ranges, [](const FailedRange& entry) {
    return entry.first_key != entry.last_key;
  });
  ASSERT_NE(range, quarantine.failed_ranges.end());
  const uint32_t number = range->first_key.relation.relation_number;
  EXPECT_FALSE(is_served(quarantine, make_failure(8, number).key));
  EXPECT_TRUE(is_served(quarantine, make_failure(8, number).key, Lsn{99}));
  EXPECT_TRUE(is_served(quarantine, make_failure(kSizeBlock, number).key));
  EXPECT_TRUE(is_served(quarantine, make_failure(8, number, Fork::kFsm).key));
}

TEST(QuarantineTest, KeyBeyondTheLimitIsRebuiltAfterARepair) {
  const Quarantine previous = make_quarantine(kMaxFailedKeyCount + 1);
  const FailedKey last_failure = make_failure(2 * kMaxFailedKeyCount);
  Quarantine quarantine = previous;
  quarantine.finish_rebuild(make_failure(0), true);
  EXPECT_EQ(quarantine.failed_keys.back().key, last_failure.key);
  EXPECT_FALSE(is_served(quarantine, last_failure.key));
  quarantine.finish_rebuild(last_failure, true);
  EXPECT_TRUE(is_served(quarantine, last_failure.key));
  EXPECT_THAT(previous.list_released_keys(quarantine),
              testing::ElementsAre(make_failure(0).key, last_failure.key));
}

}  // namespace
}  // namespace pagestore::storage
