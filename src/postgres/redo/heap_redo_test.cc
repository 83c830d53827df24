#include <gmock/gmock.h>

#include <map>
#include <random>

#include "postgres/redo/consistency_mask.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_test_support.h"

namespace pagestore::postgres::test_support {
namespace {

using heap::TupleHeader;

// Applies each change through its stored form.
class HeapRedoTest : public testing::Test {
 protected:
  struct StoredChange {
    Bytes bytes;
    PageKey key;
    Lsn end_lsn;
    Page previous_page;

    [[nodiscard]] BlockChange decode_change() const {
      return decode_block_change(bytes, key, end_lsn).value();
    }
  };

  // Returns the result for the last reference.
  Result<RedoResult> apply_record(const TestRecord& record) {
    const WalCursor cursor = writer.get_cursor();
    append_record(writer, record);
    const Bytes chunk = writer.take_chunk();
    WalDecoder decoder;
    decoder.start_chunk(cursor, chunk);
    const WalRecord& decoded = decoder.read_record().value()->record;
    RedoResult result;
    for (size_t index = 0; index < decoded.blocks.size(); ++index) {
      const PageKey& key = decoded.blocks[index].key;
      changes.push_back({.key = key, .end_lsn = decoded.end_lsn, .previous_page = pages[key]});
      append_block_change(changes.back().bytes, cursor, decoded, index);
      ASSIGN_OR_RETURN(result, redo_block(changes.back().decode_change(), pages[key]));
      Page direct_page = changes.back().previous_page;
      EXPECT_TRUE(redo_block(make_block_change(cursor, decoded, index), direct_page));
      EXPECT_EQ(direct_page, pages[key]);
    }
    return result;
  }

  Page& get_page(BlockNumber block, Fork fork = Fork::kMain) {
    return pages[{kRelation, fork, block}];
  }
  TupleHeader get_header(BlockNumber block, ItemNumber item_number) {
    return load<TupleHeader>(PageView(get_page(block)).get_item(item_number).data());
  }
  std::string_view get_columns(BlockNumber block, ItemNumber item_number) {
    return to_text(PageView(get_page(block)).get_item(item_number).subspan(24));
  }

  // Replaces the middle of "prefix-old-suffix" in item 1.
  static TestRecord make_hot_update() {
    Bytes data = pack_values<uint16_t, uint16_t>(7, 7);
    data.append(make_tuple_data("newer"));
    constexpr uint8_t kFlags = heap::kUpdateReusesPrefix | heap::kUpdateReusesSuffix;
    return {kHeapId,
            heap::kHotUpdate,
            pack_values(heap::UpdateData{{701, 1, 0, kFlags}, 0, 2}),
            {make_block(0, 5, data)}};
  }

  // Redirects item 1 to item 2.
  static TestRecord make_prune() {
    return {kHeap2Id,
            heap::kPrune,
            pack_values(heap::PruneData{0, 1, 0}),
            {make_block(0, 5, pack_values<uint16_t, uint16_t>(1, 2))}};
  }

  void SetUp() override { ASSERT_TRUE(apply_record(make_insert(5, 1, "prefix-old-suffix"))); }

  WalWriter writer;
  std::map<PageKey, Page> pages;
  std::vector<StoredChange> changes;
};

TEST_F(HeapRedoTest, InsertSetsHeaderFromRecord) {
  EXPECT_EQ(get_columns(5, 1), "prefix-old-suffix");
  EXPECT_EQ(get_header(5, 1).xmin, kTransactionNumber);
  EXPECT_EQ(get_page_lsn(get_page(5)), writer.get_cursor().end_lsn);
}

TEST_F(HeapRedoTest, InsertReportsFsmValueOnlyBelowOneFifthFree) {
  EXPECT_EQ(apply_record(make_insert(6, 1, std::string(6496, 'a')))->fsm_value, std::nullopt);
  EXPECT_EQ(apply_record(make_insert(6, 1, std::string(6497, 'a')))->fsm_value, 51);
}

TEST_F(HeapRedoTest, HotUpdateReusesPrefixAndSuffixAndPruneRedirects) {
  ASSERT_TRUE(apply_record(make_hot_update()));
  EXPECT_EQ(get_header(5, 1).xmax, 701);
  EXPECT_EQ(get_header(5, 1).infomask2, heap::kHotUpdated | 1);
  EXPECT_EQ(apply_record(make_prune())->fsm_value, 253);
  EXPECT_EQ(PageView(get_page(5)).get_line_pointer(1).state, ItemState::kRedirect);
  EXPECT_EQ(get_columns(5, 2), "prefix-newer-suffix");
}

TEST_F(HeapRedoTest, UpdateAcrossPagesLinksOldVersionToNewBlock) {
  TestRecord record{kHeapId,
                    heap::kUpdate | heap::kInitializesPage,
                    pack_values(heap::UpdateData{{701, 1}, 0, 1}),
                    {make_block(0, 0x30004, make_tuple_data("new")), make_block(1, 5)}};
  record.blocks[0].reference.will_initialize = true;
  ASSERT_TRUE(apply_record(record));
  EXPECT_THAT(get_header(5, 1).next_version, testing::FieldsAre(3, 4, 1));
  EXPECT_EQ(get_columns(0x30004, 1), "new");
  // The old page's change does not carry the new tuple.
  EXPECT_EQ(changes.back().bytes.size(), 25);
}

TEST_F(HeapRedoTest, VisibleAdvancesHeapLsnOnlyWithHintLogging) {
  const Lsn insert_lsn = writer.get_cursor().end_lsn;
  ASSERT_TRUE(apply_record(make_visible(5, kVmAllBits)));
  WalCursor cursor = writer.get_cursor();
  EXPECT_EQ(get_page_lsn(get_page(5)), insert_lsn);
  EXPECT_EQ(get_vm_bits(get_page(0, Fork::kVm), 5), kVmAllBits);
  cursor.hint_logging = HintLogging::kOn;
  writer = WalWriter(cursor);
  ASSERT_TRUE(apply_record(make_visible(5, kVmAllBits)));
  EXPECT_EQ(get_page_lsn(get_page(5)), writer.get_cursor().end_lsn);
  // Equal bits leave the map page unchanged.
  EXPECT_EQ(get_page_lsn(get_page(0, Fork::kVm)), cursor.end_lsn);
}

TEST_F(HeapRedoTest, NewerPageIsUnchangedButPruneStillReportsFsmValue) {
  PageView(get_page(5)).set_lsn(kMaxLsn);
  const Page newer_page = get_page(5);
  EXPECT_EQ(apply_record(make_prune())->fsm_value, 253);
  EXPECT_EQ(get_page(5), newer_page);
}

TEST_F(HeapRedoTest, MissingPageIsNotFoundAndMissingTupleIsCorruption) {
  EXPECT_EQ(apply_record(make_insert(6, 2, "a")).error().code, ErrorCode::kNotFound);
  EXPECT_TRUE(is_page_all_zeros(get_page(6)));
  const Error error = apply_record(make_insert(5, 3, "a")).error();
  EXPECT_EQ(error.code, ErrorCode::kCorruption);
  EXPECT_THAT(error.message, testing::HasSubstr("record_type=Heap/INSERT"));
}

TEST_F(HeapRedoTest, AppliedImageReplacesPageAndAllZeroImageGetsNoLsn) {
  TestRecord record = make_insert(6, 2, "ignored");
  attach_image(record.blocks[0], get_page(5), true);
  ASSERT_TRUE(apply_record(record));
  EXPECT_EQ(PageView(get_page(6)).get_item_count(), 1);
  EXPECT_EQ(get_page_lsn(get_page(6)), writer.get_cursor().end_lsn);
  EXPECT_TRUE(changes.back().decode_change().block.data.empty());
  attach_image(record.blocks[0], Page{}, true);
  ASSERT_TRUE(apply_record(record));
  EXPECT_TRUE(is_page_all_zeros(get_page(6)));
}

TEST_F(HeapRedoTest, VerificationIgnoresHintBitsButNotColumns) {
  Page primary_page = get_page(5);
  const MutableByteSpan tuple = PageView(primary_page).get_item(1);
  tuple[offsetof(TupleHeader, infomask) + 1] |= 0x01;
  TestRecord record = make_insert(5, 1, "prefix-old-suffix");
  for (const bool is_equal : {true, false}) {
    attach_image(record.blocks[0], primary_page, false);
    ASSERT_TRUE(apply_record(record));
    EXPECT_EQ(check_verification_image(changes.back().decode_change(), get_page(5)).has_value(),
              is_equal);
    tuple.back() ^= 1;
  }
}

TEST_F(HeapRedoTest, TruncatedStoredFormIsCorruption) {
  const StoredChange& change = changes.back();
  for (size_t size = 0; size < 9; ++size) {
    EXPECT_EQ(decode_block_change(ByteSpan(change.bytes).first(size), change.key, {}).error().code,
              ErrorCode::kCorruption);
  }
}

// Finds memory errors when it runs with a sanitizer. Mutation of the type field reaches the redo
// functions of every record type.
TEST_F(HeapRedoTest, MutatedChangeOnMutatedPageSucceedsOrFails) {
  ASSERT_TRUE(apply_record(make_hot_update()) && apply_record(make_prune()) &&
              apply_record(make_visible(5, 1)));
  std::mt19937 random(1);
  size_t success_count = 0;
  for (int round = 0; round < 200000; ++round) {
    const StoredChange& stored = changes[random() % changes.size()];
    std::vector<uint8_t> bytes(stored.bytes.begin(), stored.bytes.end());
    const auto page = std::make_unique<Page>(stored.previous_page);
    bytes[2] ^= random() % 2 == 0 ? 0 : random() & 0xF0;
    bytes[random() % bytes.size()] = random() >> (round % 32);
    (*page)[(random() % 140 - 100) % kPageSize] = random() >> (round % 32);
    const Result<BlockChange> change = decode_block_change(bytes, stored.key, stored.end_lsn);
    if (!change) continue;
    success_count += redo_block(*change, *page).has_value();
    mask_primary_page(random() % kResourceManagerCount, stored.key, *page);
  }
  EXPECT_GT(success_count, 10000);
}

}  // namespace
}  // namespace pagestore::postgres::test_support
