#include "postgres/wal_decoder.h"

#include <gmock/gmock.h>

#include <random>

#include "postgres/wal_test_support.h"

namespace pagestore::postgres::test_support {
namespace {

using testing::HasSubstr;

constexpr size_t kFirstRecordOffset = sizeof(WalSegmentHeader);
constexpr size_t kFirstPageCapacity = kWalPageSize - kFirstRecordOffset;

class WalDecoderTest : public testing::Test {
 protected:
  void write_messages(std::initializer_list<size_t> record_sizes) {
    for (const size_t size : record_sizes) append_record(writer, make_message(size));
    chunk.append(writer.take_chunk());
  }

  template <typename Edit>
  void edit_page_header(size_t offset, Edit edit) {
    auto header = load<WalSegmentHeader>(&chunk[offset]);
    edit(header);
    store(&chunk[offset], header);
  }

  // Replaces one byte of the first record and repairs its CRC.
  void patch_first_record(size_t offset, uint8_t value) {
    uint8_t* record = &chunk[kFirstRecordOffset];
    record[offset] = value;
    store(record + offsetof(RecordHeader, crc),
          compute_record_crc({record, load<uint32_t>(record)}));
  }

  void write_record(const TestRecord& record) {
    append_record(writer, record);
    chunk.append(writer.take_chunk());
  }

  void expect_valid() {
    const Result<WalCursor> end = validate_chunk(cursor, chunk);
    ASSERT_TRUE(end) << end.error().message;
    EXPECT_EQ(*end, writer.get_cursor());
  }

  void expect_refused(const std::string& cause) {
    const Result<WalCursor> end = validate_chunk(cursor, chunk);
    ASSERT_FALSE(end);
    EXPECT_EQ(end.error().code, ErrorCode::kInvalidWal);
    EXPECT_THAT(end.error().message, testing::StartsWith("lsn="));
    EXPECT_THAT(end.error().message, HasSubstr(cause));
  }

  WalCursor cursor = make_initial_cursor(42, Lsn{kMiB}, kMiB);
  WalWriter writer{cursor};
  Bytes chunk;
};

TEST_F(WalDecoderTest, EmptyChunkKeepsCursor) {
  expect_valid();
  EXPECT_EQ(validate_chunk({}, {}).value(), WalCursor{});
}

TEST_F(WalDecoderTest, ReadsRecordThatStartsAtEachOffsetBeforePageEnd) {
  for (size_t remainder = 0; remainder <= 64; remainder += 8) {
    writer = WalWriter(cursor);
    chunk.clear();
    write_messages({kFirstPageCapacity - remainder, 61});
    WalDecoder decoder;
    decoder.start_chunk(cursor, chunk);
    ASSERT_NE(decoder.read_record().value(), nullptr);
    const WalRecord& record = decoder.read_record().value()->record;
    EXPECT_EQ(to_text(record.main_data), to_text(make_message(61).main_data));
    EXPECT_EQ(record.start_lsn.value, kMiB + kWalPageSize - remainder + (remainder == 0 ? 24 : 0));
    EXPECT_EQ(record.end_lsn.value, kMiB + chunk.size());
    EXPECT_EQ(decoder.read_record().value(), nullptr);
  }
}

TEST_F(WalDecoderTest, ReadsRecordOf100Segments) {
  write_messages({100 * kMiB, 50});
  expect_valid();
}

TEST_F(WalDecoderTest, UnboundCursorTakesIdentityFromSegmentHeader) {
  write_messages({50});
  cursor = {};
  expect_valid();
}

TEST_F(WalDecoderTest, UnboundCursorSkipsContinuationAtSegmentStart) {
  write_messages({kMiB + 20000, 50});
  chunk = Bytes(ByteSpan(chunk).subspan(kMiB));
  cursor = {};
  expect_valid();
}

TEST_F(WalDecoderTest, BaseBackupCursorStartsBehindPageHeader) {
  write_messages({kFirstPageCapacity, 50});
  cursor.end_lsn = writer.get_cursor().last_record_lsn;
  chunk = Bytes(ByteSpan(chunk).subspan(kWalPageSize + sizeof(WalPageHeader)));
  expect_valid();
}

TEST_F(WalDecoderTest, SegmentSwitchThatEndsOnPageBoundaryEndsAtNextSegment) {
  write_messages({kFirstPageCapacity - sizeof(RecordHeader)});
  EXPECT_EQ(writer.append_segment_switch(), Lsn{2 * kMiB});
  chunk.append(writer.take_chunk());
  ASSERT_EQ(chunk.size(), kWalPageSize);
  expect_valid();
  cursor = writer.get_cursor();
  chunk.clear();
  write_messages({50});
  expect_valid();
}

TEST_F(WalDecoderTest, SkipsRecordWhoseContinuationWasOverwritten) {
  write_messages({50});
  WalCursor resumed = writer.get_cursor();
  write_messages({30000});
  chunk.resize(2 * kWalPageSize);
  resumed.end_lsn = cursor.end_lsn + chunk.size();
  writer = WalWriter(resumed);
  write_record({kXlogId, kXlogOverwriteContinuation, pack_values(Lsn{kMiB + 96}, int64_t{0})});
  expect_refused("torn record: page has continuation_size=0");
  edit_page_header(2 * kWalPageSize,
                   [](auto& header) { header.page.flags |= kPageOverwritesContinuation; });
  expect_valid();
}

TEST_F(WalDecoderTest, FollowsTimelineIncrease) {
  write_record({kXlogId, kXlogEndOfRecovery, pack_values(int64_t{0}, 2U, 1U)});
  write_messages({10000});
  EXPECT_EQ(writer.get_cursor().timeline, 2);
  expect_valid();
  edit_page_header(kWalPageSize, [](auto& header) { header.page.timeline = 1; });
  expect_refused("timeline decreases from 2 to 1");
}

TEST_F(WalDecoderTest, ParameterChangeTurnsHintLoggingOnOnlyWithoutBaseBackup) {
  write_record(
      {kXlogId, kXlogParameterChange, pack_values(std::array<int, 6>{}, true, true, uint16_t{0})});
  EXPECT_EQ(validate_chunk(cursor, chunk).value().hint_logging, HintLogging::kOn);
  EXPECT_TRUE(validate_chunk(cursor, chunk).value().tracks_commit_timestamps);
  cursor.consistent_lsn = kMaxLsn;
  EXPECT_EQ(validate_chunk(cursor, chunk).value().hint_logging, HintLogging::kOff);
}

TEST_F(WalDecoderTest, RefusesBytesAfterSegmentSwitch) {
  writer.append_segment_switch();
  write_messages({50});
  expect_refused("after a segment switch");
}

TEST_F(WalDecoderTest, RefusesAnotherCluster) {
  write_messages({50});
  cursor.system_identifier = 43;
  expect_refused("another cluster: system_identifier=42 expected=43");
}

TEST_F(WalDecoderTest, RefusesAnotherMajorVersion) {
  write_messages({50});
  edit_page_header(0, [](auto& header) { header.page.magic = 0xD113; });
  expect_refused("PostgreSQL 16, but the database has major_version=15");
  cursor = {};
  edit_page_header(0, [](auto& header) { header.page.magic = 0xD10D; });
  expect_refused("PostgreSQL 14, but only major versions 15 to 18");
  edit_page_header(0, [](auto& header) { header.page.magic = 0xD119; });
  expect_refused("an unknown PostgreSQL version");
}

TEST_F(WalDecoderTest, RefusesAnotherSegmentSize) {
  write_messages({50});
  edit_page_header(0, [](auto& header) { header.segment_size = 3 * kMiB; });
  expect_refused("segment_size=3145728 expected=1048576");
  cursor = {};
  expect_refused("valid segment header");
}

TEST_F(WalDecoderTest, RefusesAnotherPageSize) {
  write_messages({50});
  edit_page_header(0, [](auto& header) { header.page_size = 4096; });
  expect_refused("page_size=4096");
}

TEST_F(WalDecoderTest, RefusesUnknownPageFlags) {
  write_messages({50});
  edit_page_header(0, [](auto& header) { header.page.flags |= 0x100; });
  expect_refused("invalid page flags");
}

TEST_F(WalDecoderTest, RefusesMissingSegment) {
  write_messages({50});
  edit_page_header(0, [](auto& header) { header.page.page_lsn += kMiB; });
  expect_refused("lsn=0/100000: gap or overlap in the stream: page_lsn=0/200000");
}

TEST_F(WalDecoderTest, RefusesMissingRecord) {
  write_messages({50});
  cursor = writer.get_cursor();
  write_messages({50});
  chunk.clear();
  write_messages({50});
  expect_refused("gap or diverged history: record has previous_lsn=0/100060 expected=0/100028");
}

TEST_F(WalDecoderTest, RefusesUnexpectedContinuation) {
  write_messages({kFirstPageCapacity, 50});
  edit_page_header(kWalPageSize, [](auto& header) { header.page.flags |= kPageContinuesRecord; });
  expect_refused("expected=0");
}

TEST_F(WalDecoderTest, RefusesWrongContinuationSize) {
  write_messages({10000});
  edit_page_header(kWalPageSize, [](auto& header) { ++header.page.remaining_record_size; });
  expect_refused("continuation_size=1849 expected=1848");
}

TEST_F(WalDecoderTest, RefusesEveryPartialRecord) {
  write_messages({10001});
  while (chunk.size() > 1) {
    chunk.resize(chunk.size() - 1);
    expect_refused("torn record: chunk ends");
  }
}

TEST_F(WalDecoderTest, RefusesTrailingZeros) {
  write_messages({50});
  chunk.append(std::array<uint8_t, 64>{});
  expect_refused("zeros instead of a record");
}

TEST_F(WalDecoderTest, RefusesInvalidRecordSize) {
  write_messages({50});
  for (const uint32_t size : {23U, UINT32_MAX}) {
    store(&chunk[kFirstRecordOffset], size);
    expect_refused(fmt::format("invalid record_size={}", size));
  }
}

TEST_F(WalDecoderTest, RefusesWrongCrcUnlessCheckIsSkipped) {
  write_messages({50});
  chunk[kFirstRecordOffset + 40] ^= 1;
  expect_refused("lsn=0/100028: torn or corrupt record");
  WalDecoder decoder(WalDecoder::CrcCheck::kSkip);
  decoder.start_chunk(cursor, chunk);
  EXPECT_TRUE(decoder.read_record());
}

TEST_F(WalDecoderTest, RecordCrcEqualsCrc32cOfBodyAndHeaderForEverySize) {
  const Bytes bytes = make_message(2000).main_data;
  for (size_t size = sizeof(RecordHeader); size < bytes.size(); ++size) {
    const ByteSpan record = ByteSpan(bytes).first(size);
    ASSERT_EQ(compute_record_crc(record),
              compute_crc32c(record.first(20), compute_crc32c(record.subspan(24))));
  }
}

TEST_F(WalDecoderTest, RefusesCustomResourceManager) {
  write_record({.resource_manager = 128});
  expect_refused("custom resource managers are not supported: record_type=128/0x00");
}

TEST_F(WalDecoderTest, RefusesUnknownRecordType) {
  write_record({kStorageId, 0x70});
  expect_refused("unknown record type: record_type=Storage/0x70");
}

TEST_F(WalDecoderTest, RefusesMalformedBlockHeaders) {
  struct Patch {
    size_t offset;
    uint8_t value;
    std::string cause;
  };
  TestRecord record = make_insert(7, 2, "abc");
  Page page;
  PageView(page).initialize(16);
  attach_image(record.blocks[0], page, false);
  write_record(record);
  const Bytes original = chunk;
  for (const Patch& patch : std::vector<Patch>{{24, 40, "invalid block reference ID"},
                                               {25, 0x34, "unknown fork number"},
                                               {25, 0x10, "data size is inconsistent"},
                                               {25, 0xB0, "has no relation"},
                                               {26, 200, "do not add up"},
                                               {29, 0x21, "image size"},
                                               {31, 0x10, "image hole"},
                                               {32, 0x0D, "unknown image compression"}}) {
    chunk = original;
    patch_first_record(patch.offset, patch.value);
    expect_refused(patch.cause);
  }
}

TEST_F(WalDecoderTest, RefusesMalformedRecordShapes) {
  const Bytes update = pack_values(heap::UpdateData{});
  const TestRecord::Block tuple = make_block(0, 7, make_tuple_data("a"));
  TestRecord misdirected_visible = make_visible(7, 1);
  misdirected_visible.blocks[0].reference.key.block = 1;
  const std::vector<std::pair<TestRecord, std::string>> cases{
      {{kHeapId, heap::kUpdate, update, {make_block(1, 8), tuple}}, "not ascending"},
      {{kHeapId, heap::kUpdate, update, {tuple, make_block(1, 7)}}, "the same page"},
      {{kHeapId, heap::kUpdate, update, {}}, "wrong number of block references"},
      {{kHeapId, heap::kUpdate, update, {make_block(0, 7)}}, "block data is too short"},
      {{kHeapId, heap::kUpdate, pack_values(1U), {tuple}}, "main data is too short"},
      {{kHeapId, heap::kInitializesPage, update, {tuple}}, "page initialization"},
      {make_insert(kSizeBlock, 1, "a"), "invalid block number"},
      {misdirected_visible, "visibility map page"},
      {{kStandbyId, 0x00, {}, {tuple}}, "unexpected block reference"},
      {{kXlogId, kXlogImage, {}, {tuple}}, "has no image"},
      {{kTransactionId, 0x80, pack_values(int64_t{0}, 4U, UINT32_MAX)}, "main data is too short"},
      {{kStorageId, 0x10, pack_values(kRelation, 4U)}, "unknown fork number"},
      {make_directory_copy({1, 2}, {1, 2}), "onto itself"}};
  for (const auto& [record, cause] : cases) {
    writer = WalWriter(cursor);
    chunk.clear();
    write_record(record);
    expect_refused(cause);
  }
}

// Finds memory errors when it runs with a sanitizer.
TEST_F(WalDecoderTest, MutatedChunkIsDecodedOrRefused) {
  write_messages({kFirstPageCapacity - 200});
  for (const TestRecord& record : {make_insert(1, 1, "abc"), make_visible(1, 3), make_truncation(1),
                                   make_dropping_commit(kRelation)}) {
    write_record(record);
  }
  std::mt19937 random(1);
  WalDecoder decoder(WalDecoder::CrcCheck::kSkip);
  size_t refused_count = 0;
  for (int round = 0; round < 20000; ++round) {
    Bytes mutated = chunk;
    for (int count = 0; count < 3; ++count) mutated[mutated.size() - 1 - random() % 300] = random();
    decoder.start_chunk(cursor, mutated);
    Result<const DecodedRecord*> record = decoder.read_record();
    while (record && *record != nullptr) record = decoder.read_record();
    refused_count += !record;
    ASSERT_TRUE(record || record.error().code == ErrorCode::kInvalidWal);
  }
  EXPECT_GT(refused_count, 10000);
}

}  // namespace
}  // namespace pagestore::postgres::test_support
