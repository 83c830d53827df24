#include "wal_source/segment_reader.h"

#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "net/temporary_directory.h"
#include "postgres/data_directory.h"
#include "postgres/wal_test_support.h"
#include "wal_source/proven_wal_reader.h"

namespace {
std::set<std::string> synced_paths;
}

// Replaces the C library's function in this program.
extern "C" int fdatasync(int descriptor) {  // NOLINT(readability-inconsistent-declaration-*)
  synced_paths.insert(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)));
  return 0;
}

namespace pagestore::wal_source {
namespace {

namespace fs = std::filesystem;
using postgres::kWalPageSize;
using postgres::WalCursor;
using testing::AllOf;
using testing::HasSubstr;

constexpr uint32_t kSegmentSize = kMiB;
constexpr Lsn kStartLsn{4 * kMiB};

struct ReadOutcome {
  WalCursor cursor;
  std::string error;
};

// The directory has three segments of records, the last of them half full.
class SegmentReaderTest : public testing::Test {
 protected:
  SegmentReaderTest() {
    postgres::WalWriter writer(cursors[0]);
    while (writer.get_chunk_size() < 5 * kSegmentSize / 2) {
      append_record(writer, postgres::test_support::make_message(3000));
      cursors.push_back(writer.get_cursor());
    }
    stream = writer.take_chunk();
    const size_t padding_size = 3 * kSegmentSize - stream.size();
    std::fill_n(stream.extend(padding_size), padding_size, 0);
    for (size_t index = 0; index < 3; ++index) write_file(get_path(index), get_segment(index));
  }

  [[nodiscard]] ByteSpan get_segment(size_t index) const {
    return ByteSpan(stream).subspan(index * kSegmentSize, kSegmentSize);
  }

  [[nodiscard]] std::string get_path(size_t index, uint32_t timeline = 1) const {
    return directory / postgres::get_segment_file_name(timeline, kStartLsn + index * kSegmentSize,
                                                       kSegmentSize);
  }

  static void write_file(const fs::path& path, ByteSpan bytes, uint64_t offset = 0) {
    ASSERT_TRUE(BlockingFile::open(path, O_WRONLY | O_CREAT)->write_at(offset, bytes));
  }

  // Returns the cursor after the last record that ends at or below the offset in the stream.
  [[nodiscard]] WalCursor find_cursor(uint64_t offset) const {
    return *std::prev(
        std::ranges::upper_bound(cursors, kStartLsn + offset, {}, &WalCursor::end_lsn));
  }

  [[nodiscard]] ReadOutcome read_all(const WalCursor& cursor,
                                     const SegmentReader::Options& options = {}) const {
    auto reader = SegmentReader::open(directory, cursor, options);
    if (!reader) return {cursor, reader.error().message};
    auto chunk = reader->read_chunk();
    while (chunk && *chunk) chunk = reader->read_chunk();
    return {reader->get_cursor(), chunk ? "" : chunk.error().message};
  }

  // The cursor of the result is that after the last returned chunk.
  [[nodiscard]] ReadOutcome read_proven(const ProvenWalReader::Options& options) const {
    auto reader = ProvenWalReader::open(directory, cursors[0], options);
    if (!reader) return {cursors[0], reader.error().message};
    WalCursor cursor = cursors[0];
    auto chunk = reader->read_chunk();
    for (; chunk && *chunk; chunk = reader->read_chunk()) cursor = (*chunk)->end_cursor;
    return {cursor, chunk ? "" : chunk.error().message};
  }

  void expect_proven_end(const ProvenWalReader::Options& options, const WalCursor& cursor) const {
    const ReadOutcome outcome = read_proven(options);
    EXPECT_EQ(outcome.cursor, cursor);
    EXPECT_EQ(outcome.error, "");
  }

  void expect_whole_stream(const WalCursor& cursor) const {
    const ReadOutcome outcome = read_all(cursor);
    EXPECT_EQ(outcome.cursor, cursors.back());
    EXPECT_EQ(outcome.error, "");
  }

  void expect_refusal_at(uint64_t offset, const std::string& cause) const {
    const ReadOutcome outcome = read_all(cursors[0]);
    EXPECT_EQ(outcome.cursor, find_cursor(offset));
    EXPECT_THAT(outcome.error,
                AllOf(HasSubstr(to_string(outcome.cursor.end_lsn)), HasSubstr(cause)));
  }

  TemporaryDirectory temporary;
  fs::path directory = temporary.get_path();
  std::vector<WalCursor> cursors{postgres::make_initial_cursor(42, kStartLsn, kSegmentSize)};
  Bytes stream;
  const Page zeros{};
};

TEST_F(SegmentReaderTest, ReadsAPartialSegmentThatIsRenamedAfterTheListing) {
  fs::rename(get_path(2), get_path(2) + ".partial");
  auto reader = SegmentReader::open(directory, cursors[0], {});
  fs::rename(get_path(2) + ".partial", get_path(2));
  auto chunk = reader->read_chunk();
  while (chunk && *chunk) chunk = reader->read_chunk();
  EXPECT_TRUE(chunk);
  EXPECT_EQ(reader->get_cursor(), cursors.back());
}

TEST_F(SegmentReaderTest, SyncsEachSegmentBeforeItReturnsItsRecords) {
  synced_paths.clear();
  auto reader = SegmentReader::open(directory, cursors[0], {});
  while (const auto chunk = reader->read_chunk().value()) {
    const size_t index = (chunk->end_cursor.end_lsn - kStartLsn - 1) / kSegmentSize;
    EXPECT_THAT(synced_paths, testing::Contains(fs::canonical(get_path(index)).string()));
  }
  EXPECT_EQ(synced_paths.size(), 3);
}

TEST_F(SegmentReaderTest, ResumesAtEveryKindOfCursor) {
  for (const WalCursor& cursor : {WalCursor{}, cursors[0], cursors[400], cursors.back()}) {
    expect_whole_stream(cursor);
  }
}

TEST_F(SegmentReaderTest, UntilLsnIncludesOnlyRecordsThatEndAtOrBelowIt) {
  const Lsn lsn = cursors[500].end_lsn;
  EXPECT_EQ(read_all({}, {.chunker = {.until_lsn = lsn}}).cursor, cursors[500]);
  EXPECT_EQ(read_all({}, {.chunker = {.until_lsn = lsn - 1}}).cursor, cursors[499]);
}

TEST_F(SegmentReaderTest, IgnoresRecycledPreallocatedAndUnrelatedFiles) {
  write_file(get_path(3), get_segment(0));
  write_file(get_path(4), zeros);
  write_file(get_path(1) + ".partial", zeros);
  write_file(get_path(0) + ".00000028.backup", to_bytes("START WAL LOCATION"));
  fs::create_directory(directory / "archive_status");
  fs::rename(get_path(2), get_path(2) + ".partial");
  expect_whole_stream(cursors[0]);
}

TEST_F(SegmentReaderTest, ReadsASegmentThatAPromotionRenamesAfterTheListing) {
  auto reader = SegmentReader::open(directory, cursors[0], {});
  fs::rename(get_path(2), get_path(2) + ".partial");
  while (reader->read_chunk().value()) {
  }
  EXPECT_EQ(reader->get_cursor(), cursors.back());
}

TEST_F(SegmentReaderTest, FailsIfTheLastSegmentIsRemovedAfterTheListing) {
  auto reader = ProvenWalReader::open(directory, cursors[0], {.until_lsn = cursors.back().end_lsn});
  fs::remove(get_path(2));
  auto chunk = reader->read_chunk();
  while (chunk && *chunk) chunk = reader->read_chunk();
  EXPECT_FALSE(chunk);
  EXPECT_FALSE(reader->read_chunk());
}

TEST_F(SegmentReaderTest, WithoutAnEndReturnsTheRecordsBeforeTheLastPageAndNamesTheOptions) {
  const Lsn end_lsn = cursors.back().end_lsn;
  const ReadOutcome outcome = read_proven({});
  EXPECT_EQ(outcome.cursor, find_cursor(end_lsn - kStartLsn - end_lsn.value % kWalPageSize));
  EXPECT_THAT(outcome.error, AllOf(HasSubstr("--until-lsn"), HasSubstr("--complete-segments"),
                                   HasSubstr("valid records end at " + to_string(end_lsn))));
}

TEST_F(SegmentReaderTest, EndMarkerProvesTheEndUnlessRecordsFollowIt) {
  const fs::path early_path =
      directory / postgres::get_end_marker_name(cursors.rbegin()[1].end_lsn);
  write_file(early_path, {});
  EXPECT_THAT(read_proven({}).error, HasSubstr("content after its end marker"));
  fs::rename(early_path, directory / postgres::get_end_marker_name(cursors.back().end_lsn));
  expect_proven_end({}, cursors.back());
  fs::remove(get_path(2));
  EXPECT_THAT(read_proven({}).error, HasSubstr("is missing"));
}

TEST_F(SegmentReaderTest, ShutdownCheckpointProvesTheEndUnlessTheServerIsStartedMeanwhile) {
  postgres::WalWriter writer(cursors.back());
  postgres::Checkpoint checkpoint{
      .redo_lsn = cursors.back().end_lsn, .timeline = 1, .previous_timeline = 1};
  postgres::test_support::append_record(writer,
                                        {postgres::kXlogId, postgres::kXlogShutdownCheckpoint,
                                         postgres::test_support::pack_values(checkpoint)});
  write_file(get_path(2), writer.take_chunk(), checkpoint.redo_lsn.value % kSegmentSize);
  // The versions, the alignment, and the sizes of pages and segments.
  postgres::ControlFileContent fields{};
  for (const auto& [offset, value] :
       std::map<size_t, uint32_t>{{8, 1300},
                                  {12, postgres::get_layouts(15).catalog_version},
                                  {204, 8},
                                  {216, kPageSize},
                                  {220, postgres::kBlocksPerSegment},
                                  {224, kWalPageSize},
                                  {228, kSegmentSize}}) {
    store(&fields[offset], value);
  }
  const TemporaryDirectory data_directory;
  const fs::path control_path = fs::path(data_directory.get_path()) / postgres::kControlFilePath;
  fs::create_directory(control_path.parent_path());
  write_file(control_path, make_shutdown_control_file(fields, checkpoint, {}));
  directory = fs::path(data_directory.get_path()) / "pg_wal";
  fs::create_directory_symlink(temporary.get_path(), directory);
  expect_proven_end({}, writer.get_cursor());

  auto reader = ProvenWalReader::open(directory, cursors[0], {});
  checkpoint.redo_lsn = writer.get_cursor().end_lsn;
  write_file(control_path, make_shutdown_control_file(fields, checkpoint, {}));
  auto chunk = reader->read_chunk();
  while (chunk && *chunk) chunk = reader->read_chunk();
  ASSERT_FALSE(chunk);
  EXPECT_THAT(chunk.error().message, HasSubstr("the server was started"));
}

TEST_F(SegmentReaderTest, TornRecordBeforeTheStatedEndIsAnError) {
  for (const size_t size : {size_t{20000}, 2 * kWalPageSize, size_t{0}}) {
    fs::resize_file(get_path(2), size);
    const ReadOutcome outcome = read_proven({.until_lsn = cursors.back().end_lsn});
    EXPECT_EQ(outcome.cursor, find_cursor(2 * kSegmentSize + size));
    EXPECT_THAT(outcome.error, HasSubstr("beyond the end of the WAL"));
  }
}

TEST_F(SegmentReaderTest, StatedEndMayBeAPageBoundaryWithinAnUnfinishedRecord) {
  const size_t offset = 2 * kSegmentSize + 2 * kWalPageSize;
  fs::resize_file(get_path(2), 2 * kWalPageSize);
  expect_proven_end({.until_lsn = kStartLsn + offset}, find_cursor(offset));
}

TEST_F(SegmentReaderTest, CompleteSegmentsEndWithTheLastSegment) {
  const ProvenWalReader::Options options{.has_complete_segments = true};
  EXPECT_THAT(read_proven(options).error, HasSubstr("if the last segment is unfinished"));
  fs::remove(get_path(2));
  expect_proven_end(options, find_cursor(2 * kSegmentSize));
  fs::rename(get_path(1), get_path(1) + ".partial");
  EXPECT_THAT(read_proven(options).error, HasSubstr("000000010000000000000005.partial"));
  write_file(get_path(1), get_segment(1).first(kSegmentSize - kWalPageSize));
  EXPECT_THAT(read_proven(options).error, HasSubstr("has no WAL at offset"));
  fs::remove(get_path(0));
  EXPECT_THAT(read_proven(options).error, HasSubstr("gap"));
}

TEST_F(SegmentReaderTest, NoFlippedBitInTheLastPageOfAnArchiveOmitsARecordSilently) {
  fs::remove(get_path(1));
  fs::remove(get_path(2));
  const WalCursor end_cursor = find_cursor(kSegmentSize);
  const size_t record_offset = end_cursor.last_record_lsn - kStartLsn;
  for (const size_t header_offset : {kSegmentSize - kWalPageSize, record_offset}) {
    for (size_t bit_index = 0; bit_index < 8 * sizeof(postgres::RecordHeader); ++bit_index) {
      const size_t offset = header_offset + bit_index / 8;
      const std::array<uint8_t, 1> damaged{
          static_cast<uint8_t>(get_segment(0)[offset] ^ (1U << bit_index % 8))};
      write_file(get_path(0), damaged, offset);
      const ReadOutcome outcome = read_proven({.has_complete_segments = true});
      EXPECT_TRUE(!outcome.error.empty() || outcome.cursor == end_cursor) << "offset=" << offset;
      write_file(get_path(0), get_segment(0).subspan(offset, 1), offset);
    }
  }
}

TEST_F(SegmentReaderTest, SiblingTimelinesAreAmbiguousAfterTheirFork) {
  write_file(directory / "00000002.history",
             to_bytes(fmt::format("1\t{}\n", cursors[400].end_lsn)));
  write_file(directory / "00000003.history",
             to_bytes(fmt::format("1\t{}\n", cursors[500].end_lsn)));
  const ReadOutcome outcome = read_proven({.has_complete_segments = true});
  EXPECT_EQ(outcome.cursor, cursors[0]);
  EXPECT_THAT(outcome.error, AllOf(HasSubstr("ambiguous"), HasSubstr("--timeline")));
  expect_proven_end({.until_lsn = cursors[400].end_lsn}, cursors[400]);
  expect_proven_end({.has_complete_segments = true, .timeline = 3}, cursors[500]);
}

TEST_F(SegmentReaderTest, NamesTheCompressionOfAnArchive) {
  const std::string checksum = "-" + std::string(40, 'a');
  for (const auto& [suffix, cause] : std::map<std::string, std::string>{{".gz.partial", "gzip"},
                                                                        {".zst", "zstd"},
                                                                        {checksum + ".lz4", "LZ4"},
                                                                        {checksum, "pgBackRest"}}) {
    write_file(get_path(3) + suffix, {});
    EXPECT_THAT(read_all({}).error, HasSubstr(cause));
    fs::remove(get_path(3) + suffix);
  }
  write_file(get_path(0), to_bytes("BZh9"));
  EXPECT_THAT(read_all({}).error, HasSubstr("bzip2"));
  write_file(directory / "00000002.history.xz", {});
  EXPECT_THAT(read_all({}).error, HasSubstr("with xz"));
  fs::create_directory(directory / "0000000100000000");
  write_file(directory / "0000000100000000" / ("000000010000000000000009" + checksum + ".lz4"), {});
  EXPECT_THAT(read_all({}).error, HasSubstr("LZ4"));
}

TEST_F(SegmentReaderTest, RefusesAMissingSegment) {
  fs::remove(get_path(1));
  expect_refusal_at(kSegmentSize, "000000010000000000000005 is missing");
}

TEST_F(SegmentReaderTest, RefusesAMissingFirstSegment) {
  fs::remove(get_path(0));
  expect_refusal_at(0, "000000010000000000000004 is missing");
}

TEST_F(SegmentReaderTest, RefusesATruncatedSegment) {
  fs::resize_file(get_path(1), 100000);
  expect_refusal_at(kSegmentSize + 100000, "has no WAL at offset 100000");
}

TEST_F(SegmentReaderTest, RefusesAZeroedPageInTheLastSegment) {
  write_file(get_path(2), zeros, 10 * kWalPageSize);
  expect_refusal_at(2 * kSegmentSize + 10 * kWalPageSize, "gap");
}

TEST_F(SegmentReaderTest, RefusesZerosFromARecordToTheEndOfItsPage) {
  const uint64_t offset = cursors[100].end_lsn - kStartLsn;
  write_file(get_path(0), ByteSpan(zeros).subspan(offset % kWalPageSize), offset);
  expect_refusal_at(offset, "gap");
}

TEST_F(SegmentReaderTest, RefusesARecycledSegmentInTheMiddle) {
  write_file(get_path(1), get_segment(0));
  expect_refusal_at(kSegmentSize, "gap");
}

TEST_F(SegmentReaderTest, RefusesACorruptRecord) {
  write_file(get_path(1), to_bytes("damage"), 5000);
  expect_refusal_at(kSegmentSize + 5000, "CRC");
}

TEST_F(SegmentReaderTest, RefusesAnotherClusterAndADivergedHistory) {
  WalCursor cursor = cursors[400];
  ++cursor.last_record_crc;
  EXPECT_THAT(read_all(cursor).error, HasSubstr("diverged history"));
  ++cursor.system_identifier;
  EXPECT_THAT(read_all(cursor).error, HasSubstr("another cluster"));
}

TEST_F(SegmentReaderTest, IgnoresSegmentsOfAnEarlierClusterOnlyBeforeTheCursor) {
  const auto replace_system_identifier = [&](size_t index) {
    write_file(get_path(index), to_bytes("foreign!"),
               offsetof(postgres::WalSegmentHeader, system_identifier));
  };
  const WalCursor cursor = find_cursor(3 * kSegmentSize / 2);
  replace_system_identifier(0);
  expect_whole_stream(cursor);
  EXPECT_THAT(read_all(find_cursor(kSegmentSize / 2)).error, HasSubstr("another cluster"));
  replace_system_identifier(2);
  EXPECT_THAT(read_all(cursor).error, HasSubstr("another cluster"));
  fs::remove(get_path(1));
  fs::remove(get_path(2));
  EXPECT_THAT(read_all(cursor).error, HasSubstr("another cluster"));
}

TEST_F(SegmentReaderTest, RefusesCompressedSegmentsAndAnEmptyDirectory) {
  fs::rename(get_path(2), get_path(2) + ".gz");
  EXPECT_THAT(read_all({}).error, HasSubstr("compressed"));
  directory /= "empty";
  fs::create_directory(directory);
  EXPECT_THAT(read_all({}).error, HasSubstr("no WAL segment files"));
}

// A dangling link is listed but cannot be opened, like a file that is removed after the listing.
TEST_F(SegmentReaderTest, IgnoresAnOldSegmentThatIsRecycledAfterTheListing) {
  fs::remove(get_path(0));
  fs::create_symlink("absent", get_path(0));
  expect_whole_stream(find_cursor(3 * kSegmentSize / 2));
}

TEST_F(SegmentReaderTest, WaitsForAHistoryFileThatIsBeingReplaced) {
  fs::create_symlink("replacement", directory / "00000002.history");
  write_file(directory / "copy", to_bytes(fmt::format("1\t{}\n", cursors.back().end_lsn)));
  const std::jthread standby([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    fs::rename(directory / "copy", directory / "replacement");
  });
  expect_whole_stream(cursors[0]);
}

TEST_F(SegmentReaderTest, FollowsTheNewestTimelineUnlessAnotherIsSelected) {
  const WalCursor fork_cursor = cursors[400];
  const uint64_t fork_offset = (fork_cursor.end_lsn - kStartLsn) % kSegmentSize;
  WalCursor new_cursor = fork_cursor;
  new_cursor.timeline = 2;
  postgres::WalWriter writer(new_cursor);
  postgres::test_support::append_record(writer,
                                        {postgres::kXlogId, postgres::kXlogEndOfRecovery,
                                         postgres::test_support::pack_values(int64_t{0}, 2U, 1U)});
  append_record(writer, postgres::test_support::make_message(20000));
  write_file(get_path(1, 2), get_segment(1).first(fork_offset));
  write_file(get_path(1, 2), writer.take_chunk(), fork_offset);
  EXPECT_THAT(read_all(cursors[0]).error, HasSubstr("00000002.history"));

  write_file(directory / "00000002.history", to_bytes(fmt::format("1\t{}\n", fork_cursor.end_lsn)));
  for (const WalCursor& cursor : {WalCursor{}, cursors[0], fork_cursor}) {
    const ReadOutcome outcome = read_all(cursor);
    EXPECT_EQ(outcome.cursor, writer.get_cursor());
    EXPECT_EQ(outcome.error, "");
  }
  EXPECT_THAT(read_all(cursors[401]).error, HasSubstr("diverged history"));
  EXPECT_EQ(read_all(cursors[401], {.timeline = 1}).cursor, cursors.back());
}

}  // namespace
}  // namespace pagestore::wal_source
