#include "log/archive/archive.h"

#include <gtest/gtest.h>

#include "log/archive/archive_release.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

constexpr DatabaseId kDatabaseId{1};

class ArchiveTest : public testing::TestWithParam<Compression> {
 protected:
  // Returns the number of entries whose read fails. The others must be intact.
  size_t count_corrupt_entries() {
    Archive archive(node_.get_runtime(), node_.get_object_store(), options_);
    size_t corrupt_count = 0;
    for (size_t index = 1; index <= payloads_.size(); ++index) {
      const auto result = simulator_.run_task(archive.read_payloads(kDatabaseId, index, 1));
      if (result) {
        EXPECT_EQ(result->front(), payloads_[index - 1]);
      } else {
        EXPECT_EQ(result.error().code, ErrorCode::kCorruption);
        ++corrupt_count;
      }
    }
    return corrupt_count;
  }

  Simulator simulator_;
  SimulatedNode& node_ = simulator_.add_node("log");
  const LogOptions options_{.archive_compression = GetParam()};
  const std::vector<Buffer> payloads_{
      Buffer::copy_from(to_bytes("the first payload" + std::string(300, 'a'))),
      Buffer::copy_from(to_bytes("the second payload"))};
};

TEST_P(ArchiveTest, FlipOfAnySingleByteIsDetected) {
  Archive archive(node_.get_runtime(), node_.get_object_store(), options_);
  ASSERT_TRUE(simulator_.run_task(archive.write_object(kDatabaseId, {.index = 2}, payloads_)));
  ASSERT_EQ(count_corrupt_entries(), 0);
  Buffer& content = simulator_.get_object_store_state().objects.begin()->second;
  const Buffer intact_content = content;
  for (size_t offset = 0; offset < intact_content.size(); ++offset) {
    Bytes bytes(intact_content);
    bytes[offset] ^= 1;
    content = std::move(bytes);
    EXPECT_GT(count_corrupt_entries(), 0) << "offset=" << offset;
  }
}

TEST_P(ArchiveTest, ReadsOfLargeEntriesTakeTurns) {
  constexpr size_t kReaderCount = 16;
  const LogOptions options{.max_large_reply_bytes = kMiB, .archive_compression = GetParam()};
  Archive archive(node_.get_runtime(), node_.get_object_store(), options);
  const Buffer payload = Buffer::copy_from(to_bytes(std::string(kMinLargePayloadBytes, 'a')));
  ASSERT_TRUE(simulator_.run_task(archive.write_object(kDatabaseId, {.index = 1}, {payload})));
  ASSERT_TRUE(simulator_.run_task(archive.read_payloads(kDatabaseId, 1, 1)));
  uint64_t& call_count = simulator_.get_object_store_state().call_count = 0;
  TaskGroup tasks;
  std::vector<Future<Result<std::vector<Buffer>>>> reads;
  while (reads.size() < kReaderCount) {
    reads.push_back(
        start_task(node_.get_runtime(), tasks, archive.read_payloads(kDatabaseId, 1, 1)));
  }
  for (size_t index = 0; index < kReaderCount; ++index) {
    ASSERT_EQ(simulator_.run_task(std::move(reads[index])).value().front(), payload);
    ASSERT_LE(call_count, index + 2);
  }
}

// After a revert of the log's disks, the store still has the objects of the abandoned history.
TEST_P(ArchiveTest, EntryOnWhichOverlappingObjectsDisagreeIsRefused) {
  Archive archive(node_.get_runtime(), node_.get_object_store(), options_);
  const Buffer& common = payloads_[0];
  const Buffer& current = payloads_[1];
  const Buffer abandoned = Buffer::copy_from(to_bytes("an abandoned payload"));
  const auto write_object = [&](uint64_t last_index, std::vector<Buffer> payloads) {
    ASSERT_TRUE(simulator_.run_task(
        archive.write_object(kDatabaseId, {.index = last_index}, std::move(payloads))));
  };
  const auto read_payloads = [&](uint64_t index) {
    return simulator_.run_task(archive.read_payloads(kDatabaseId, index, kMiB));
  };
  write_object(4, {common, common, abandoned, abandoned});
  write_object(2, {common});
  write_object(1, {common});
  EXPECT_EQ(read_payloads(1).value(), std::vector{common});
  EXPECT_EQ(read_payloads(2).value(), std::vector{common});

  write_object(3, {common, current});
  EXPECT_EQ(read_payloads(2).value(), std::vector{common});
  const auto refusal = read_payloads(3);
  ASSERT_FALSE(refusal);
  EXPECT_EQ(refusal.error().code, ErrorCode::kUnavailable);

  const auto range = archive.make_range(kDatabaseId, 1, {.index = 4});
  ASSERT_TRUE(simulator_.run_task(archive.remove_objects({range})));
  EXPECT_EQ(read_payloads(3).value(), std::vector{current});
}

TEST_P(ArchiveTest, ReleaseDoesNotTakeTheLsnOfAnAbandonedObject) {
  Archive archive(node_.get_runtime(), node_.get_object_store(), options_);
  const auto write_object = [&](Lsn last_lsn, std::vector<Buffer> payloads) {
    const LogPosition position{.index = payloads.size(), .lsn = last_lsn};
    ASSERT_TRUE(
        simulator_.run_task(archive.write_object(kDatabaseId, position, std::move(payloads))));
  };
  write_object(Lsn{100}, {payloads_[0], payloads_[0]});
  write_object(Lsn{900}, {payloads_[0], payloads_[1], payloads_[1]});
  const ReleaseLogRequest request{kDatabaseId, 10, Lsn{500}};
  const auto release = simulator_.run_task(find_release_range(archive, request, 1));
  ASSERT_FALSE(release);
  EXPECT_EQ(release.error().code, ErrorCode::kUnavailable);
}

class ArchiveScanTest : public testing::Test {
 protected:
  static constexpr uint64_t kObjectEntryCount = 16;
  static constexpr uint64_t kEntryCount = 64 * kObjectEntryCount;
  static constexpr size_t kEntryBytes = 2 * kKiB;
  static constexpr Duration kLatency = 40ms;

  ArchiveScanTest() {
    for (uint64_t end = kObjectEntryCount; end <= kEntryCount; end += kObjectEntryCount) {
      write_object(end - kObjectEntryCount + 1, end);
    }
    store_.faults.min_latency = store_.faults.max_latency = kLatency;
    store_.call_count = 0;
  }

  static Buffer make_payload(uint64_t index) {
    return Buffer::copy_from(to_bytes(fmt::format("{:{}}", index, kEntryBytes)));
  }

  // The entries differ from the expected ones if index_offset is not 0.
  void write_object(uint64_t first_index, uint64_t last_index, uint64_t index_offset = 0) {
    std::vector<Buffer> payloads;
    for (uint64_t index = first_index; index <= last_index; ++index) {
      payloads.push_back(make_payload(index + index_offset));
    }
    ASSERT_TRUE(
        simulator_.run_task(archive_.write_object(kDatabaseId, {.index = last_index}, payloads)));
  }

  Status scan_entries(uint64_t first_index, uint64_t last_index,
                      uint64_t archived_index = kEntryCount) {
    for (uint64_t index = first_index; index <= last_index; ++index) {
      ASSIGN_OR_RETURN(const auto payloads, simulator_.run_task(archive_.scan_payloads(
                                                kDatabaseId, index, kEntryBytes, archived_index)));
      EXPECT_EQ(payloads, std::vector{make_payload(index)});
    }
    return {};
  }

  Simulator simulator_;
  ObjectStoreState& store_ = simulator_.get_object_store_state();
  SimulatedNode& node_ = simulator_.add_node("log");
  const LogOptions options_{.archive_object_bytes = 33 * kKiB,
                            .archive_compression = Compression::kNone};
  Archive archive_{node_.get_runtime(), node_.get_object_store(), options_};
};

TEST_F(ArchiveScanTest, ScanFetchesEachObjectOnceAndSeveralAtATime) {
  const TimePoint start_time = simulator_.get_time();
  ASSERT_TRUE(scan_entries(1, kEntryCount));
  fmt::print("round_trip_count={}\n", (simulator_.get_time() - start_time) / kLatency);
  EXPECT_LT(store_.call_count, 64 + 8);
  EXPECT_LT((simulator_.get_time() - start_time) / kLatency, 64 / 2);
}

TEST_F(ArchiveScanTest, ReadsWithPausesFetchNothingAhead) {
  for (uint64_t index = 1; index <= kObjectEntryCount; ++index) {
    ASSERT_TRUE(scan_entries(index, index));
    simulator_.run_for(2s);
  }
  EXPECT_EQ(store_.call_count, 2 + kObjectEntryCount);
}

TEST_F(ArchiveScanTest, RepairedObjectReplacesItsPrefetchedCopy) {
  Buffer& content = std::next(store_.objects.begin())->second;
  const Buffer intact_content = std::exchange(content, Buffer::copy_from(Bytes(content.size())));
  ASSERT_TRUE(scan_entries(1, kObjectEntryCount));
  simulator_.run_for(2 * kLatency);
  content = intact_content;
  EXPECT_TRUE(scan_entries(kObjectEntryCount + 1, kEntryCount));
}

// An object of an abandoned history is alone until the present history reaches its indexes.
TEST_F(ArchiveScanTest, ListingIsNotUsedForEntriesThatWereArchivedAfterIt) {
  write_object(kEntryCount + 1, kEntryCount + 4, /*index_offset=*/1000);
  ASSERT_TRUE(scan_entries(1, kEntryCount));
  write_object(kEntryCount + 1, kEntryCount + 2);
  const Status status = scan_entries(kEntryCount + 1, kEntryCount + 1, kEntryCount + 2);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kUnavailable);
}

INSTANTIATE_TEST_SUITE_P(Codecs, ArchiveTest,
                         testing::Values(Compression::kNone, Compression::kLz4,
                                         Compression::kZstd));

}  // namespace
}  // namespace pagestore
