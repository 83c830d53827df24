// The differences between versions that tests/versions cannot make a stock server log.
#include "postgres/version_layouts.h"

#include <gmock/gmock.h>

#include "postgres/block_change.h"
#include "postgres/state/control_state.h"
#include "postgres/transaction_record.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_test_support.h"

namespace pagestore::postgres::test_support {
namespace {

using testing::HasSubstr;

class VersionLayoutsTest : public testing::Test {
 protected:
  // The result is valid until the next call.
  Result<const DecodedRecord*> decode_record(uint16_t major_version, const TestRecord& record) {
    WalWriter writer = make_writer_of_version(major_version);
    append_record(writer, record);
    chunk = writer.take_chunk();
    decoder.start_chunk({}, chunk);
    return decoder.read_record();
  }

  std::string get_refusal(uint16_t major_version, const TestRecord& record) {
    const auto decoded = decode_record(major_version, record);
    return decoded ? "" : decoded.error().message;
  }

  // Applies the record's last reference through its stored form.
  Result<RedoResult> redo_last_block(uint16_t major_version, const TestRecord& record, Page& page) {
    const WalRecord& decoded = decode_record(major_version, record).value()->record;
    Bytes stored;
    append_block_change(stored, decoder.get_cursor(), decoded, decoded.blocks.size() - 1);
    return redo_block(
        decode_block_change(stored, decoded.blocks.back().key, decoded.end_lsn).value(), page);
  }

  static TestRecord make_update(BlockNumber new_block, uint8_t flags, TestRecord::Block vm_block) {
    return {
        kHeapId,
        heap::kUpdate,
        pack_values(heap::UpdateData{{.flags = flags}}),
        {make_block(0, new_block, make_tuple_data("a")), make_block(1, 5), std::move(vm_block)}};
  }

  Bytes chunk;
  WalDecoder decoder;
};

TEST_F(VersionLayoutsTest, RefusesVmReferencesThatContradictTheirRecord) {
  EXPECT_EQ(get_refusal(17, make_update(6, 3, make_vm_block(2, 6))), "");
  EXPECT_THAT(get_refusal(16, make_update(6, 3, make_vm_block(2, 6))), HasSubstr("main fork"));
  EXPECT_THAT(get_refusal(17, make_update(6, 1, make_vm_block(2, 6))), HasSubstr("clears no"));
  EXPECT_THAT(get_refusal(17, make_update(6, 2, make_vm_block(3, 5))), HasSubstr("clears no"));
  EXPECT_THAT(get_refusal(17, make_update(6, 3, make_vm_block(4, 6))), HasSubstr("clears no"));
  EXPECT_THAT(get_refusal(17, make_update(40000, 3, make_vm_block(2, 5))),
              HasSubstr("not the heap page's visibility map page"));
}

TEST_F(VersionLayoutsTest, VmReferenceSetsPageLsnOnlyIfItClearsBits) {
  Page page{};
  const TestRecord update = make_update(6, 3, make_vm_block(2, 6));
  ASSERT_TRUE(redo_last_block(17, update, page));
  EXPECT_EQ(get_page_lsn(page), Lsn{});
  for (const BlockNumber block : {5, 6, 7}) set_vm_bits(page, block, kVmAllBits);
  EXPECT_EQ(redo_last_block(17, update, page).value().fsm_value, std::nullopt);
  EXPECT_EQ(get_page_lsn(page), decoder.get_cursor().end_lsn);
  EXPECT_EQ(get_vm_bits(page, 5) | get_vm_bits(page, 6), 0);
  EXPECT_EQ(get_vm_bits(page, 7), kVmAllBits);
}

TEST_F(VersionLayoutsTest, EachVmPageOfAnUpdateLosesOnlyItsOwnBits) {
  constexpr BlockNumber kNewBlock = kHeapBlocksPerVmPage + 6;
  for (const bool is_old : {false, true}) {
    Page page{};
    for (const BlockNumber block : {5, 6}) set_vm_bits(page, block, kVmAllBits);
    const auto vm_block = is_old ? make_vm_block(3, 5) : make_vm_block(2, kNewBlock);
    ASSERT_TRUE(redo_last_block(18, make_update(kNewBlock, 3, vm_block), page));
    EXPECT_EQ(get_vm_bits(page, is_old ? 5 : 6), 0);
    EXPECT_EQ(get_vm_bits(page, is_old ? 6 : 5), kVmAllBits);
  }
}

TEST_F(VersionLayoutsTest, SqueezeWithoutTuplesLeavesItsTargetSince17) {
  TestRecord squeeze{kHashId,
                     0x80,
                     pack_values(3U, UINT32_MAX, uint16_t{0}, true, false),
                     {make_block(1, 1), make_block(2, 2), make_block(5, 5)}};
  EXPECT_EQ(decode_record(16, squeeze).value()->effects.blocks.size(), 3);
  EXPECT_EQ(decode_record(17, squeeze).value()->effects.blocks.size(), 2);
  squeeze.blocks.erase(squeeze.blocks.begin());
  EXPECT_THAT(get_refusal(16, squeeze), HasSubstr("reference is missing"));
  EXPECT_EQ(get_refusal(17, squeeze), "");
  squeeze.main_data[8] = 1;
  EXPECT_THAT(get_refusal(17, squeeze), HasSubstr("reference is missing"));
}

TEST_F(VersionLayoutsTest, BtreeVacuumClearsCycleIdSince18) {
  for (const uint16_t major_version : {17, 18}) {
    Page page{};
    PageView(page).initialize(16);
    page[kPageSize - 2] = 9;
    ASSERT_TRUE(redo_last_block(major_version,
                                {kBtreeId, 0xC0, pack_values(0U), {make_block(0, 1)}}, page));
    EXPECT_EQ(page[kPageSize - 2], major_version == 17 ? 9 : 0);
  }
}

TEST_F(VersionLayoutsTest, SlruRecordsHaveOneStoredFormInAllVersions) {
  const auto get_operands = [&](uint16_t major_version, const TestRecord& record) {
    return std::string(
        to_text(decode_record(major_version, record).value()->effects.state.operands));
  };
  for (const uint8_t manager : {kClogId, kCommitTsId}) {
    for (const uint8_t info : {kSlruZeroPage, kSlruTruncate}) {
      EXPECT_EQ(get_operands(17, {manager, info, pack_values(int64_t{2}, 70000U, 5U)}),
                get_operands(16, {manager, info, pack_values(2U, 70000U, 5U)}));
    }
    EXPECT_THAT(get_refusal(17, {manager, kSlruZeroPage, pack_values(2U)}), HasSubstr("too short"));
    EXPECT_THAT(get_refusal(17, {manager, kSlruZeroPage, pack_values(2U, 1U)}),
                HasSubstr("beyond"));
  }
}

TEST_F(VersionLayoutsTest, CommitHasLargerStatisticsItemsSince18) {
  for (const uint32_t item_count : {3, 400'000}) {  // The second record is abridged.
    Bytes data = pack_values(int64_t{0}, 0x120U, item_count);
    const size_t array_size = size_t{item_count} * 16;
    std::memset(data.extend(array_size), 0xAB, array_size);
    data.append(pack_values(uint64_t{77}, int64_t{78}));
    TransactionEnd end;
    ASSERT_TRUE(parse_transaction_end(
        decode_record(18, {kTransactionId, 0x80, data}).value()->record, end));
    EXPECT_EQ(end.origin.value_or(OriginPosition{}).lsn, Lsn{77});
  }
}

}  // namespace
}  // namespace pagestore::postgres::test_support
