#include "storage/cache/cache.h"

#include <gtest/gtest.h>

#include "storage/storage_context.h"

namespace pagestore::storage {
namespace {

constexpr size_t kItemBytes = 8 * kKiB;
constexpr size_t kCapacityBytes = 100 * kItemBytes;

TEST(CacheTest, ScanDoesNotEvictEntriesInUse) {
  Cache<IndexCacheKey, int> cache(kCapacityBytes, kItemBytes);
  for (uint32_t index = 0; index < 50; ++index) {
    cache.insert({1, index}, index, kItemBytes);
    ASSERT_NE(cache.find({1, index}), nullptr);
  }
  for (uint32_t index = 0; index < 10'000; ++index) {
    cache.insert({2, index}, 0, kItemBytes);
    ASSERT_LE(cache.get_byte_count(), kCapacityBytes);
  }
  for (uint32_t index = 0; index < 50; ++index) {
    ASSERT_NE(cache.peek({1, index}), nullptr);
    EXPECT_EQ(*cache.peek({1, index}), index);
  }
  EXPECT_EQ(cache.peek({2, 0}), nullptr);
}

TEST(CacheTest, NewWorkingSetReplacesOldOne) {
  Cache<IndexCacheKey, int> cache(kCapacityBytes, kItemBytes);
  size_t hit_count = 0;
  for (const uint64_t file_id : {1, 2}) {
    for (int round = 0; round < 10; ++round) {
      hit_count = 0;
      for (uint32_t index = 0; index < 80; ++index) {
        hit_count += cache.find({file_id, index}) != nullptr;
        cache.insert({file_id, index}, 0, kItemBytes);
      }
    }
    EXPECT_GE(hit_count, 72);
  }
}

// Reads item_count items of an owner in a cycle, each twice, and returns the hits of the first
// reads.
size_t read_items(Cache<IndexCacheKey, int>& cache, CacheOwner owner, uint32_t item_count) {
  size_t hit_count = 0;
  for (uint32_t index = 0; index < item_count; ++index) {
    hit_count += cache.find({owner.id, index}) != nullptr;
    cache.insert({owner.id, index}, 0, kItemBytes, owner);
    std::ignore = cache.find({owner.id, index});
  }
  return hit_count;
}

TEST(CacheTest, BusyOwnerDoesNotEvictActiveOwnerBelowItsShare) {
  Cache<IndexCacheKey, int> cache(kCapacityBytes, kItemBytes);
  read_items(cache, {2}, 1000);
  for (int round = 0; round < 4; ++round) read_items(cache, {1}, 40);
  for (TimePoint time; time < TimePoint(5min); time += 10s) {
    read_items(cache, {2, time}, 1000);
    EXPECT_EQ(read_items(cache, {1, time}, 40), 40);
  }
}

TEST(CacheTest, IdleOwnersGiveUpTheirShares) {
  Cache<IndexCacheKey, int> cache(kCapacityBytes, kItemBytes);
  for (uint64_t owner_id = 10; owner_id < 40; ++owner_id) read_items(cache, {owner_id}, 3);
  for (TimePoint time; time < TimePoint(2min); time += 10s) read_items(cache, {1, time}, 90);
  EXPECT_EQ(read_items(cache, {1, TimePoint(2min)}, 90), 90);
}

TEST(CacheTest, ItemAboveCapacityIsNotKept) {
  Cache<IndexCacheKey, int> cache(0, kItemBytes);
  cache.insert({1, 1}, 0, kItemBytes);
  EXPECT_EQ(cache.find({1, 1}), nullptr);
}

}  // namespace
}  // namespace pagestore::storage
