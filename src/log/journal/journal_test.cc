#include "log/journal/journal.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "log/journal/journal_replay.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

constexpr const char* kFirstSegmentPath = "journal/segment-00000001";

// The key of a record is its number, from 1, and determines its payload.
class JournalFixture : public JournalVisitor {
 public:
  explicit JournalFixture(uint64_t seed = 1) : simulator(seed), node(simulator.add_node("node")) {
    spdlog::set_level(spdlog::level::off);
    options_.max_concurrent_writes = 4;
    reopen();
  }

  // Creates a journal that is not open yet.
  void restart_node(CrashKind kind = CrashKind::kPowerLoss, std::string_view disk_uuid = "uuid") {
    node.crash(kind, [this] { journal.reset(); });
    records.clear();
    damage_count = suspect_count = 0;
    journal = std::make_unique<Journal>(node.get_runtime(), "journal", disk_uuid, options_);
  }

  void reopen(CrashKind kind = CrashKind::kPowerLoss, std::string_view disk_uuid = "uuid") {
    restart_node(kind, disk_uuid);
    CHECK(simulator.run_task(journal->open(*this)));
    last_key = records.empty() ? 0 : records.back().key;
  }

  static Buffer make_payload(uint64_t key, size_t byte_count) {
    Bytes bytes(byte_count);
    std::ranges::fill(bytes, static_cast<uint8_t>(key));
    return bytes;
  }
  Journal::Ticket append(size_t byte_count, size_t metadata_bytes = 10) {
    const uint64_t key = ++last_key;
    return journal->append(key, make_payload(key, metadata_bytes), make_payload(key, byte_count),
                           [this, key](auto&&...) { durable_key = key; });
  }
  void append_durably(size_t record_count) {
    for (size_t index = 0; index < record_count; ++index) {
      simulator.run_task(journal->wait_until_durable(append(1000)));
    }
  }

  void expect_consecutive_records() {
    for (size_t index = 0; index < records.size(); ++index) {
      ASSERT_EQ(records[index].key, records.front().key + index);
      const auto payloads = simulator.run_task(journal->read_payloads({records[index].location}));
      ASSERT_EQ(payloads[0].value(), make_payload(records[index].key, payloads[0]->size()));
    }
  }

  Simulator simulator;
  SimulatedNode& node;
  std::vector<JournalRecord> records;
  size_t damage_count = 0;
  size_t suspect_count = 0;
  uint64_t last_key = 0;
  uint64_t durable_key = 0;

 private:
  Status on_record(const JournalRecord& record, bool is_payload_suspect) override {
    records.push_back(record);
    suspect_count += is_payload_suspect;
    return {};
  }
  void on_damage() override { ++damage_count; }

  LogOptions options_ = make_tiny_log_options();

 public:
  std::unique_ptr<Journal> journal;
};

TEST(JournalTest, CrashKeepsPrefixWithEveryDurableRecordAndReportsNoDamage) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    JournalFixture fixture(seed);
    RandomSource& random = fixture.simulator.get_random_source();
    for (int round = 0; round < 6; ++round) {
      fixture.node.get_disk().get_faults() = {
          .max_latency = 2ms, .write_failure_probability = seed % 2 == 0 ? 0.05 : 0};
      for (int step = 0; step < 20; ++step) {
        fixture.append(random.draw_below(random.draw_boolean(0.05) ? 200'000 : 5000),
                       random.draw_below(random.draw_boolean(0.05) ? 100'000 : 200));
        fixture.simulator.run_for(random.draw_duration(0s, 5ms));
      }
      fixture.node.get_disk().get_faults() = {};
      fixture.reopen(static_cast<CrashKind>(random.draw_below(3)));
      ASSERT_GE(fixture.last_key, fixture.durable_key);
      ASSERT_EQ(fixture.records.size(), fixture.last_key);
      ASSERT_EQ(fixture.damage_count + fixture.suspect_count, 0);
      fixture.expect_consecutive_records();
      fixture.durable_key = fixture.last_key;
    }
  }
}

TEST(JournalTest, NextSequenceJumpsOverSkippedSegmentsAfterFailedFirstWrite) {
  constexpr uint64_t kSkippedSequence = uint64_t{1} << 32;
  JournalFixture fixture;
  Journal& journal = *fixture.journal;
  fixture.append_durably(1);
  const uint64_t live_sequence = journal.get_last_sequence();
  journal.skip_segments(kSkippedSequence);
  fixture.append(1000);
  while (journal.get_last_sequence() == live_sequence)
    fixture.simulator.run_task(journal.wait_for_growth());
  fixture.node.get_disk().get_faults().write_failure_probability = 1;
  fixture.simulator.run_for(1s);
  ASSERT_THAT(journal.get_live_sequences(), testing::ElementsAre(live_sequence));

  const uint64_t last_sequence = journal.get_last_sequence();
  ASSERT_GT(last_sequence, kSkippedSequence);
  EXPECT_EQ(journal.find_next_sequence(live_sequence), last_sequence);
  EXPECT_EQ(journal.find_next_sequence(last_sequence), last_sequence + 1);
}

TEST(JournalTest, RestartOnFullDiskContinuesLastSegmentWithoutItsTornTail) {
  for (uint64_t seed = 1; seed <= 500; ++seed) {
    SCOPED_TRACE(seed);
    JournalFixture fixture(seed);
    RandomSource& random = fixture.simulator.get_random_source();
    fixture.append_durably(1);
    fixture.simulator.run_for(1s);
    fixture.node.get_disk().get_faults() = {.max_latency = 2ms, .capacity_bytes = 0};
    fixture.reopen();
    // The only spare file has space for 16 frames.
    for (const int concurrent_frame_count : {4, 0, 4, 0, 2, 0}) {
      fixture.append(1000);
      fixture.simulator.run_for(1s);
      ASSERT_EQ(fixture.durable_key, fixture.last_key);
      for (int index = 0; index < concurrent_frame_count; ++index) {
        fixture.append(1000);
        fixture.journal->flush();
      }
      fixture.simulator.run_for(random.draw_duration(0s, 2ms));
      const uint64_t appended_key = fixture.last_key;
      fixture.reopen(static_cast<CrashKind>(random.draw_below(3)));
      ASSERT_GE(fixture.last_key, fixture.durable_key);
      ASSERT_LE(fixture.last_key, appended_key);
      ASSERT_EQ(fixture.records.size(), fixture.last_key);
      ASSERT_EQ(fixture.damage_count + fixture.suspect_count, 0);
      fixture.expect_consecutive_records();
    }
  }
}

TEST(JournalTest, RecycledSegmentShowsNoStaleRecord) {
  JournalFixture fixture;
  for (int round = 0; round < 20; ++round) {
    fixture.append_durably(21);
    while (fixture.journal->find_oldest_closed_segment()) fixture.journal->release_oldest_segment();
  }
  fixture.append_durably(1);
  auto paths = fixture.node.get_disk().get_file_paths();
  std::erase(paths, "journal/durable-end");
  EXPECT_LE(paths.size(), 4);
  fixture.reopen();
  EXPECT_EQ(fixture.last_key, 421);
  EXPECT_LE(fixture.records.size(), 17);
  EXPECT_EQ(fixture.damage_count, 0);
  fixture.expect_consecutive_records();
}

TEST(JournalTest, CorruptionIsReportedAndLaterRecordsAreKept) {
  struct Case {
    const char* path;
    uint64_t offset;
    bool is_in_payload;
  };
  for (const auto& [path, offset, is_in_payload] : {
           Case{"journal/segment-00000001", 8192 + 500, true},
           Case{"journal/segment-00000001", 8192 + 1085, false},    // The directory.
           Case{"journal/segment-00000001", 15 * 4096 + 9, false},  // The last header.
           Case{"journal/segment-00000002", 9, false},  // The first header of the last segment.
       }) {
    SCOPED_TRACE(offset);
    JournalFixture fixture;
    fixture.append_durably(20);
    fixture.node.get_disk().flip_bit(path, offset);
    fixture.reopen();
    EXPECT_EQ(fixture.last_key, 20);
    EXPECT_EQ(fixture.records.size(), is_in_payload ? 20 : 19);
    EXPECT_EQ(fixture.suspect_count > 0, is_in_payload);
    EXPECT_EQ(fixture.damage_count > 0, !is_in_payload);
  }
}

TEST(JournalTest, MissingSegmentIsDamage) {
  for (const char* path : {"journal/segment-00000001", "journal/segment-00000002"}) {
    JournalFixture fixture;
    fixture.append_durably(40);
    ASSERT_TRUE(fixture.simulator.run_task(fixture.node.get_disk().remove(path)));
    fixture.reopen(CrashKind::kProcessKill);
    EXPECT_EQ(fixture.damage_count, 1);
    EXPECT_EQ(fixture.records.size(), 24);
  }
}

TEST(JournalTest, DamagedLastFrameIsNotATornTail) {
  // The payload, the directory and the header.
  for (const uint64_t offset : {500, 1085, 9}) {
    SCOPED_TRACE(offset);
    JournalFixture fixture;
    fixture.append_durably(3);
    fixture.node.get_disk().flip_bit("journal/segment-00000001", 8192 + offset);
    fixture.reopen();
    EXPECT_EQ(fixture.suspect_count + fixture.damage_count, 1);
    fixture.append_durably(1);
    fixture.reopen();
    EXPECT_EQ(fixture.suspect_count + fixture.damage_count, 1);
  }
}

TEST(JournalTest, FailingEndWriteStopsLaterFramesAndIsUnhealthy) {
  JournalFixture fixture;
  fixture.append_durably(1);
  fixture.simulator.run_for(1s);
  fixture.simulator.run_task(fixture.journal->wait_until_synced(fixture.append(1000)));
  DiskFaults& faults = fixture.node.get_disk().get_faults();
  faults.write_failure_probability = 1;
  fixture.simulator.run_for(5s);
  EXPECT_FALSE(fixture.journal->is_healthy());
  faults.write_failure_probability = 0;
  fixture.append(1000);
  fixture.simulator.run_for(1ms);  // The write of the end is not repeated yet.
  EXPECT_EQ(fixture.durable_key, 2);
  fixture.simulator.run_for(2s);
  EXPECT_EQ(fixture.durable_key, 3);
  EXPECT_TRUE(fixture.journal->is_healthy());
}

TEST(JournalTest, TruncatedNewestSegmentOrEndFileIsDamage) {
  for (const auto& [path, byte_count] :
       {std::pair("journal/segment-00000002", 0), std::pair("journal/segment-00000002", 8192),
        std::pair("journal/durable-end", 0)}) {
    SCOPED_TRACE(fmt::format("path={} byte_count={}", path, byte_count));
    JournalFixture fixture;
    fixture.append_durably(20);
    SimulatedDisk& disk = fixture.node.get_disk();
    disk.replace_content(path, Bytes(disk.read_file(path)->get_slice(0, byte_count)));
    fixture.reopen();
    EXPECT_EQ(fixture.damage_count, 1);
    fixture.reopen();
    EXPECT_EQ(fixture.damage_count, 1);
    fixture.append_durably(1);
    fixture.reopen();
    EXPECT_EQ(fixture.damage_count, 1);
  }
}

TEST(JournalTest, TransientReadErrorsAtTheStartAreNoDamage) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    JournalFixture fixture(seed);
    fixture.append_durably(20);
    fixture.restart_node();
    fixture.node.get_disk().get_faults().read_failure_probability = 0.2;
    while (!fixture.simulator.run_task(fixture.journal->open(fixture))) fixture.records.clear();
    ASSERT_EQ(fixture.damage_count, 0);
    ASSERT_EQ(fixture.records.size(), 20);
  }
}

TEST(JournalTest, LaterVersionIsRefusedAndDamagedVersionIsDamage) {
  const std::string path = "journal/segment-00000001";
  JournalFixture fixture;
  fixture.append_durably(40);
  SimulatedDisk& disk = fixture.node.get_disk();
  Bytes segment(disk.read_file(path).value());
  auto header = load<FrameHeader>(segment.data());
  header.version = FrameHeader::kVersion + 1;
  std::memcpy(segment.data(), &header, sizeof(header));
  disk.replace_content(path, Bytes(segment));
  fixture.reopen(CrashKind::kProcessKill);
  EXPECT_GT(fixture.damage_count, 0);

  header.header_crc = compute_crc32c(ByteSpan(segment).first(offsetof(FrameHeader, header_crc)),
                                     compute_crc32c(to_bytes("uuid")));
  std::memcpy(segment.data(), &header, sizeof(header));
  fixture.node.crash(CrashKind::kProcessKill, [&] { fixture.journal.reset(); });
  disk.replace_content(path, Bytes(segment));
  const LogOptions options = make_tiny_log_options();
  Journal journal(fixture.node.get_runtime(), "journal", "uuid", options);
  EXPECT_EQ(fixture.simulator.run_task(journal.open(fixture)).error().code,
            ErrorCode::kUnsupportedFormat);
  EXPECT_EQ(disk.read_file(path).value(), Buffer(std::move(segment)));
}

// Applies change to the first frame of the first segment, and gives it valid checksums.
void rewrite_first_frame(SimulatedDisk& disk,
                         const std::function<void(FrameHeader&, uint8_t* directory)>& change) {
  Bytes segment(disk.read_file(kFirstSegmentPath).value());
  auto header = load<FrameHeader>(segment.data());
  uint8_t* directory = segment.data() + sizeof(header) + header.payload_bytes;
  change(header, directory);
  header.directory_crc = compute_crc32c({directory, header.directory_bytes});
  store(segment.data(), header);
  header.header_crc = compute_crc32c(ByteSpan(segment).first(offsetof(FrameHeader, header_crc)),
                                     compute_crc32c(to_bytes("uuid")));
  store(segment.data(), header);
  disk.replace_content(kFirstSegmentPath, std::move(segment));
}

TEST(JournalTest, IntactFrameThatDoesNotDecodeIsRefusedAndKept) {
  for (const bool has_malformed_directory : {false, true}) {
    JournalFixture fixture;
    fixture.append_durably(1);  // Its metadata is no ReplicaRecord.
    fixture.node.crash(CrashKind::kProcessKill, [&] { fixture.journal.reset(); });
    SimulatedDisk& disk = fixture.node.get_disk();
    rewrite_first_frame(disk, [&](FrameHeader& header, uint8_t* directory) {
      header.version = 2;
      if (has_malformed_directory) *directory = 0;  // The record count.
    });
    const Buffer segment = disk.read_file(kFirstSegmentPath).value();

    const LogOptions options = make_tiny_log_options();
    Journal journal(fixture.node.get_runtime(), "journal", "uuid", options);
    JournalReplay replay;
    const Status status = fixture.simulator.run_task(journal.open(replay));
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().code, ErrorCode::kUnsupportedFormat);
    EXPECT_THAT(status.error().message, testing::HasSubstr(" version=2"));
    EXPECT_THAT(status.error().message,
                testing::HasSubstr(has_malformed_directory ? "frame directory" : "key=1"));
    EXPECT_EQ(disk.read_file(kFirstSegmentPath).value(), segment);
  }
}

TEST(JournalTest, RestartOnFullDiskContinuesNoSegmentOfAnEarlierVersion) {
  JournalFixture fixture;
  fixture.append_durably(1);
  fixture.simulator.run_for(1s);
  SimulatedDisk& disk = fixture.node.get_disk();
  rewrite_first_frame(disk, [](FrameHeader& header, uint8_t*) { header.version = 2; });
  // The first segment is not preallocated, so a full disk alone would prevent its continuation.
  Bytes padded_segment(disk.read_file(kFirstSegmentPath).value());
  padded_segment.append(
      std::vector<uint8_t>(make_tiny_log_options().segment_bytes - padded_segment.size()));
  disk.replace_content(kFirstSegmentPath, std::move(padded_segment));
  const Buffer segment = disk.read_file(kFirstSegmentPath).value();
  disk.replace_content("journal/segment-00000002", Buffer());  // The only spare file.
  disk.get_faults() = {.capacity_bytes = 0};
  fixture.reopen();
  disk.get_faults() = {};
  fixture.append_durably(1);
  EXPECT_EQ(disk.read_file(kFirstSegmentPath).value(), segment);
  fixture.reopen();
  EXPECT_EQ(fixture.records.size(), 2);
}

TEST(JournalTest, FramesOfAnotherDiskAreIgnored) {
  JournalFixture fixture;
  fixture.append_durably(3);
  fixture.reopen(CrashKind::kPowerLoss, "other");
  EXPECT_TRUE(fixture.records.empty());
}

TEST(JournalTest, FullDiskIsUnhealthyUntilSpaceReturns) {
  JournalFixture fixture;
  fixture.node.get_disk().get_faults().capacity_bytes = 128 * kKiB;
  const Journal::Ticket ticket = fixture.append(300 * kKiB);
  fixture.simulator.run_for(10s);
  EXPECT_FALSE(fixture.journal->is_healthy());
  EXPECT_EQ(fixture.durable_key, 0);
  fixture.node.get_disk().get_faults() = {};
  fixture.simulator.run_task(fixture.journal->wait_until_durable(ticket));
  EXPECT_TRUE(fixture.journal->is_healthy());
  fixture.reopen();
  EXPECT_EQ(fixture.records.size(), 1);
  fixture.expect_consecutive_records();
}

}  // namespace
}  // namespace pagestore
