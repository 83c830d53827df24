#include "recovery/pointer_recovery.h"

#include <gtest/gtest.h>

#include "log/archive/archive.h"
#include "log/archive/epoch_starts.h"
#include "log/leader/append_preparation.h"
#include "simulation/simulator.h"
#include "storage/format/manifest.h"
#include "storage/format/pointer_copy.h"

namespace pagestore::recovery {
namespace {

constexpr DatabaseId kDatabaseId{1};
constexpr ShardId kShardId{1};
constexpr LogPosition kCopyPosition{1, 5, Lsn{500}};

// A pointer copy from epoch 1, and a log whose report does not show its epoch at that index.
class PointerRecoveryTest : public testing::Test {
 protected:
  PointerRecoveryTest() {
    plan_.record.map = log_.map;
    const std::string name = storage::make_object_name(kDatabaseId, {kShardId, 1, 1}, "pointer");
    const ManifestPointer copy{.position = kCopyPosition};
    CHECK(simulator_.run_task(
        object_store_.put(name, encode_versioned(storage::kPointerCopyFormat, copy))));
  }

  void archive_entry(const LogPosition& position) {
    const LogOptions options;
    Archive archive(node_.get_runtime(), object_store_, options);
    const LogEntry entry{position, {}, WriterEntry{}};
    CHECK(simulator_.run_task(archive.write_object(
        kDatabaseId, position, {encode_entry(entry, /*compresses=*/false).payload})));
  }

  bool is_copy_adopted() {
    const DatabaseSources sources{.copies = {{.log = log_}}};
    DatabasePlan plan = plan_;
    CHECK(simulator_.run_task(adopt_pointer_copies(node_.get_runtime(), object_store_, sources,
                                                   plan, /*is_dry_run=*/true)));
    return plan.pointers.front().pointer.position == kCopyPosition;
  }

  Simulator simulator_;
  SimulatedNode& node_ = simulator_.add_node("recovery");
  ObjectStore& object_store_ = node_.get_object_store();
  StoredLog log_{.last_position = {2, 20, Lsn{2000}},
                 .map = make_initial_map(1, kDefaultStripeSizePages).value()};
  DatabasePlan plan_{{.id = kDatabaseId}, {{kShardId}}};
};

// As in the data of releases before version 8.
TEST_F(PointerRecoveryTest, CopyIsComparedWithTheEpochStarts) {
  ASSERT_TRUE(simulator_.run_task(store_epoch_start(object_store_, kDatabaseId, {2, 6})));
  EXPECT_TRUE(is_copy_adopted());
  ASSERT_TRUE(simulator_.run_task(store_epoch_start(object_store_, kDatabaseId, {2, 5})));
  EXPECT_FALSE(is_copy_adopted());
}

TEST_F(PointerRecoveryTest, CopyBelowTheJournalsIsComparedWithTheArchive) {
  *log_.base_index = 10;
  archive_entry(kCopyPosition);
  EXPECT_TRUE(is_copy_adopted());
  archive_entry({2, kCopyPosition.index, kCopyPosition.lsn});
  EXPECT_FALSE(is_copy_adopted());
}

}  // namespace
}  // namespace pagestore::recovery
