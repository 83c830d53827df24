#include "compute/cache/page_cache.h"

#include <gtest/gtest.h>

#include <random>

#include "compute/cache/relation_file.h"
#include "compute/files/local_file.h"
#include "compute/metrics.h"
#include "postgres/page.h"
#include "postgres/page_checksum.h"
#include "postgres/redo/heap_format.h"
#include "postgres/redo/resource_manager.h"
#include "simulation/simulator.h"

namespace pagestore::compute {
namespace {

constexpr size_t kSlotCount = 16;
constexpr size_t kQuotaPageCount = 100;
constexpr Duration kTimeout = 20s;

// Pages of one seed differ in one byte. The byte of checksum is disposable.
Buffer make_page(uint32_t seed, uint8_t variant = 0, uint8_t checksum = 0) {
  Page page{};
  std::generate(page.begin() + 24, page.end(), std::mt19937(seed));
  page[8] = checksum;
  page[14] = 1;
  page[5000] = variant;
  return Buffer::copy_from(page);
}

class FakeStore final : public Store {
 public:
  explicit FakeStore(Scheduler& scheduler) : scheduler_(scheduler) {}

  void log_page(BlockNumber block, Buffer page) {
    versions_[block][lsn_ = lsn_ + 8] = std::move(page);
  }

  [[nodiscard]] Lsn get_read_lsn() const override { return reported_lsn.value_or(lsn_); }
  [[nodiscard]] Lsn get_truncation_bound() const override { return lsn_; }
  // By default, answers as of the lowest LSN that the caller allows.
  Task<Result<std::vector<Buffer>>> read_pages(std::vector<PageKey> keys, Lsn lsn,
                                               Lsn not_modified_since) override {
    read_page_count += keys.size();
    co_await sleep_for(scheduler_,
                       std::exchange(next_read_delay, {}) + scheduler_.get_random() % 2000 * 1us);
    if (is_down) co_return make_error(ErrorCode::kUnavailable, "the store is down");
    if (!keeps_history && lsn < lsn_)
      co_return make_error(ErrorCode::kLsnTooOld, "retention has passed");
    std::vector<Buffer> pages;
    for (const PageKey& key : keys) {
      if (key.block == corrupt_block)
        co_return make_error(ErrorCode::kCorruption, "the page is corrupt");
      const auto& versions = versions_[key.block];
      const auto next = versions.upper_bound(
          not_modified_since != Lsn{} && !answers_at_highest_lsn ? not_modified_since : lsn);
      pages.push_back(next == versions.begin() ? get_zero_page() : std::prev(next)->second);
    }
    co_return pages;
  }

  std::optional<Lsn> reported_lsn;  // Of a replica.
  bool answers_at_highest_lsn = false;
  bool is_down = false;
  bool keeps_history = true;
  BlockNumber corrupt_block = kSizeBlock;
  size_t read_page_count = 0;
  Duration next_read_delay{};

 private:
  Scheduler& scheduler_;
  Lsn lsn_{8};
  std::map<BlockNumber, std::map<Lsn, Buffer>> versions_;
};

class PageCacheTest : public testing::Test {
 protected:
  void create_file(BlockNumber stored_block_count, bool has_checksums = false) {
    for (BlockNumber block = 0; block < stored_block_count; ++block)
      store.log_page(block, make_page(block));
    CacheContext context{runtime, store, transactions, space,
                         [this](const Error& error) { loss = error; }};
    if (has_checksums) {
      context.invalidate_content = [this](const std::vector<fuse::FileRange>& ranges) {
        return make_ready_future(std::vector(ranges.size(), can_invalidate));
      };
    }
    cache.emplace(context, page_blocks, slot_count * kPageSize, kTimeout);
    file = std::make_shared<RelationFile>(*cache, postgres::ForkSegment{}, stored_block_count);
  }

  std::shared_ptr<File> open_disk_file(const std::string& name) {
    CHECK(simulator.run_task(runtime.get_disk().create_directories("/cache")));
    return *simulator.run_task(runtime.get_disk().open("/cache/" + name, {.creates_file = true}));
  }
  bool write_page(BlockNumber block, const Buffer& page) {
    return simulator.run_task(file->write_bytes(block * kPageSize, page)).has_value();
  }
  // Returns an empty buffer after a failure.
  Buffer read_page(BlockNumber block) {
    const auto parts = simulator.run_task(file->read_bytes(block * kPageSize, kPageSize));
    return parts ? parts->at(0) : Buffer();
  }
  void damage_cache_file() {
    simulator.run_for(1s);
    ASSERT_TRUE(simulator.run_task(page_file->write(0, std::vector(kSlotCount, make_page(999)))));
  }

  Simulator simulator;
  Runtime& runtime = simulator.add_node("compute").get_runtime();
  FakeStore store{runtime};
  TransactionTracker transactions;
  std::shared_ptr<File> page_file = open_disk_file("pages");
  BlockFile page_blocks{runtime, page_file};
  BlockFile local_blocks{runtime, open_disk_file("local")};
  LocalSpace space{local_blocks, kQuotaPageCount* kPageSize};
  std::optional<Error> loss;
  size_t slot_count = kSlotCount;
  bool can_invalidate = true;
  std::optional<PageCache> cache;
  std::shared_ptr<MutableContent> file;
};

TEST_F(PageCacheTest, ReplicaKeepsAZeroPageUntilItsPositionHasPassedTheTruncation) {
  create_file(0);
  store.reported_lsn = store.get_read_lsn();
  store.log_page(0, make_page(1));
  const Lsn written_lsn = store.get_truncation_bound();
  ASSERT_TRUE(write_page(0, make_page(1)));
  store.log_page(0, get_zero_page());
  ASSERT_TRUE(simulator.run_task(file->set_size(0)));
  ASSERT_TRUE(write_page(0, get_zero_page()));
  simulator.run_for(10s);
  store.reported_lsn = written_lsn;
  store.answers_at_highest_lsn = true;
  EXPECT_EQ(read_page(0), get_zero_page());
}

TEST_F(PageCacheTest, FetchesEachBlockOfAScanOnceAndNothingForRandomReads) {
  slot_count = 2048;
  create_file(4000);
  const auto read_blocks = [&](BlockNumber block) {
    ASSERT_TRUE(simulator.run_task(file->read_bytes(block * kPageSize, 16 * kPageSize)));
  };
  for (const BlockNumber block : {64, 896, 320, 640}) read_blocks(block);
  EXPECT_EQ(store.read_page_count, 4 * 16);
  for (BlockNumber block = 0; block < 4000; block += 16) {
    read_blocks(block);
    if (block < 1280) continue;
    EXPECT_GE(store.read_page_count, std::min(block + 448, 4000U));
    EXPECT_LE(store.read_page_count, block + 16 + 512);
  }
  EXPECT_EQ(store.read_page_count, 4000);
}

TEST_F(PageCacheTest, ScanThatWaitsForTheStoreReadsTwoStripesAhead) {
  slot_count = 16384;
  create_file(16000);
  size_t max_window_size = 0;
  for (BlockNumber block = 0; block < 16000; block += 16) {
    const auto parts = simulator.run_task(file->read_bytes(block * kPageSize, 16 * kPageSize));
    ASSERT_TRUE(parts);
    ASSERT_EQ(parts->back(), make_page(block + 15));
    max_window_size = std::max(max_window_size, store.read_page_count - block);
  }
  EXPECT_EQ(max_window_size, 4096);
  EXPECT_EQ(store.read_page_count, 16000);
}

TEST_F(PageCacheTest, SlowScanKeepsASmallWindowAndNeverReadsTheCacheFile) {
  slot_count = 16384;
  create_file(4000);
  const double damaged_count = get_metrics().damaged_blocks.Value();
  for (BlockNumber block = 0; block < 4000; block += 16) {
    ASSERT_TRUE(simulator.run_task(page_file->resize(0)));
    ASSERT_TRUE(simulator.run_task(file->read_bytes(block * kPageSize, 16 * kPageSize)));
    EXPECT_LE(store.read_page_count, block + 16 + 1024);
    simulator.run_for(5ms);
  }
  EXPECT_EQ(store.read_page_count, 4000);
  EXPECT_EQ(get_metrics().damaged_blocks.Value(), damaged_count);
}

TEST_F(PageCacheTest, CopyReadsAheadAtOnceButNotForSinglePages) {
  slot_count = 2048;
  create_file(2000, /*has_checksums=*/true);
  auto& relation = dynamic_cast<RelationFile&>(*file);
  ASSERT_TRUE(simulator.run_task(relation.read_for_copy(1000 * kPageSize, kPageSize)));
  EXPECT_EQ(store.read_page_count, 1);
  ASSERT_TRUE(simulator.run_task(relation.read_for_copy(0, 4 * kPageSize)));
  EXPECT_EQ(store.read_page_count, 1 + 512);
}

TEST_F(PageCacheTest, DamagedSlotInARunIsFetchedAgainAlone) {
  slot_count = 64;
  create_file(8);
  ASSERT_TRUE(simulator.run_task(file->read_bytes(0, 8 * kPageSize)));
  simulator.run_for(1s);
  ASSERT_TRUE(simulator.run_task(page_file->write(5 * kPageSize, {make_page(999)})));
  const auto parts = simulator.run_task(file->read_bytes(0, 8 * kPageSize));
  ASSERT_TRUE(parts);
  for (BlockNumber block = 0; block < 8; ++block) EXPECT_EQ(parts->at(block), make_page(block));
  EXPECT_EQ(store.read_page_count, 9);
}

TEST_F(PageCacheTest, PageWhoseEvictionWaitsForTheStoreIsSuspect) {
  create_file(0);
  store.next_read_delay = 10s;
  for (BlockNumber block = 0; store.read_page_count == 0; ++block) {
    store.log_page(block, make_page(block));
    ASSERT_TRUE(write_page(block, make_page(block)));
    simulator.run_for(1ms);
  }
  const auto& relation = dynamic_cast<const RelationFile&>(*file);
  EXPECT_EQ(relation.list_suspect_pages().size(), store.read_page_count);
  simulator.run_for(11s);
  EXPECT_TRUE(relation.list_suspect_pages().empty());
}

TEST_F(PageCacheTest, ReadsReturnTheLastWriteWhateverTheStoreHas) {
  std::vector<Buffer> expected_pages;
  while (expected_pages.size() < 80) expected_pages.push_back(make_page(expected_pages.size()));
  create_file(expected_pages.size());
  std::mt19937 random(1);
  for (int step = 0; step < 20'000; ++step) {
    const BlockNumber block = random() % 120;
    const uint32_t choice = random() % 1000;
    if (choice < 500) {
      if (block < expected_pages.size())
        ASSERT_EQ(read_page(block), expected_pages[block]) << "step=" << step;
    } else if (choice < 995) {
      const Buffer page =
          choice % 20 == 0 ? get_zero_page() : make_page(block + random() % 8 / 7, random());
      if (random() % 2 == 0) store.log_page(block, page);
      expected_pages.resize(std::max<size_t>(expected_pages.size(), block + 1), get_zero_page());
      expected_pages[block] = page;
      const size_t part_size = choice % 7 == 0 ? kPageSize / 2 : kPageSize;
      for (size_t offset = 0; offset < kPageSize; offset += part_size) {
        ASSERT_TRUE(simulator.run_task(
            file->write_bytes(block * kPageSize + offset, page.get_slice(offset, part_size))));
      }
    } else if (choice < 998) {
      simulator.run_for(3s);
    } else {
      expected_pages.resize(block, get_zero_page());
      ASSERT_TRUE(simulator.run_task(file->set_size(block * kPageSize)));
    }
  }
  EXPECT_FALSE(loss);
  EXPECT_LE(*simulator.run_task(page_file->get_size()), kSlotCount * kPageSize);
}

// Models shared buffers, the kernel's cache of halves, and a WAL that lacks command IDs.
class HeapPageCacheTest : public PageCacheTest, public testing::WithParamInterface<int> {
 protected:
  using TupleHeader = postgres::heap::TupleHeader;
  static constexpr size_t kHalfSize = kPageSize / 2;
  static constexpr postgres::ItemNumber kMiddleItemNumber = 73;

  struct KernelHalf {
    Buffer bytes;  // Empty if it is not cached.
    bool is_dirty = false;
  };
  struct ModelPage {
    Page content{};
    bool is_dirty = false;  // In shared buffers.
    std::array<KernelHalf, 2> halves;
  };

  // Keeps those of the tuples that kept_transaction_id has inserted or deleted.
  static Page clear_command_ids(Page page, std::optional<uint32_t> kept_transaction_id = {}) {
    postgres::PageView view(page);
    for (postgres::ItemNumber number = 1; number <= view.get_item_count(); ++number) {
      const size_t offset = view.get_line_pointer(number).offset;
      auto header = view.read<TupleHeader>(offset);
      if (header.xmin == kept_transaction_id || header.xmax == kept_transaction_id) continue;
      header.command_id = 0;
      view.write<TupleHeader>(offset, header);
    }
    return page;
  }

  // By block, the tuple kMiddleItemNumber starts 0, 8 or 16 bytes before the second half.
  void insert_tuple(BlockNumber block) {
    postgres::PageView view(pages[block].content);
    const postgres::ItemNumber number = view.get_item_count() + 1;
    const size_t size = number == 1 ? 64 + block % 3 * 8 : 56;
    pagestore::store(view.allocate_item(number, size).data(),
                     TupleHeader{.xmin = transaction_id, .command_id = ++command_id});
  }

  // A multixact has the ID of its deleting member.
  void delete_tuple(BlockNumber block) {
    postgres::PageView view(pages[block].content);
    const size_t index = random() % 2 == 0 ? kMiddleItemNumber - 1 : random();
    const size_t offset = view.get_line_pointer(index % view.get_item_count() + 1).offset;
    auto header = view.read<TupleHeader>(offset);
    header.xmax = transaction_id;
    header.command_id = ++command_id;
    header.infomask = random() % 3 == 0 ? postgres::heap::kXmaxIsMulti : 0;
    view.write<TupleHeader>(offset, header);
  }

  void log_change(BlockNumber block) {
    ModelPage& page = pages[block];
    transactions.add_record({.start_lsn = store.get_read_lsn(),
                             .transaction_id = transaction_id,
                             .resource_manager = postgres::kHeapId});
    postgres::PageView(page.content).set_lsn(store.get_read_lsn() + 8);
    store.log_page(block, Buffer::copy_from(clear_command_ids(page.content)));
    page.is_dirty = true;
  }

  std::mt19937 random = std::mt19937(GetParam());
  std::vector<ModelPage> pages{3 * kSlotCount};
  uint32_t transaction_id = 3;
  uint32_t command_id = 0;
};

TEST_P(HeapPageCacheTest, CommandIdsSurviveWritebackAndEvictionOfHalvesInAnyOrder) {
  create_file(0);
  ASSERT_TRUE(simulator.run_task(file->set_size(pages.size() * kPageSize)));
  for (BlockNumber block = 0; block < pages.size(); ++block) {
    postgres::PageView(pages[block].content).initialize(0);
    for (size_t tuple_count = 0; tuple_count < 40 + block; ++tuple_count) insert_tuple(block);
    log_change(block);
  }
  for (int step = 0; step < 40'000; ++step) {
    const BlockNumber block = random() % pages.size();
    ModelPage& page = pages[block];
    const size_t half_index = random() % 2;
    KernelHalf& half = page.halves[half_index];
    const uint32_t choice = random() % 1000;
    if (choice < 1) {
      transactions = {};
      ++transaction_id;
    } else if (choice < 10) {
      insert_tuple(block);
      log_change(block);
    } else if (choice < 100) {
      delete_tuple(block);
      log_change(block);
    } else if (choice < 400) {
      if (!std::exchange(page.is_dirty, false)) continue;
      const Buffer bytes = Buffer::copy_from(page.content);
      for (const size_t index : {0, 1})
        page.halves[index] = {bytes.get_slice(index * kHalfSize, kHalfSize), true};
    } else if (choice < 700) {
      if (!std::exchange(half.is_dirty, false)) continue;
      ASSERT_TRUE(simulator.run_task(
          file->write_bytes(block * kPageSize + half_index * kHalfSize, half.bytes)));
    } else if (choice < 850) {
      if (!half.is_dirty) half.bytes = {};
    } else if (choice < 860) {
      simulator.run_for(300ms);
    } else if (!page.is_dirty) {
      Bytes content;
      for (KernelHalf& read_half : page.halves) {
        const uint64_t offset = block * kPageSize + content.size();
        if (read_half.bytes.empty())
          read_half.bytes = simulator.run_task(file->read_bytes(offset, kHalfSize))->at(0);
        content.append(read_half.bytes);
      }
      ASSERT_TRUE(clear_command_ids(load<Page>(content.data()), transaction_id) ==
                  clear_command_ids(page.content, transaction_id))
          << "step=" << step << " block=" << block;
    }
  }
  EXPECT_FALSE(loss);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HeapPageCacheTest, testing::Range(1, 9));

TEST_F(PageCacheTest, ComparisonOfAZeroPageDoesNotApplyToALaterZeroPage) {
  create_file(50);
  store.next_read_delay = 5s;
  ASSERT_TRUE(write_page(50, get_zero_page()));
  simulator.run_for(2s);
  for (BlockNumber block = 50; block > 0; --block) {
    store.log_page(block, make_page(block));
    ASSERT_TRUE(write_page(block, make_page(block)));
  }
  simulator.run_for(1s);
  ASSERT_TRUE(simulator.run_task(file->set_size(50 * kPageSize)));
  store.log_page(50, get_zero_page());
  store.next_read_delay = 10s;
  ASSERT_TRUE(write_page(50, get_zero_page()));
  simulator.run_for(5s);
  EXPECT_EQ(read_page(50), get_zero_page());
}

TEST_F(PageCacheTest, ResidualsHoldTheirBaseUntilTheStoreHasThePages) {
  create_file(50);
  const Lsn base_lsn = store.get_read_lsn();
  for (BlockNumber block = 0; block < 50; ++block)
    ASSERT_TRUE(write_page(block, make_page(block, 1)));
  EXPECT_EQ(space.get_oldest_base_lsn(), base_lsn);
  EXPECT_LT(space.get_used_bytes(), 2 * kPageSize);
  for (BlockNumber block = 0; block < 50; ++block) store.log_page(block, make_page(block, 1));
  simulator.run_for(5s);
  EXPECT_EQ(space.get_used_bytes(), 0);
  EXPECT_EQ(space.get_oldest_base_lsn(), kMaxLsn);
}

TEST_F(PageCacheTest, PageWithAChecksumIsExactUntilTheKernelHasDroppedIt) {
  create_file(50, /*has_checksums=*/true);
  can_invalidate = false;
  for (BlockNumber block = 0; block < 50; ++block)
    ASSERT_TRUE(write_page(block, make_page(block, 0, 1)));
  simulator.run_for(10s);
  EXPECT_EQ(read_page(0), make_page(0, 0, 1));
  can_invalidate = true;
  simulator.run_for(5min);
  EXPECT_EQ(read_page(0), make_page(0));
}

TEST_F(PageCacheTest, CopyGetsAValidChecksumForAHalfWrittenPageAndNoHalfOfANewOne) {
  create_file(2, /*has_checksums=*/true);
  for (const uint64_t offset : {kPageSize / 2, 2 * kPageSize}) {
    ASSERT_TRUE(
        simulator.run_task(file->write_bytes(offset, make_page(7).get_slice(0, kPageSize / 2))));
  }
  const auto pages =
      simulator.run_task(dynamic_cast<RelationFile&>(*file).read_for_copy(0, 4 * kPageSize));
  ASSERT_EQ(pages->size(), 2);
  EXPECT_EQ(load<uint16_t>(pages->at(0).data() + postgres::kPageChecksumOffset),
            postgres::compute_page_checksum(pages->at(0).data(), 0));
  EXPECT_EQ(pages->at(1), make_page(1));
}

TEST_F(PageCacheTest, PageThatHasChangedAgainIsComparedAtItsOwnLsn) {
  create_file(0);
  const auto log_version = [&](BlockNumber block, uint32_t seed) {
    auto page = load<Page>(make_page(seed).data());
    postgres::PageView(page).set_lsn(store.get_read_lsn() + 8);
    store.log_page(block, Buffer::copy_from(page));
    return page;
  };
  Buffer first_page;
  for (BlockNumber block = 0; block < 50; ++block) {
    Page page = log_version(block, 1);
    log_version(block, 2);
    if (block == 0) {
      page[5000] = 1;
      first_page = Buffer::copy_from(page);
    }
    ASSERT_TRUE(write_page(block, Buffer::copy_from(page)));
  }
  EXPECT_LT(space.get_used_bytes(), kPageSize);
  EXPECT_EQ(read_page(0), first_page);
}

TEST_F(PageCacheTest, EvictedPageIsReadableAfterRetentionHasPassedIt) {
  create_file(0);
  for (BlockNumber block = 0; block < 50; ++block) store.log_page(block, make_page(block));
  for (BlockNumber block = 0; block < 50; ++block) ASSERT_TRUE(write_page(block, make_page(block)));
  simulator.run_for(1s);
  store.keeps_history = false;
  store.log_page(99, make_page(1));
  runtime.post([this] { store.log_page(99, make_page(2)); });  // During the first attempt.
  store.read_page_count = 0;
  EXPECT_EQ(read_page(0), make_page(0));
  EXPECT_EQ(store.read_page_count, 2);
}

TEST_F(PageCacheTest, DamagedFetchedPageIsFetchedAgain) {
  create_file(1);
  EXPECT_EQ(read_page(0), make_page(0));
  EXPECT_EQ(read_page(0), make_page(0));
  damage_cache_file();
  EXPECT_EQ(read_page(0), make_page(0));
  EXPECT_EQ(store.read_page_count, 2);
  EXPECT_FALSE(loss);
}

TEST_F(PageCacheTest, DamagedWrittenPageIsALoss) {
  create_file(1);
  ASSERT_TRUE(write_page(0, make_page(0, 1)));
  damage_cache_file();
  EXPECT_TRUE(read_page(0).empty());
  EXPECT_EQ(loss.value().code, ErrorCode::kCorruption);
}

TEST_F(PageCacheTest, WritesWaitForTheStoreAndThenFail) {
  create_file(0);
  store.is_down = true;
  for (BlockNumber block = 0; block < kSlotCount; ++block)
    ASSERT_TRUE(write_page(block, make_page(block)));
  const TimePoint start_time = simulator.get_time();
  EXPECT_FALSE(write_page(kSlotCount, make_page(0)));
  EXPECT_GE(simulator.get_time() - start_time, kTimeout);
  EXPECT_EQ(loss.value().code, ErrorCode::kTimeout);
}

TEST_F(PageCacheTest, WritesContinueAfterAShortOutage) {
  create_file(0);
  store.is_down = true;
  runtime.start_timer(kTimeout / 2, [this] { store.is_down = false; });
  for (BlockNumber block = 0; block < 50; ++block) ASSERT_TRUE(write_page(block, make_page(block)));
  for (BlockNumber block = 0; block < 50; ++block) EXPECT_EQ(read_page(block), make_page(block));
}

TEST_F(PageCacheTest, CorruptStoredPageAffectsNeitherItsNeighborsNorEviction) {
  create_file(200);
  store.corrupt_block = 150;
  for (BlockNumber block = 0; block < 200; ++block)
    EXPECT_EQ(read_page(block), block == 150 ? Buffer() : make_page(block));
  for (BlockNumber block = 150; block < 200; ++block)
    ASSERT_TRUE(write_page(block, make_page(block, 1)));
  EXPECT_EQ(read_page(150), make_page(150, 1));
}

TEST_F(PageCacheTest, UnloggedBuildExceedsTheQuotaUntilItIsLogged) {
  create_file(0);
  for (BlockNumber block = 0; block < 2 * kQuotaPageCount; ++block)
    ASSERT_TRUE(write_page(block, make_page(block)));
  EXPECT_TRUE(file->exceeds_quota());
  simulator.run_for(5min);
  for (BlockNumber block = 0; block < 2 * kQuotaPageCount; ++block)
    store.log_page(block, make_page(block));
  simulator.run_for(3s);
  EXPECT_FALSE(file->exceeds_quota());
}

TEST_F(PageCacheTest, FullQuotaRefusesOnlyExtensionsOfATemporaryFile) {
  create_file(0);
  file = std::make_shared<TemporaryFile>(runtime, space, cache->get_context().on_loss);
  const Buffer page = make_page(1);
  BlockNumber block_count = 0;
  while (file->check_write(block_count * kPageSize, page))
    ASSERT_TRUE(write_page(block_count++, page));
  EXPECT_EQ(block_count, kQuotaPageCount);
  EXPECT_TRUE(file->check_write(0, page));
  file = nullptr;
  simulator.run_for(1s);
  EXPECT_EQ(space.get_used_bytes(), 0);
}

TEST_F(PageCacheTest, OnlyTheCachedTemporaryFileThatGrowsBeyondTheQuotaExceedsIt) {
  create_file(0);
  const auto other_file =
      std::make_shared<TemporaryFile>(runtime, space, cache->get_context().on_loss);
  ASSERT_TRUE(simulator.run_task(other_file->write_bytes(0, make_page(1))));
  file = std::make_shared<TemporaryFile>(runtime, space, cache->get_context().on_loss);
  for (BlockNumber block = 0; block < kQuotaPageCount; ++block) {
    EXPECT_FALSE(file->exceeds_quota());
    ASSERT_TRUE(write_page(block, make_page(1)));
  }
  EXPECT_TRUE(file->exceeds_quota());
  EXPECT_FALSE(other_file->exceeds_quota());
}

Task<Result<Bytes>> load_two_pages() {
  Bytes content(make_page(0));
  content.append(make_page(1));
  co_return content;
}

TEST_F(PageCacheTest, DeferredFileKeepsEarlierWritesAndFailsBeyondItsContent) {
  create_file(0);
  const auto local_file =
      std::make_shared<LocalFile>(runtime, local_blocks, cache->get_context().on_loss);
  local_file->set_loader(3 * kPageSize, load_two_pages);
  file = local_file;
  ASSERT_TRUE(write_page(1, make_page(9)));
  EXPECT_EQ(read_page(0), make_page(0));
  EXPECT_EQ(read_page(1), make_page(9));
  EXPECT_TRUE(read_page(2).empty());
}

TEST_F(PageCacheTest, DeferredFileThatRetentionHasPassedIsALoss) {
  create_file(0);
  LocalFile local_file(runtime, local_blocks, cache->get_context().on_loss);
  local_file.set_loader(kPageSize, []() -> Task<Result<Bytes>> {
    co_return make_error(ErrorCode::kLsnTooOld, "retention has passed");
  });
  EXPECT_FALSE(simulator.run_task(local_file.load_blocks()));
  EXPECT_TRUE(loss);
}

}  // namespace
}  // namespace pagestore::compute
