#include "controller/databases/stored_byte_counter.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

constexpr DatabaseId kDatabaseId{1};

class StoredByteCounterTest : public testing::Test {
 protected:
  std::string add_entry(uint64_t index) {
    const std::string name = archive_.make_range(kDatabaseId, index, {.index = index}).name;
    store_.objects[name] = Buffer::copy_from(Bytes(index));
    return name;
  }

  // Returns the number of listings.
  uint64_t expect_exact_count(uint64_t first_index, uint64_t last_index) {
    uint64_t expected_bytes = 0;
    for (const auto& [name, content] : store_.objects) expected_bytes += content.size();
    store_.call_count = 0;
    EXPECT_EQ(
        simulator_.run_task(counter_.count_bytes(kDatabaseId, first_index, last_index)).value(),
        expected_bytes);
    return store_.call_count;
  }

  Simulator simulator_;
  ObjectStoreState& store_ = simulator_.get_object_store_state();
  SimulatedNode& node_ = simulator_.add_node("controller");
  const LogOptions options_{.archive_directory_entry_count = 4};
  Archive archive_{node_.get_runtime(), node_.get_object_store(), options_};
  StoredByteCounter counter_{node_.get_runtime(), node_.get_object_store(), options_};
};

TEST_F(StoredByteCounterTest, CompleteDirectoriesAreListedOnce) {
  store_.objects["databases/1/shards/1-1-1.layer"] = Buffer::copy_from(Bytes(7));
  for (uint64_t index = 1; index <= 401; ++index) {
    if (index != 399) add_entry(index);
  }
  EXPECT_EQ(expect_exact_count(1, 401), 3 + 101);
  add_entry(399);  // Concurrent uploads end in any order.
  EXPECT_EQ(expect_exact_count(1, 401), 3 + 3);
  for (uint64_t index = 1; index < 42; ++index) store_.objects.erase(add_entry(index));
  EXPECT_EQ(expect_exact_count(42, 401), 3 + 2);
}

}  // namespace
}  // namespace pagestore
