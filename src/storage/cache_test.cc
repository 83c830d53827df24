#include "storage/cache.h"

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

TEST(CacheTest, ItemAboveCapacityIsNotKept) {
  Cache<IndexCacheKey, int> cache(0, kItemBytes);
  cache.insert({1, 1}, 0, kItemBytes);
  EXPECT_EQ(cache.find({1, 1}), nullptr);
}

}  // namespace
}  // namespace pagestore::storage
