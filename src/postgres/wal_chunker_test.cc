#include "postgres/wal_chunker.h"

#include <gmock/gmock.h>

#include "postgres/wal_decoder.h"
#include "postgres/wal_test_support.h"

namespace pagestore::postgres::test_support {
namespace {

using StopReason = WalChunker::StopReason;

struct Chunking {
  std::vector<WalChunk> chunks;
  size_t record_count = 0;
  WalCursor cursor;
  StopReason stop_reason = StopReason::kNeedsMoreBytes;
  std::string error;
};

class WalChunkerTest : public testing::Test {
 protected:
  void write_messages(size_t record_count, size_t record_size) {
    for (size_t index = 0; index < record_count; ++index) {
      append_record(writer, make_message(record_size));
    }
    stream.append(writer.take_chunk());
  }

  void pad_stream(size_t size) {
    const size_t padding_size = size - stream.size();
    std::fill_n(stream.extend(padding_size), padding_size, 0);
  }

  // Also checks that the chunks are contiguous and that the decoder accepts each of them.
  Chunking split_stream(size_t slice_size, const WalChunker::Options& options = {}) {
    WalChunker chunker(cursor, options);
    Chunking result{.cursor = cursor};
    for (size_t offset = 0; offset < stream.size() && result.error.empty(); offset += slice_size) {
      chunker.append_bytes(
          ByteSpan(stream).subspan(offset, std::min(slice_size, stream.size() - offset)));
      auto chunk = chunker.read_chunk();
      for (; chunk && *chunk; chunk = chunker.read_chunk()) {
        EXPECT_EQ((*chunk)->start_cursor, result.cursor);
        result.cursor = validate_chunk(result.cursor, (*chunk)->bytes).value();
        EXPECT_EQ((*chunk)->end_cursor, result.cursor);
        result.record_count += (*chunk)->record_count;
        result.chunks.push_back(**chunk);
      }
      if (!chunk) result.error = chunk.error().message;
    }
    EXPECT_EQ(chunker.get_cursor(), result.cursor);
    result.stop_reason = chunker.get_stop_reason();
    return result;
  }

  WalCursor cursor = make_initial_cursor(42, Lsn{2 * kMiB}, kMiB);
  WalWriter writer{cursor};
  Bytes stream;
};

TEST_F(WalChunkerTest, YieldsEveryRecordForAnySliceSizeAndDropsSwitchPadding) {
  write_messages(300, 77);
  writer.append_segment_switch();
  write_messages(0, 0);
  pad_stream(kMiB);
  write_messages(1, kMiB + 1000);
  write_messages(5, 77);
  for (const WalCursor& start_cursor : {WalCursor(cursor), WalCursor()}) {
    cursor = start_cursor;
    for (const size_t slice_size : {size_t{3}, size_t{4099}, kWalPageSize, kMiB, 4 * kMiB}) {
      const Chunking result = split_stream(slice_size);
      EXPECT_EQ(result.error, "");
      EXPECT_EQ(result.record_count, 307);
      EXPECT_EQ(result.cursor, writer.get_cursor());
      EXPECT_EQ(result.stop_reason, StopReason::kNeedsMoreBytes);
    }
  }
}

TEST_F(WalChunkerTest, ChunkEndsWithFirstRecordThatReachesTargetSize) {
  write_messages(30, 80);
  const Chunking result = split_stream(kMiB, {.target_chunk_size = 800});
  ASSERT_EQ(result.chunks.size(), 3);
  EXPECT_EQ(result.chunks[1].bytes.size(), 800);
}

TEST_F(WalChunkerTest, StopsBeforeRecordThatEndsAfterUntilLsn) {
  write_messages(3, 80);
  const Lsn end_lsn = writer.get_cursor().end_lsn;
  for (const uint64_t distance : {0, 1}) {
    const Chunking result = split_stream(kMiB, {.until_lsn = end_lsn - distance});
    EXPECT_EQ(result.record_count, 3 - distance);
    EXPECT_EQ(result.stop_reason, StopReason::kReachedUntilLsn);
  }
}

TEST_F(WalChunkerTest, ZerosEndTheWal) {
  write_messages(3, 80);
  pad_stream(kMiB);
  const Chunking result = split_stream(1000);
  EXPECT_EQ(result.record_count, 3);
  EXPECT_EQ(result.stop_reason, StopReason::kEndOfWal);
}

TEST_F(WalChunkerTest, RecycledOrZeroPageAfterIncompleteRecordEndsTheWal) {
  write_messages(1, 80);
  write_messages(1, 20000);
  store<uint64_t>(&stream[kWalPageSize + offsetof(WalPageHeader, page_lsn)], kMiB + kWalPageSize);
  EXPECT_EQ(split_stream(kMiB).stop_reason, StopReason::kEndOfWal);
  stream.resize(kWalPageSize);
  pad_stream(kMiB);
  const Chunking result = split_stream(kMiB);
  EXPECT_EQ(result.record_count, 1);
  EXPECT_EQ(result.stop_reason, StopReason::kEndOfWal);
}

TEST_F(WalChunkerTest, ZeroedRecordSizeBeforeOtherRecordsIsInvalid) {
  write_messages(3, 80);
  store<uint32_t>(&stream[120], 0);
  EXPECT_EQ(split_stream(kMiB).error, "lsn=0/200078: invalid record_size=0");
}

TEST_F(WalChunkerTest, YieldsValidRecordsBeforeTheError) {
  write_messages(3, 80);
  stream[stream.size() - 1] ^= 1;
  const Chunking result = split_stream(kMiB);
  EXPECT_EQ(result.record_count, 2);
  EXPECT_THAT(result.error, testing::HasSubstr("lsn=0/2000C8: torn or corrupt record"));
}

}  // namespace
}  // namespace pagestore::postgres::test_support
