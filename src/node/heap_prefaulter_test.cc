#include "node/heap_prefaulter.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "base/bytes.h"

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

}  // namespace
}  // namespace pagestore
