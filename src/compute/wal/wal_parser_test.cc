#include "compute/wal/wal_parser.h"

#include <gmock/gmock.h>

#include <random>

#include "postgres/redo/resource_manager.h"
#include "postgres/wal_writer.h"

namespace pagestore::compute {
namespace {

using postgres::kWalPageSize;
using testing::HasSubstr;

constexpr uint8_t kXlogNoop = 0x20;

class WalParserTest : public testing::Test {
 protected:
  // Returns the record's end offset in stream.
  size_t add_record(size_t data_size, uint8_t resource_manager = postgres::kXlogId) {
    const std::vector<uint8_t> data(data_size, 7);
    writer.append_record(
        {.resource_manager = resource_manager, .info = kXlogNoop, .main_data = data});
    stream.append(writer.take_chunk());
    return stream.size();
  }

  // Writes the pages that cover the range, with zeros after end_offset.
  Status write_range(size_t offset, size_t end_offset) {
    offset -= offset % kWalPageSize;
    Bytes pages(ByteSpan(stream).subspan(offset, end_offset - offset));
    while (pages.size() % kWalPageSize != 0) pages.push_back(0);
    return write_pages(offset, pages);
  }

  Status write_pages(size_t offset, ByteSpan pages) {
    ASSIGN_OR_RETURN(const auto chunks, parser.parse_write(start_lsn + offset, pages));
    for (const ParsedChunk& chunk : chunks) {
      EXPECT_EQ(chunk.start_lsn, log_cursor.end_lsn);
      ASSIGN_OR_RETURN(log_cursor, validate_chunk(log_cursor, chunk.bytes));
      EXPECT_EQ(chunk.end_lsn, log_cursor.end_lsn);
    }
    return {};
  }

  [[nodiscard]] size_t get_parsed_size() const { return log_cursor.end_lsn - start_lsn; }

  postgres::WalCursor log_cursor = postgres::make_initial_cursor(1, Lsn{kMiB}, kMiB);
  const Lsn start_lsn = log_cursor.end_lsn;
  postgres::WalWriter writer{log_cursor};
  Bytes stream;
  TransactionTracker transactions;
  WalParser parser{log_cursor, {}, transactions};
};

class IncompleteRecordTest : public WalParserTest, public testing::WithParamInterface<size_t> {};

// The parameter is the number of bytes from the end of the previous record to that of the segment.
TEST_P(IncompleteRecordTest, SuccessorContinuesTheStreamOfAClient) {
  const size_t start_offset = kMiB - GetParam();
  while (start_offset - stream.size() > 250) add_record(stream.size() % kWalPageSize < 400 ? 0 : 6);
  add_record(start_offset - stream.size() - sizeof(postgres::RecordHeader) - 2);
  ASSERT_EQ(stream.size(), start_offset);
  add_record(3 * kMiB);
  for (const size_t end_offset : {kMiB, 2 * kMiB}) {
    ASSERT_TRUE(write_range(end_offset - kMiB, end_offset - kWalPageSize));
    EXPECT_FALSE(parser.find_incomplete_record());
    ASSERT_TRUE(write_range(end_offset - kWalPageSize, end_offset));
    const auto record = parser.find_incomplete_record();
    ASSERT_EQ(record.has_value(), end_offset > start_offset);
    if (!record) continue;
    EXPECT_EQ(record->previous_end_lsn, log_cursor.end_lsn);
    postgres::WalWriter successor(log_cursor);
    ASSERT_TRUE(successor.append_aborted_record(record->segment_end_lsn, record->missing_size, 0));
    const Bytes chunk = successor.take_chunk();
    EXPECT_EQ(validate_chunk(log_cursor, chunk).value(), successor.get_cursor());
    // The client has the predecessor's first segment.
    Bytes joined(ByteSpan(stream).subspan(start_offset, GetParam()));
    joined.append(ByteSpan(chunk).subspan(GetParam()));
    EXPECT_EQ(validate_chunk(log_cursor, joined).value(), successor.get_cursor());
  }
}

INSTANTIATE_TEST_SUITE_P(Offsets, IncompleteRecordTest,
                         testing::Values(0, 8, 24, kWalPageSize, kWalPageSize + 16, 100'000));

TEST_F(WalParserTest, EveryWriteYieldsEveryRecordBeforeItsEnd) {
  std::mt19937 random(1);
  std::vector<size_t> end_offsets{0};
  while (stream.size() < 20 * kMiB)
    end_offsets.push_back(add_record(random() % (random() % 50 == 0 ? 600'000 : 300)));
  for (size_t offset = 0; offset < stream.size();) {
    size_t end_offset =
        std::min(stream.size(), offset + 1 + random() % (random() % 20 == 0 ? kMiB : 3000));
    // PostgreSQL initializes a page's header before it can write that page.
    while (end_offset % kWalPageSize != 0 && end_offset % kWalPageSize < 40 &&
           end_offset < stream.size())
      ++end_offset;
    ASSERT_TRUE(write_range(offset, end_offset)) << "end_offset=" << end_offset;
    ASSERT_GE(get_parsed_size(), *std::prev(std::ranges::upper_bound(end_offsets, end_offset)));
    offset = end_offset;
  }
}

TEST_F(WalParserTest, RecordThatIsBeingCopiedIsParsedWithTheNextWrite) {
  const size_t first_end = add_record(100);
  add_record(100);
  const size_t last_end = add_record(100);
  stream[first_end + 60] = 0;
  ASSERT_TRUE(write_range(0, last_end));
  EXPECT_EQ(get_parsed_size(), first_end);
  stream[first_end + 60] = 7;
  ASSERT_TRUE(write_range(0, last_end));
  EXPECT_EQ(get_parsed_size(), last_end);
}

TEST_F(WalParserTest, BufferedRecordsAndLaterWritesGiveEachRecordOnce) {
  std::mt19937 random(1);
  std::vector<size_t> end_offsets{0};
  while (stream.size() < 4 * kMiB)
    end_offsets.push_back(add_record(random() % (random() % 50 == 0 ? 20'000 : 300)));
  size_t written_offset = 0;
  for (size_t index = 0; (index += 1 + random() % 40) < end_offsets.size() - 50;) {
    if (random() % 2 == 0) {
      ASSERT_TRUE(
          write_range(std::exchange(written_offset, end_offsets[index]), end_offsets[index]));
    } else {
      // The record after end_offsets[index] is being copied, and later ones are complete.
      const size_t offset = parser.get_page_lsn() - start_lsn;
      Bytes pages(ByteSpan(stream).subspan(offset, end_offsets[index + 40] - offset));
      pages[end_offsets[index + 1] - offset - 8] ^= 1;
      pages = parser.select_complete_records(std::move(pages));
      ASSERT_TRUE(write_pages(offset, pages));
    }
    ASSERT_EQ(get_parsed_size(), end_offsets[index]);
  }
}

TEST_F(WalParserTest, BuffersWithOtherContentHaveNoRecord) {
  ASSERT_TRUE(write_range(0, add_record(100)));
  EXPECT_TRUE(parser.select_complete_records(stream).empty());
  add_record(100);
  EXPECT_EQ(parser.select_complete_records(stream).size(), kWalPageSize);
  stream[100] = 0;
  EXPECT_TRUE(parser.select_complete_records(stream).empty());
  EXPECT_TRUE(parser.select_complete_records({}).empty());
}

TEST_F(WalParserTest, InvalidRecordBeforeTheLastPageFails) {
  stream[add_record(100) - 20] = 0;
  EXPECT_THAT(write_range(0, add_record(kWalPageSize)).error().message, HasSubstr("CRC"));
}

TEST_F(WalParserTest, InvalidRecordFailsWhenItsPageIsNotWrittenAgain) {
  stream[add_record(100) - 20] = 0;
  const size_t end_offset = add_record(kWalPageSize);
  ASSERT_TRUE(write_range(0, kWalPageSize));
  EXPECT_THAT(write_range(kWalPageSize, end_offset).error().message, HasSubstr("CRC"));
}

TEST_F(WalParserTest, RefusedRecordWithValidCrcFailsInTheLastPage) {
  constexpr uint8_t kCustomResourceManager = 200;
  add_record(100, kCustomResourceManager);
  EXPECT_FALSE(write_range(0, add_record(100)));
}

TEST_F(WalParserTest, ChangeOfParsedBytesFails) {
  ASSERT_TRUE(write_range(0, add_record(100)));
  stream[100] = 0;
  EXPECT_THAT(write_range(0, add_record(100)).error().message, HasSubstr("changes records"));
}

TEST_F(WalParserTest, GapFails) {
  EXPECT_THAT(write_range(kWalPageSize, add_record(kWalPageSize)).error().message,
              HasSubstr("gap"));
}

TEST_F(WalParserTest, PaddingOfASegmentSwitchIsSkipped) {
  add_record(100);
  writer.append_segment_switch();
  stream.append(writer.take_chunk());
  while (stream.size() < kMiB) stream.push_back(0);
  const size_t end_offset = add_record(100);
  ASSERT_TRUE(write_range(0, 2 * kWalPageSize));
  ASSERT_TRUE(write_range(2 * kWalPageSize, kMiB));
  ASSERT_TRUE(write_range(kMiB, end_offset));
  EXPECT_EQ(get_parsed_size(), end_offset);
}

}  // namespace
}  // namespace pagestore::compute
