#include "postgres/data_directory.h"

#include <gmock/gmock.h>

#include "base/blocking_file.h"
#include "net/temporary_directory.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

TEST(DataDirectoryTest, SegmentPathsRoundTrip) {
  const std::vector<std::pair<ForkSegment, std::string>> cases{
      {{{{{1663, 5}, 16384}, Fork::kMain}, 0}, "base/5/16384"},
      {{{{{1664, 0}, 1262}, Fork::kVm}, 0}, "global/1262_vm"},
      {{{{{16400, 4294967295}, 4294967295}, Fork::kFsm}, 12},
       "pg_tblspc/16400/PG_15_202209061/4294967295/4294967295_fsm.12"}};
  for (const auto& [segment, path] : cases) {
    EXPECT_EQ(get_segment_path(segment, 15), path);
    EXPECT_EQ(parse_segment_path(path, 15), segment);
  }
}

TEST(DataDirectoryTest, OtherFilesAreNotSegments) {
  for (const char* path :
       {"base/5/t3_16384", "base/5/PG_VERSION", "base/5/16384_map", "base/5/16384.",
        "base/5/016384", "base/5/16384.99999", "base/5/4294967296", "global/pg_control",
        "pg_xact/0000", "base/pgsql_tmp/1", "pg_tblspc/16400/PG_14_202107181/5/16384", ""}) {
    EXPECT_EQ(parse_segment_path(path, 15), std::nullopt) << path;
  }
}

TEST(DataDirectoryTest, WriterDividesPagesAtTheSegmentBoundary) {
  const TemporaryDirectory temporary;
  const fs::path directory = temporary.get_path();
  const auto writer = DataDirectoryWriter::create(directory, 15).value();
  const ForkId fork_id{{{1663, 5}, 16384}, Fork::kMain};
  ASSERT_TRUE(writer.create_fork(fork_id, kBlocksPerSegment + 2));
  Bytes pages;
  std::fill_n(pages.extend(kPageSize), kPageSize, 1);
  std::fill_n(pages.extend(kPageSize), kPageSize, 2);
  ASSERT_TRUE(writer.write_pages(make_page_key(fork_id, kBlocksPerSegment - 1), pages));

  const auto first = BlockingFile::open(directory / "base/5/16384").value();
  std::array<uint8_t, 2> last_bytes{};
  EXPECT_EQ(first.read_at(kGiB - 1, last_bytes).value(), 1);
  EXPECT_EQ(last_bytes[0], 1);
  const Bytes second = read_whole_file(directory / "base/5/16384.1").value();
  ASSERT_EQ(second.size(), 2 * kPageSize);
  EXPECT_EQ(second[kPageSize - 1], 2);
  EXPECT_EQ(second[kPageSize], 0);
  EXPECT_EQ(DataDirectoryWriter::create(directory, 15).error().code, ErrorCode::kAlreadyExists);
}

}  // namespace
}  // namespace pagestore::postgres
