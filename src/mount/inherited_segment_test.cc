#include "mount/inherited_segment.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace pagestore::mount {
namespace {

// The tests fill whole sectors with one value, and describe a file by these values.
constexpr size_t kSectorSize = kPageSize / 2;
using Sectors = std::vector<uint8_t>;

// A file whose unsynced sectors and size are each kept or lost by a power loss.
class VolatileFile : public LocalFile {
 public:
  VolatileFile(size_t size, size_t sector_size)
      : sector_size_(sector_size), content_(size), durable_content_(size) {}

  SystemResult<size_t> read_at(uint64_t offset, MutableByteSpan bytes) override {
    const size_t size = std::min(bytes.size(), content_.size() - offset);
    std::copy_n(content_.begin() + offset, size, bytes.begin());
    return size;
  }
  std::error_code write_at(uint64_t offset, ByteSpan bytes) override {
    if (bytes.empty()) return {};
    if (std::exchange(fails_next_write, false))
      return make_error_code(std::errc::no_space_on_device);
    content_.resize(std::max(content_.size(), offset + bytes.size()));
    std::ranges::copy(bytes, content_.begin() + offset);
    return finish_operation();
  }
  SystemResult<uint64_t> get_size() override { return content_.size(); }
  std::error_code set_size(uint64_t size) override {
    content_.resize(size);
    return finish_operation();
  }
  std::error_code sync_data() override {
    if (std::exchange(fails_next_sync, false)) return make_error_code(std::errc::io_error);
    durable_content_ = content_;
    return finish_operation();
  }

  [[nodiscard]] VolatileFile copy_after_power_loss(std::mt19937& random) const {
    const auto choose_version = [&]() -> const auto& {
      return random() % 2 == 0 ? content_ : durable_content_;
    };
    VolatileFile copy(choose_version().size(), sector_size_);
    for (size_t offset = 0; offset < copy.content_.size(); offset += sector_size_) {
      if (const auto& version = choose_version(); offset < version.size()) {
        std::copy_n(&version[offset], sector_size_, &copy.content_[offset]);
      }
    }
    copy.durable_content_ = copy.content_;
    return copy;
  }

  std::function<void()> after_operation;
  bool fails_next_sync = false;
  bool fails_next_write = false;

 private:
  std::error_code finish_operation() const {
    if (after_operation) after_operation();
    return {};
  }

  size_t sector_size_;
  std::vector<uint8_t> content_;
  std::vector<uint8_t> durable_content_;
};

uint8_t get_stored_value(BlockNumber block) { return 200 + block % 50; }

struct TestSegment {
  explicit TestSegment(BlockNumber block_count)
      : TestSegment(block_count, {block_count * kPageSize, kSectorSize},
                    {(block_count + 7) / 8, 1}) {}
  TestSegment(BlockNumber block_count, VolatileFile data_file, VolatileFile bitmap)
      : origin{.block_count = block_count},
        file(std::move(data_file)),
        stored_bitmap(std::make_shared<VolatileFile>(std::move(bitmap))) {}

  std::unique_ptr<TestSegment> copy_after_power_loss(std::mt19937& random) const {
    return std::make_unique<TestSegment>(origin.block_count, file.copy_after_power_loss(random),
                                         stored_bitmap->copy_after_power_loss(random));
  }

  Result<Bytes> read_stored_pages(const PageKey& first_key, BlockNumber block_count) {
    fetched_block_count += block_count;
    if (during_fetch) RETURN_IF_ERROR(std::exchange(during_fetch, nullptr)());
    Bytes pages;
    for (BlockNumber index = 0; index < block_count; ++index) {
      std::memset(pages.extend(kPageSize), get_stored_value(first_key.block + index), kPageSize);
    }
    return pages;
  }

  void write_sectors(size_t first_index, size_t sector_count, uint8_t value) {
    const std::vector<uint8_t> bytes(sector_count * kSectorSize, value);
    EXPECT_FALSE(segment->write_at(file, first_index * kSectorSize, bytes));
  }

  Sectors read_sectors() {
    EXPECT_FALSE(segment->fetch_blocks(file, {0, origin.block_count}));
    Sectors sectors(*file.get_size() / kSectorSize);
    for (size_t index = 0; index < sectors.size(); ++index) {
      EXPECT_EQ(*file.read_at(index * kSectorSize, {&sectors[index], 1}), 1U);
    }
    return sectors;
  }

  SegmentOrigin origin;
  VolatileFile file;
  std::shared_ptr<VolatileFile> stored_bitmap;
  BitmapFile bitmap_file{stored_bitmap};
  size_t fetched_block_count = 0;
  std::function<Status()> during_fetch;
  PageSource source = std::bind_front(&TestSegment::read_stored_pages, this);
  std::shared_ptr<InheritedSegment> segment =
      *InheritedSegment::load(origin, source, bitmap_file, file);
};

// The content of an ordinary file, and every state that it has had since its last sync.
struct FileModel {
  void check_recovered_content(const Sectors& recovered) const {
    std::set<size_t> sizes;
    for (const Sectors& version : versions) sizes.insert(version.size());
    ASSERT_TRUE(sizes.contains(recovered.size())) << "sector_count=" << recovered.size();
    for (size_t index = 0; index < recovered.size(); ++index) {
      const auto has_value = [&](const Sectors& version) {
        return recovered[index] == (index < version.size() ? version[index] : 0);
      };
      ASSERT_TRUE(std::ranges::any_of(versions, has_value))
          << "index=" << index << " value=" << int{recovered[index]};
    }
  }
  Sectors& add_version() { return versions.emplace_back(Sectors(versions.back())); }

  std::vector<Sectors> versions;
};

void run_random_operation(TestSegment& test, FileModel& model, std::mt19937& random) {
  const size_t index = random() % (2 * test.origin.block_count + 4);
  const size_t count = 1 + random() % 4;
  if (const unsigned choice = random() % 16; choice < 7) {
    const uint8_t value = 1 + random() % 199;
    Sectors& sectors = model.add_version();
    sectors.resize(std::max(sectors.size(), index + count));
    std::fill_n(&sectors[index], count, value);
    test.write_sectors(index, count, value);
  } else if (choice < 11) {
    EXPECT_FALSE(test.segment->fetch_blocks(test.file, {index / 2, index / 2 + count}));
  } else if (choice < 13) {
    model.add_version().resize(index);
    EXPECT_FALSE(test.segment->set_size(test.file, index * kSectorSize));
  } else {
    EXPECT_FALSE(test.segment->sync_data(test.file));
    model.versions = {model.versions.back()};
  }
}

TEST(InheritedSegmentTest, PowerLossAfterAnyOperationLeavesStateOfOrdinaryFile) {
  constexpr BlockNumber kBlockCount = 19;
  for (unsigned seed = 0; seed < 500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937 random(seed);
    TestSegment test(kBlockCount);
    FileModel model{{TestSegment(kBlockCount).read_sectors()}};
    const auto check_power_loss = [&] {
      const auto recovered = test.copy_after_power_loss(random);
      model.check_recovered_content(recovered->read_sectors());
      model.check_recovered_content(recovered->copy_after_power_loss(random)->read_sectors());
    };
    test.file.after_operation = test.stored_bitmap->after_operation = check_power_loss;
    for (int step = 0; step < 16 && !HasFailure(); ++step) {
      run_random_operation(test, model, random);
      check_power_loss();
    }
    EXPECT_EQ(test.read_sectors(), model.versions.back());
  }
}

TEST(InheritedSegmentTest, WriteDuringSyncIsNotRecordedAsDurable) {
  std::mt19937 random(0);
  TestSegment test(2);
  test.write_sectors(0, 2, 1);
  bool has_written = false;
  test.file.after_operation = [&] {
    if (!std::exchange(has_written, true)) test.write_sectors(2, 2, 2);
  };
  ASSERT_FALSE(test.segment->sync_data(test.file));
  const FileModel model{{{1, 1, 201, 201}, {1, 1, 2, 2}}};
  for (int attempt = 0; attempt < 20; ++attempt) {
    model.check_recovered_content(test.copy_after_power_loss(random)->read_sectors());
  }
  ASSERT_FALSE(test.segment->sync_data(test.file));
  EXPECT_EQ(test.copy_after_power_loss(random)->read_sectors(), model.versions.back());
}

TEST(InheritedSegmentTest, FetchKeepsConcurrentWriteAndTruncation) {
  TestSegment test(4);
  test.during_fetch = [&]() -> Status {
    test.write_sectors(2, 2, 7);
    EXPECT_FALSE(test.segment->set_size(test.file, 3 * kPageSize));
    return {};
  };
  EXPECT_EQ(test.read_sectors(), (Sectors{200, 200, 7, 7, 202, 202}));
}

TEST(InheritedSegmentTest, FetchesOnlyMissingBlocks) {
  TestSegment test(300);
  test.write_sectors(2, 4, 7);
  EXPECT_EQ(test.fetched_block_count, 0U);
  EXPECT_EQ(test.read_sectors(), test.read_sectors());
  EXPECT_EQ(test.fetched_block_count, 298U);
}

TEST(InheritedSegmentTest, FailedFetchIsIoErrorAndLeavesBlockMissing) {
  TestSegment test(1);
  test.during_fetch = []() -> Status { return make_error(ErrorCode::kCorruption, "injected"); };
  EXPECT_EQ(test.segment->fetch_blocks(test.file, {0, 1}), std::errc::io_error);
  EXPECT_EQ(test.read_sectors(), (Sectors{200, 200}));
}

TEST(InheritedSegmentTest, SyncFailureIsPermanent) {
  std::mt19937 random(0);
  TestSegment test(1);
  test.write_sectors(0, 2, 7);
  test.file.fails_next_sync = true;
  EXPECT_EQ(test.segment->sync_data(test.file), std::errc::io_error);
  EXPECT_EQ(test.segment->sync_data(test.file), std::errc::io_error);
  EXPECT_EQ(test.segment->fetch_blocks(test.file, {0, 1}), std::errc::io_error);
  EXPECT_EQ(test.copy_after_power_loss(random)->read_sectors(), (Sectors{200, 200}));
}

TEST(InheritedSegmentTest, NextMountStoresBitsWhoseSyncHasFailed) {
  std::mt19937 random(0);
  TestSegment first_mount(1);
  first_mount.write_sectors(0, 2, 7);
  first_mount.stored_bitmap->fails_next_sync = true;
  EXPECT_EQ(first_mount.segment->sync_data(first_mount.file), std::errc::io_error);

  TestSegment second_mount(1, first_mount.file, *first_mount.stored_bitmap);
  second_mount.write_sectors(0, 2, 8);
  EXPECT_FALSE(second_mount.segment->sync_data(second_mount.file));
  for (int index = 0; index < 16; ++index) {
    ASSERT_EQ(second_mount.copy_after_power_loss(random)->read_sectors(), (Sectors{8, 8}));
  }
}

TEST(InheritedSegmentTest, FailedWriteOfBitmapIsNotPermanent) {
  std::mt19937 random(0);
  TestSegment test(1);
  test.write_sectors(0, 2, 7);
  test.stored_bitmap->fails_next_write = true;
  EXPECT_EQ(test.segment->sync_data(test.file), std::errc::no_space_on_device);
  EXPECT_EQ(test.read_sectors(), (Sectors{7, 7}));
  EXPECT_FALSE(test.segment->sync_data(test.file));
  EXPECT_EQ(test.copy_after_power_loss(random)->read_sectors(), (Sectors{7, 7}));
}

// Fetches block 0, and then zeroes it as an eviction after a failed writeback does.
void lose_fetched_block(TestSegment& test) {
  ASSERT_FALSE(test.segment->fetch_blocks(test.file, {0, 1}));
  ASSERT_FALSE(test.file.write_at(0, Page{}));
}

TEST(InheritedSegmentTest, ReadFetchesLostBlockAgain) {
  TestSegment test(2);
  lose_fetched_block(test);
  Sectors bytes(2);
  EXPECT_EQ(test.segment->read_at(test.file, kPageSize - 1, bytes), 2U);
  EXPECT_EQ(bytes, (Sectors{200, 201}));
}

TEST(InheritedSegmentTest, PartialWriteFetchesLostBlockAgain) {
  TestSegment test(1);
  lose_fetched_block(test);
  test.write_sectors(0, 1, 7);
  EXPECT_EQ(test.read_sectors(), (Sectors{7, 200}));
}

TEST(InheritedSegmentTest, SyncDoesNotStoreBitOfLostBlock) {
  std::mt19937 random(0);
  TestSegment test(1);
  lose_fetched_block(test);
  EXPECT_EQ(test.segment->store_bits(test.file, {0, 1}), std::errc::io_error);
  EXPECT_EQ(test.copy_after_power_loss(random)->read_sectors(), (Sectors{200, 200}));
}

TEST(InheritedSegmentTest, PlansEachChunkOnceAndOnlyForSequentialReads) {
  TestSegment test(1000);
  EXPECT_TRUE(test.segment->plan_read_ahead({500, 501}).empty());
  uint64_t planned_end = 0;
  for (uint64_t block = 0; block < 400; block += 16) {
    for (const BlockRange chunk : test.segment->plan_read_ahead({block, block + 16})) {
      EXPECT_EQ(chunk.first, std::exchange(planned_end, chunk.end));
    }
    ASSERT_FALSE(test.segment->fetch_blocks(test.file, {block, block + 16}));
  }
  EXPECT_EQ(planned_end, 1024U);
}

}  // namespace
}  // namespace pagestore::mount
