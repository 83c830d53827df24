#include "postgres/page.h"

#include <gmock/gmock.h>

#include <random>

#include "postgres/wal_test_support.h"

namespace pagestore::postgres::test_support {
namespace {

using testing::ElementsAre;

class PageViewTest : public testing::Test {
 protected:
  void SetUp() override {
    view.initialize(16);
    for (const char* item : {"a", "bbbbbbbbbb", "c", "d", "e"}) view.append_item(to_bytes(item));
  }

  std::vector<std::string> list_items() {
    std::vector<std::string> items;
    for (size_t number = 1; number <= view.get_item_count(); ++number) {
      const bool has_storage = view.get_line_pointer(number).length != 0;
      items.emplace_back(has_storage ? to_text(view.get_item(number)) : "");
    }
    EXPECT_EQ(view.get_failure(), nullptr);
    return items;
  }

  Page page;
  PageView view{page};
};

TEST_F(PageViewTest, LsnIsStoredHighHalfFirst) {
  view.set_lsn(Lsn{0x100000002});
  EXPECT_EQ(load<uint32_t>(page.data()), 1);
  EXPECT_EQ(view.get_lsn(), Lsn{0x100000002});
}

TEST_F(PageViewTest, InsertShiftsLinePointersAndDeleteRestoresThem) {
  view.insert_item(2, to_bytes("x"));
  EXPECT_THAT(list_items(), ElementsAre("a", "x", "bbbbbbbbbb", "c", "d", "e"));
  view.delete_item(3);
  EXPECT_THAT(list_items(), ElementsAre("a", "x", "c", "d", "e"));
  EXPECT_EQ(view.get_upper(), kPageSize - 16 - 5 * 8);
}

TEST_F(PageViewTest, DeleteItemsPacksStorageInLinePointerOrder) {
  view.insert_item(1, to_bytes("x"));
  view.delete_items(pack_values<uint16_t, uint16_t, uint16_t>(2, 4, 5));
  EXPECT_THAT(list_items(), ElementsAre("x", "bbbbbbbbbb", "e"));
  EXPECT_EQ(view.get_line_pointer(1).offset, kPageSize - 24);
  EXPECT_EQ(view.get_upper(), kPageSize - 48);
}

TEST_F(PageViewTest, OverwriteGrowsAndShrinksItem) {
  view.overwrite_item(1, to_bytes("longer than before"));
  view.overwrite_item(2, to_bytes("b"));
  EXPECT_THAT(list_items(), ElementsAre("longer than before", "b", "c", "d", "e"));
}

TEST_F(PageViewTest, RepairDropsTrailingUnusedLinePointersAndFlagsTheOthers) {
  view.set_line_pointer(2, {});
  view.set_line_pointer(5, {});
  view.repair_fragmentation();
  EXPECT_THAT(list_items(), ElementsAre("a", "", "c", "d"));
  EXPECT_EQ(view.get_flags(), kPageHasFreeLinePointers);
  EXPECT_EQ(view.get_upper(), kPageSize - 40);
  EXPECT_EQ(view.insert_item(0, to_bytes("x")), 2);
}

TEST_F(PageViewTest, TruncationKeepsFirstLinePointer) {
  for (size_t number = 1; number <= 4; ++number) view.delete_item_keeping_numbers(number);
  view.set_line_pointer(5, {});
  view.truncate_line_pointers();
  EXPECT_THAT(list_items(), ElementsAre(""));
}

TEST_F(PageViewTest, ImpossibleOperationsFail) {
  const Page original = page;
  const std::vector<std::function<void(PageView&)>> operations{
      [](PageView& target) { target.put_item(1, to_bytes("x")); },
      [](PageView& target) { target.insert_item(7, to_bytes("x")); },
      [](PageView& target) { target.append_item(Page{}); },
      [](PageView& target) { target.delete_item(0); },
      [](PageView& target) { target.write<uint16_t>(kPageSize - 1, 0); },
      [](PageView& target) { target.delete_items(pack_values(std::array<uint16_t, 3>{3, 2, 1})); }};
  for (const auto& operation : operations) {
    page = original;
    PageView target(page);
    operation(target);
    EXPECT_TRUE(target.has_failed());
  }
}

// Finds memory errors when it runs with a sanitizer.
TEST_F(PageViewTest, OperationsOnMutatedPageStayWithinIt) {
  std::mt19937 random(1);
  const Page filler{};
  size_t failure_count = 0;
  for (int round = 0; round < 100000; ++round) {
    const auto mutated = std::make_unique<Page>(page);
    for (int count = 0; count < 2; ++count)
      (*mutated)[10 + random() % 34] = random() >> (round % 32);
    PageView target(*mutated);
    const size_t number = random() % 8;
    const ByteSpan item = ByteSpan(filler).first(random() % 2 == 0 ? random() % kPageSize : 5);
    for (int step = 0; step < 2; ++step) {
      switch (random() % 8) {
        case 0:
          target.insert_item(number, item);
          break;
        case 1:
          target.put_item(number, item);
          break;
        case 2:
          target.overwrite_item(number, item);
          break;
        case 3:
          target.delete_item(number);
          break;
        case 4:
          target.delete_item_keeping_numbers(number);
          break;
        case 5:
          target.delete_items(pack_values(std::array<uint16_t, 3>{1, 3, 4}));
          break;
        case 6:
          target.repair_fragmentation();
          break;
        default:
          target.truncate_line_pointers();
      }
    }
    failure_count += target.has_failed();
  }
  EXPECT_GT(failure_count, 10000);
}

}  // namespace
}  // namespace pagestore::postgres::test_support
