#include "node/heap_prefaulter.h"

#include <gtest/gtest.h>
#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <random>
#include <thread>

#include "base/bytes.h"

// Sanitized builds do not link jemalloc.
#pragma weak mallctl

namespace pagestore {
namespace {

void free_neighbors_in_new_threads() {
  ::alarm(60);  // Ends a deadlock.
  start_heap_prefaulting();
  std::vector<std::unique_ptr<uint8_t[]>> blocks(16);
  for (auto& block : blocks) block = std::make_unique<uint8_t[]>(kMiB);
  for (auto& block : blocks) std::thread([&block] { block.reset(); }).join();
  std::_Exit(0);
}

TEST(HeapPrefaulterDeathTest, FirstCallOfAThreadCanFreeABlockThatMergesWithItsNeighbor) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(free_neighbors_in_new_threads(), testing::ExitedWithCode(0), "");
}

struct FilledBlock {
  std::mutex mutex;
  MutableByteSpan bytes;
  uint8_t value = 0;
};

// Verifies that a block keeps its content until it is freed, and that a new one has only zeros.
void replace_random_blocks(std::span<FilledBlock> blocks, uint64_t seed) {
  const std::string purge_name = fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL);
  std::mt19937_64 random(seed);
  for (int count = 0; count < 40; ++count) {
    auto& [mutex, bytes, value] = blocks[random() % blocks.size()];
    const std::lock_guard lock(mutex);
    CHECK(std::ranges::count(bytes, value) == std::ssize(bytes));
    std::free(bytes.data());
    const size_t byte_count = 1 + random() % (kKiB << random() % 13);
    bytes = {static_cast<uint8_t*>(std::calloc(byte_count, 1)), byte_count};
    CHECK(std::ranges::count(bytes, 0) == std::ssize(bytes));
    value = random() | 1;
    std::ranges::fill(bytes, value);
    if (&mallctl != nullptr && random() % 40 == 0) {
      mallctl(purge_name.c_str(), nullptr, nullptr, nullptr, 0);
    }
  }
}

void replace_blocks_in_new_threads(size_t max_headroom_bytes) {
  ::alarm(300);  // Ends a deadlock.
  start_heap_prefaulting(max_headroom_bytes);
  std::vector<FilledBlock> blocks(256);
  for (uint64_t seed = 0; seed < 128;) {
    std::array<std::jthread, 8> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread(replace_random_blocks, std::span(blocks), seed++);
    }
  }
  std::_Exit(0);
}

TEST(HeapPrefaulterDeathTest, BlocksKeepTheirContentDuringGrowthAndPurges) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(replace_blocks_in_new_threads(SIZE_MAX), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(replace_blocks_in_new_threads(0), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace pagestore
