#include "compute/cache/page_comparison.h"

#include <gtest/gtest.h>

#include "postgres/redo/heap_format.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/transaction_record.h"

namespace pagestore::compute {
namespace {

using namespace postgres;
using enum ResidualCause;

class PageComparisonTest : public testing::Test {
 protected:
  static Page make_heap_page(const heap::TupleHeader& header) {
    Page page;
    PageView view(page);
    view.initialize(0);
    view.set_lsn(Lsn{500});
    store(view.allocate_item(1, 32).data(), header);
    return page;
  }

  static Page make_btree_leaf(uint16_t flags, uint16_t cycle_id, ItemState state) {
    Page page;
    PageView view(page);
    view.initialize(16);
    view.append_item(to_bytes("an index tuple.."));
    view.set_line_pointer(1, {view.get_upper(), state, 16});
    view.write<uint16_t>(kPageSize - 4, flags | 1);
    view.write<uint16_t>(kPageSize - 2, cycle_id);
    return page;
  }

  void start_transaction(uint32_t id, uint64_t lsn) {
    transactions.add_record(
        {.start_lsn = Lsn{lsn}, .transaction_id = id, .resource_manager = kHeapId});
  }
  void commit_transaction(uint32_t id, uint32_t subtransaction_id = 0) {
    const std::array<uint32_t, 5> data{0, 0, /*sections=*/2, /*count=*/1, subtransaction_id};
    transactions.add_record(
        {.start_lsn = Lsn{900},
         .transaction_id = id,
         .resource_manager = kTransactionId,
         .info = kTransactionCommit | kTransactionHasSections,
         .main_data = {reinterpret_cast<const uint8_t*>(data.data()), sizeof(data)}});
  }

  std::optional<ResidualCause> compare_pages(const Page& written_page, const Page& stored_page,
                                             Fork fork = Fork::kMain) {
    return find_difference(fork, written_page, stored_page, Lsn{1000}, transactions);
  }
  std::optional<ResidualCause> compare_tuples(const heap::TupleHeader& written,
                                              const heap::TupleHeader& stored) {
    return compare_pages(make_heap_page(written), make_heap_page(stored));
  }

  TransactionTracker transactions;
};

TEST_F(PageComparisonTest, HintBitsAreDisposableButFreezingIsNot) {
  EXPECT_EQ(compare_tuples({.xmin = 9, .infomask = 0x0900}, {.xmin = 9}), std::nullopt);
  EXPECT_EQ(compare_tuples({.xmin = 9, .infomask = heap::kXminFrozen}, {.xmin = 9}), kUnexplained);
}

TEST_F(PageComparisonTest, CommandIdIsKeptUntilItsTransactionEndsAcrossAWraparound) {
  start_transaction(UINT32_MAX, 100);
  start_transaction(3, 200);
  start_transaction(4, 300);
  const auto compare_command_ids = [&](uint32_t xmin, uint32_t xmax) {
    return compare_tuples({.xmin = xmin, .xmax = xmax, .command_id = 5},
                          {.xmin = xmin, .xmax = xmax});
  };
  EXPECT_EQ(compare_command_ids(4, 0), kCommandId);
  commit_transaction(3, 4);
  EXPECT_EQ(compare_command_ids(3, 4), std::nullopt);
  EXPECT_EQ(compare_command_ids(3, UINT32_MAX), kCommandId);
  commit_transaction(UINT32_MAX);
  EXPECT_EQ(compare_command_ids(3, UINT32_MAX), std::nullopt);
}

TEST_F(PageComparisonTest, CommandIdOfAMultiXactIsKeptWhileAnEarlierTransactionRuns) {
  const heap::TupleHeader stored{.xmin = 5, .xmax = 77, .infomask = heap::kXmaxIsMulti};
  heap::TupleHeader written = stored;
  written.command_id = 1;
  start_transaction(10, 499);
  start_transaction(11, 500);
  EXPECT_EQ(compare_tuples(written, stored), kCommandId);
  commit_transaction(10);
  EXPECT_EQ(compare_tuples(written, stored), std::nullopt);
}

TEST_F(PageComparisonTest, UnloggedHeapStateIsKept) {
  EXPECT_EQ(
      compare_tuples({.next_version = heap::make_tuple_id(1, heap::kSpeculativeItemNumber)}, {}),
      kSpeculativeInsertion);
  Page page = make_heap_page({});
  PageView(page).add_flags(kPageAllVisible);
  EXPECT_EQ(compare_pages(page, make_heap_page({})), kAllVisibleFlag);
  EXPECT_EQ(compare_pages(page, Page{}), kNotLogged);
}

TEST_F(PageComparisonTest, EqualPageIsKeptUntilItsWalIsAcknowledged) {
  Page page = make_heap_page({});
  PageView(page).set_lsn(Lsn{1000});
  EXPECT_EQ(compare_pages(page, page), std::nullopt);
  PageView(page).set_lsn(Lsn{1008});
  EXPECT_EQ(compare_pages(page, page), kUnflushedWal);
}

TEST_F(PageComparisonTest, BtreeHintsAreDisposableButACycleIdIsNot) {
  const Page stored_page = make_btree_leaf(0, 0, ItemState::kNormal);
  EXPECT_EQ(compare_pages(make_btree_leaf(0x60, 0, ItemState::kDead), stored_page), std::nullopt);
  EXPECT_EQ(compare_pages(make_btree_leaf(0x20, 7, ItemState::kNormal), stored_page),
            kVacuumCycleId);
}

TEST_F(PageComparisonTest, FreeRangeIsDisposableOnlyInPagesOfKnownTypes) {
  for (const size_t special_size : {0, 24}) {
    Page stored_page;
    PageView(stored_page).initialize(special_size);
    Page written_page = stored_page;
    written_page[100] = 1;
    EXPECT_EQ(compare_pages(written_page, stored_page).has_value(), special_size != 0);
    EXPECT_EQ(compare_pages(written_page, stored_page, Fork::kVm), kVisibilityMap);
    EXPECT_EQ(compare_pages(written_page, stored_page, Fork::kFsm), kFreeSpaceMap);
  }
}

TEST_F(PageComparisonTest, OnlyDeletedGinListPagesAndSpgistMetapagesHaveDisposableContent) {
  // Each is the first and the last field of the special space, and whether the content matters.
  for (const auto& [first_field, last_field, is_compared] : {std::tuple(0, 0x04, false),
                                                             {0, 0x10, true},
                                                             {0, 0x87, true},
                                                             {1, 0xFF82, false},
                                                             {4, 0xFF82, true}}) {
    Page stored_page;
    PageView view(stored_page);
    view.initialize(8);
    view.write<uint16_t>(kPageSize - 8, first_field);
    view.write<uint16_t>(kPageSize - 2, last_field);
    Page written_page = stored_page;
    PageView(written_page).append_item(to_bytes("an index tuple.."));
    if (first_field == 1)
      std::copy_n(stored_page.begin(), kPageHeaderSize + kLinePointerSize, written_page.begin());
    EXPECT_EQ(compare_pages(written_page, stored_page).has_value(), is_compared)
        << "last_field=" << last_field;
  }
}

TEST_F(PageComparisonTest, EveryByteOfTupleDataIsCompared) {
  const Page stored_page = make_heap_page({});
  for (size_t offset = kPageSize - 10; offset < kPageSize; ++offset) {
    Page written_page = stored_page;
    written_page[offset] ^= 1;
    EXPECT_EQ(compare_pages(written_page, stored_page), kUnexplained) << "offset=" << offset;
  }
}

}  // namespace
}  // namespace pagestore::compute
