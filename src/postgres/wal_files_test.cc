#include "postgres/wal_files.h"

#include <gmock/gmock.h>

namespace pagestore::postgres {
namespace {

constexpr uint32_t kSegmentSize = 16 << 20;

TEST(WalFilesTest, SegmentNamesDependOnTheSegmentSize) {
  const Lsn lsn{0x2'C000'0000};
  EXPECT_EQ(get_segment_file_name(3, lsn + 5, kSegmentSize), "0000000300000002000000C0");
  EXPECT_EQ(get_segment_file_name(3, lsn, 1 << 30), "000000030000000200000003");
  const auto name = parse_segment_file_name("0000000300000002000000C0.partial").value();
  EXPECT_EQ(name.get_start_lsn(kSegmentSize), lsn);
  EXPECT_EQ(name.suffix, ".partial");
  EXPECT_FALSE(parse_segment_file_name("00000003.history"));
  EXPECT_FALSE(parse_segment_file_name("0000000300000002000000C"));
}

TEST(WalFilesTest, HistoryContainsOnlyPrefixesOfItsAncestors) {
  const TimelineHistory history =
      parse_timeline_history(4, "# comment\r\n1\t0/1000\treason\r\n\r\n3\t0/3a00\treason").value();
  EXPECT_EQ(find_timeline(history, Lsn{0xFFF}), 1);
  EXPECT_EQ(find_timeline(history, Lsn{0x1000}), 3);
  EXPECT_EQ(find_timeline(history, Lsn{0x3A00}), 4);
  EXPECT_TRUE(check_history_contains(history, {.end_lsn = Lsn{0x1000}, .timeline = 1}));
  EXPECT_FALSE(check_history_contains(history, {.end_lsn = Lsn{0x1008}, .timeline = 1}));
  EXPECT_FALSE(check_history_contains(history, {.end_lsn = Lsn{0x1008}, .timeline = 2}));
  EXPECT_FALSE(parse_timeline_history(2, "1 nonsense"));
  EXPECT_FALSE(parse_timeline_history(2, "2 0/1000"));
}

TEST(WalFilesTest, LaterSwitchPointEndsEveryEarlierLine) {
  const TimelineHistory history =
      parse_timeline_history(5, "1 0/1000\n2 0/5000\n3 0/6000\n4 0/2000\n").value();
  EXPECT_EQ(find_timeline(history, Lsn{0x1FFF}), 2);
  EXPECT_EQ(find_timeline(history, Lsn{0x2000}), 5);
  EXPECT_EQ(find_timeline(history, Lsn{0x5800}), 5);
  EXPECT_TRUE(check_history_contains(history, {.end_lsn = Lsn{0x2000}, .timeline = 2}));
  EXPECT_FALSE(check_history_contains(history, {.end_lsn = Lsn{0x2008}, .timeline = 2}));
  EXPECT_FALSE(check_history_contains(history, {.end_lsn = Lsn{0x5800}, .timeline = 3}));
}

TEST(WalFilesTest, PositionsWithinARecordHeaderSkipPageHeaders) {
  const auto find_crc = [](uint64_t lsn) {
    return find_last_crc_lsn({.last_record_lsn = Lsn{lsn}, .segment_size = kSegmentSize})->value;
  };
  EXPECT_EQ(find_crc(8192 - 24), 8192 - 4);
  EXPECT_EQ(find_crc(8192 - 16), 8192 + 24 + 4);
  EXPECT_EQ(find_crc(kSegmentSize - 8), kSegmentSize + 40 + 12);

  const auto find_equivalent = [](uint64_t lsn) {
    return get_last_equivalent_lsn({.end_lsn = Lsn{lsn}, .segment_size = kSegmentSize}).value;
  };
  EXPECT_EQ(find_equivalent(1000), 1024);
  EXPECT_EQ(find_equivalent(8192), 8192 + 24 + 24);
  EXPECT_EQ(find_equivalent(kSegmentSize), kSegmentSize + 40 + 24);
}

}  // namespace
}  // namespace pagestore::postgres
