#include "mount/overlay.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/blocking_file.h"
#include "net/temporary_directory.h"

namespace pagestore::mount {
namespace {

namespace fs = std::filesystem;

constexpr ForkId kForkId{{{1663, 5}, 16384}};
constexpr std::string_view kPath = "base/5/16384";

// Each stored page starts with its block number plus 1.
Result<Bytes> read_stored_pages(const PageKey& first_key, BlockNumber block_count) {
  Bytes pages(block_count * kPageSize);
  std::ranges::fill(pages, 0);
  for (BlockNumber index = 0; index < block_count; ++index) {
    store(&pages[index * kPageSize], first_key.block + index + 1);
  }
  return pages;
}

uint32_t read_first_word(const OverlayFile& file, uint64_t block) {
  EXPECT_FALSE(file.fetch_blocks({block, block + 1}));
  Page page{};
  EXPECT_EQ(*file.local_file->read_at(block * kPageSize, page), kPageSize);
  return load<uint32_t>(page.data());
}

class OverlayTest : public testing::Test {
 protected:
  void create_overlay(BlockNumber block_count) {
    description.forks = {{kForkId, block_count}};
    const auto writer = directory.start_creation(15).value();
    ASSERT_TRUE(writer.create_fork(kForkId, block_count));
    ASSERT_TRUE(writer.create_directory("global"));
    ASSERT_TRUE(
        directory.finish_creation(description, to_bytes("control"), *fuse::FileOwner::find({})));
    reopen_overlay();
  }
  // Does not sync, like the restart after a kill.
  void reopen_overlay() {
    overlay = Overlay::open(directory, description, read_stored_pages).value();
  }
  OverlayFile open_file(std::string_view path, int flags = O_RDWR) {
    return overlay->open_file(path, flags, 0600).value();
  }

  TemporaryDirectory temporary_directory;
  OverlayDirectory directory = OverlayDirectory::lock(temporary_directory.get_path()).value();
  OverlayDescription description;
  std::unique_ptr<Overlay> overlay;
};

TEST_F(OverlayTest, SegmentsHaveTheirOwnBlocksAndBitmaps) {
  create_overlay(postgres::kBlocksPerSegment + 2);
  EXPECT_EQ(read_first_word(open_file("base/5/16384.1"), 1), postgres::kBlocksPerSegment + 2);
  ASSERT_FALSE(open_file("base/5/16384.1").sync_data());
  reopen_overlay();
  EXPECT_EQ(read_first_word(open_file(kPath), 1), 2U);
}

TEST_F(OverlayTest, RecreatedFileInheritsNothingAndRemovedFileStaysReadable) {
  create_overlay(4);
  {
    const OverlayFile removed_file = open_file(kPath);
    fs::remove(overlay->get_local_path(kPath));
    const OverlayFile new_file = open_file(kPath, O_RDWR | O_CREAT | O_EXCL);
    ASSERT_FALSE(new_file.set_size(4 * kPageSize));
    EXPECT_EQ(read_first_word(removed_file, 2), 3U);
    EXPECT_EQ(read_first_word(new_file, 2), 0U);
    ASSERT_FALSE(removed_file.sync_data());
  }
  reopen_overlay();
  EXPECT_EQ(read_first_word(open_file(kPath), 1), 0U);
}

TEST_F(OverlayTest, WriteAndTruncationSurviveKillWithoutSync) {
  create_overlay(4);
  {
    const OverlayFile file = open_file(kPath);
    ASSERT_FALSE(file.write_at(0, Page{}));
    EXPECT_EQ(read_first_word(file, 3), 4U);
    ASSERT_FALSE(file.set_size(3 * kPageSize));
    ASSERT_FALSE(file.set_size(4 * kPageSize));
  }
  reopen_overlay();
  EXPECT_EQ(read_first_word(open_file(kPath), 0), 0U);
  EXPECT_EQ(read_first_word(open_file(kPath), 1), 2U);
  EXPECT_EQ(read_first_word(open_file(kPath), 3), 0U);
}

TEST_F(OverlayTest, ForeignControlFileDoesNotMakeTheOverlayComplete) {
  create_overlay(9);
  const fs::path control_path = directory.get_data_path() / "global/pg_control";
  fs::copy_file(directory.get_control_path(), control_path);
  EXPECT_EQ(directory.is_complete().error().code, ErrorCode::kConflict);
  EXPECT_FALSE(Overlay::open(directory, description, read_stored_pages));
  fs::remove(control_path);
  reopen_overlay();
  EXPECT_EQ(read_first_word(open_file(kPath), 8), 9);
}

TEST_F(OverlayTest, CompleteOverlayStaysCompleteWithoutTheLinkOfItsControlFile) {
  for (const bool reuses_path : {false, true}) {
    fs::remove_all(temporary_directory.get_path() + "/data");
    for (const char* name : {"description", "bitmap", "pg_control"}) {
      fs::remove(directory.get_path() / name);
    }
    create_overlay(9);
    const fs::path segment_path = directory.get_data_path() / kPath;
    if (reuses_path) fs::remove(segment_path);
    ASSERT_TRUE(overlay->copy_remaining_pages({}));
    if (reuses_path) {
      ASSERT_TRUE(BlockingFile::open(segment_path, O_WRONLY | O_CREAT)->set_size(kPageSize));
    }
    const fs::path control_path = directory.get_data_path() / "global/pg_control";
    fs::remove(control_path);
    fs::copy_file(directory.get_control_path(), control_path);
    EXPECT_TRUE(directory.is_complete().value());
  }
}

TEST_F(OverlayTest, DataDirectoryHasControlFileOnlyAfterCompleteCopy) {
  create_overlay(300);
  const fs::path control_path = directory.get_data_path() / "global/pg_control";
  const std::stop_source stop_source;
  stop_source.request_stop();
  EXPECT_FALSE(overlay->copy_remaining_pages(stop_source.get_token()));
  EXPECT_FALSE(fs::exists(control_path));
  EXPECT_EQ(overlay->find_external_entry("global"), "pg_control");

  ASSERT_TRUE(overlay->copy_remaining_pages({}));
  EXPECT_EQ(to_text(read_whole_file(control_path).value()), "control");
  reopen_overlay();
  EXPECT_EQ(open_file(kPath).segment, nullptr);
  EXPECT_EQ(read_first_word(open_file(kPath), 299), 300U);
}

TEST_F(OverlayTest, CreationReplacesOnlyItsOwnInterruptedAttempt) {
  fs::create_directory(directory.get_data_path());
  EXPECT_EQ(directory.start_creation(15).error().code, ErrorCode::kAlreadyExists);
  ASSERT_TRUE(fs::remove(directory.get_data_path()));

  ASSERT_TRUE(directory.start_creation(15).value().write_file("stale", {}));
  EXPECT_FALSE(directory.read_description().value());
  create_overlay(1);
  EXPECT_FALSE(fs::exists(overlay->get_local_path("stale")));
  EXPECT_EQ(directory.read_description().value()->forks.size(), 1U);
}

}  // namespace
}  // namespace pagestore::mount
