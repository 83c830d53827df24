// Delegation of a busy log, and compression on networks with limited bandwidth.
#include "log/payload_format.h"
#include "log/testing/log_scenario.h"
#include "log/traffic_counters.h"

namespace pagestore::log_testing {
namespace {

constexpr size_t kAppendBytes = 20'000;
constexpr Duration kAppendInterval = 4ms;  // 5 MB/s.
constexpr double kLimitedBytesPerSecond = 8e6;

LogOptions make_options() {
  return {.archive_object_bytes = 128 * kKiB, .link_limit = {.relief_duration = 1s}};
}

class LogDelegationTest : public testing::Test {
 protected:
  // Returns the replicated bytes for each appended byte.
  double append_for(Duration duration) {
    const double earlier_bytes = replicated_bytes.Value();
    const size_t append_count = duration / kAppendInterval;
    for (size_t index = 1; index < append_count; ++index) {
      std::ignore = log_.call_leader(log_.make_append(kAppendBytes));
      log_.simulator.run_for(kAppendInterval);
    }
    log_.append(1, kAppendBytes);
    return (replicated_bytes.Value() - earlier_bytes) /
           static_cast<double>(append_count * kAppendBytes);
  }
  NetworkFaults& get_network_faults() { return log_.simulator.get_network().get_faults(); }
  LogDelegation get_delegation() { return log_.servers[0].worker->get_delegation(kDatabaseId); }
  void limit_links() {
    get_network_faults().host_bytes_per_second = kLimitedBytesPerSecond;
    append_for(1s);
  }
  LogDelegation start_delegation() {
    limit_links();
    append_for(1100ms);
    return get_delegation();
  }

  LogScenario log_{make_options()};
};

TEST_F(LogDelegationTest, BusyLogHasDelegateUntilItHasBeenIdleForThirtySeconds) {
  const LogDelegation delegation = start_delegation();
  EXPECT_TRUE(delegation.secondary_source == "log1" || delegation.secondary_source == "log2");
  EXPECT_NE(delegation.proof_key, 0);
  EXPECT_EQ(log_.servers[2].worker->get_delegation(kDatabaseId), delegation);
  log_.simulator.run_for(28s);
  EXPECT_EQ(get_delegation(), delegation);
  log_.simulator.run_for(3s);
  for (const LogServer& server : log_.servers) {
    EXPECT_EQ(server.worker->get_delegation(kDatabaseId),
              LogDelegation{.proof_key = delegation.proof_key});
  }
}

TEST_F(LogDelegationTest, BusyLogOnFastLinkHasNoDelegate) {
  append_for(3s);
  EXPECT_FALSE(get_delegation().has_delegate());
}

TEST_F(LogDelegationTest, LimitedLinkCausesCompressionUntilItIsFastAndLastingDelegation) {
  limit_links();
  EXPECT_LT(append_for(500ms), 1);
  const LogDelegation delegation = get_delegation();
  EXPECT_EQ(std::set({delegation.primary_source, delegation.secondary_source}),
            std::set<std::string>({"log1", "log2"}));

  get_network_faults().host_bytes_per_second = 0;
  append_for(1500ms);
  EXPECT_GT(append_for(100ms), 2);
  EXPECT_EQ(get_delegation().primary_source, delegation.primary_source);
  log_.restart(1);
  log_.expect_complete_log(1);
}

TEST_F(LogDelegationTest, LongRoundTripsAndSlowDisksAreNoLinkLimit) {
  get_network_faults().min_latency = get_network_faults().max_latency = 10ms;
  for (LogServer& server : log_.servers) server.node.get_disk().get_faults().max_latency = 20ms;
  log_.appoint(1);  // Its links have not seen the short round trips.
  EXPECT_GT(append_for(1s), 2);
  EXPECT_FALSE(get_delegation().has_delegate());
}

TEST_F(LogDelegationTest, FollowerArchivesAndLeaderTakesOverWhenItStalls) {
  const std::string archiver_name = start_delegation().secondary_source;
  NetworkFabric& network = log_.simulator.get_network();
  for (const auto& [blocked_name, duration] :
       {std::pair<std::string, Duration>("log0", 1s), {archiver_name, 4s}}) {
    network.heal();
    network.partition(blocked_name, kObjectStoreHost);
    append_for(200ms);
    const double settled_bytes = archived_bytes.Value();
    append_for(duration);
    EXPECT_GT(archived_bytes.Value(), settled_bytes) << blocked_name;
  }
}

TEST_F(LogDelegationTest, DelegateUploadsNothingWhileLeaderArchives) {
  start_delegation();
  log_.simulator.get_object_store_state().faults.is_unavailable = true;
  append_for(4s);
  EXPECT_TRUE(get_delegation().leader_archives);
  log_.simulator.get_network().partition("log0", kObjectStoreHost);
  log_.simulator.get_object_store_state().faults.is_unavailable = false;
  const double earlier_bytes = archived_bytes.Value();
  append_for(3s);
  EXPECT_EQ(archived_bytes.Value(), earlier_bytes);
  append_for(8s);
  EXPECT_FALSE(get_delegation().leader_archives);
  EXPECT_GT(archived_bytes.Value(), earlier_bytes);
}

TEST_F(LogDelegationTest, UnreachableDelegateIsReplacedByOtherFollower) {
  LogDelegation expected = start_delegation();
  log_.simulator.run_for(27s);
  append_for(3s);
  log_.simulator.get_network().isolate(expected.secondary_source);
  expected.secondary_source = expected.primary_source;
  append_for(2500ms);
  EXPECT_EQ(get_delegation(), expected);
}

TEST_F(LogDelegationTest, LeaderAsksForCompressionAndRefusesInvalidFrames) {
  CompressibleAppendRequest request{kDatabaseId, 1, log_.make_append().entry};
  EXPECT_FALSE(log_.call(request).value().prefers_compression);
  limit_links();
  const Buffer encoding = encode(log_.make_append(kAppendBytes).entry);
  const Buffer frames = compress_entry(encoding).value();
  Bytes overexpanding_frames;
  append_frame(overexpanding_frames, encoding, Compression::kLz4);
  for (const Buffer& invalid :
       {frames.get_slice(0, 100), Buffer(std::move(overexpanding_frames))}) {
    request.entry = invalid;
    EXPECT_EQ(get_error_code(log_.call(request)), ErrorCode::kInvalidArgument);
  }
  request.entry = frames;
  EXPECT_TRUE(log_.call(request).value().prefers_compression);
  log_.restart(1);
  log_.expect_complete_log(1);
}

TEST_F(LogDelegationTest, LeaderAsksForCompressionWhileBytesKeepItsDiskBusy) {
  // Returns the leader's preference after one such append in each millisecond.
  const auto append_entries = [&](size_t append_count, size_t byte_count, Duration disk_latency) {
    log_.servers[0].node.get_disk().get_faults() = {disk_latency, disk_latency};
    for (; append_count > 0; --append_count) {
      std::ignore = log_.call_leader(log_.make_append(byte_count));
      log_.simulator.run_for(1ms);
    }
    const CompressibleAppendRequest request{kDatabaseId, 1, log_.make_append().entry};
    return log_.call(request).value().prefers_compression;
  };
  EXPECT_FALSE(append_entries(1100, 40'000, 100us));
  EXPECT_FALSE(append_entries(1100, 1000, 2ms));
  EXPECT_TRUE(append_entries(1100, 40'000, 2ms));
  EXPECT_FALSE(get_delegation().has_delegate());
  log_.simulator.run_for(3s);
  EXPECT_FALSE(append_entries(0, 0, 2ms));
}

TEST_F(LogDelegationTest, CompressedEntryThatEveryJournalHasLostIsRepairedFromTheArchive) {
  Buffer first_frames;
  for (size_t index = 0; index < 40; ++index) {
    const Buffer frames = compress_entry(encode(log_.make_append(kAppendBytes).entry)).value();
    if (index == 0) first_frames = frames;
    ASSERT_TRUE(log_.call(CompressibleAppendRequest{kDatabaseId, 1, frames}));
  }
  log_.simulator.run_for(1s);
  const Counter& repairs = get_counter("log_repaired_entries_total", "");
  const double initial_repair_count = repairs.Value();
  const std::string path = "data/journal/segment-00000001";
  for (LogServer& server : log_.servers) {
    server.crash();
    const Buffer segment = server.node.get_disk().read_file(path).value();
    const auto stored_frames = std::ranges::search(segment, first_frames);
    ASSERT_FALSE(stored_frames.empty());
    server.node.get_disk().flip_bit(path, stored_frames.begin() - segment.begin());
  }
  for (LogServer& server : log_.servers) server.start();
  log_.appoint(0);
  log_.expect_complete_log(0);
  EXPECT_GE(repairs.Value() - initial_repair_count, 3);
}

TEST(SharedDiskTest, BacklogOfAnOutageSlowsTheWriterWithoutStoppingIt) {
  LogScenario log(
      {.cache_bytes = 32 * kMiB,
       .archive_object_bytes = 128 * kKiB,
       .transferred_object_count = 8,  // The backlog then outlasts the appends.
       .disk_limit = {
           .window_duration = 50ms, .min_busy_fraction = 0.5, .min_bytes_per_second = 0}});
  ObjectStoreState& store = log.simulator.get_object_store_state();
  store.shares_file_system = true;
  store.faults.min_latency = store.faults.max_latency = 200ms;
  for (LogServer& server : log.servers) server.node.get_disk().get_faults() = {2ms, 2ms};
  store.faults.is_unavailable = true;
  log.append(750, 40'000);
  store.faults.is_unavailable = false;
  log.simulator.run_for(2s);

  Duration max_duration{};
  for (int index = 0; index < 100; ++index) {
    const TimePoint start_time = log.simulator.get_time();
    log.append(1, 40'000);
    max_duration = std::max(max_duration, log.simulator.get_time() - start_time);
  }
  EXPECT_GT(max_duration / 1ms, 20);
  EXPECT_LT(max_duration / 1ms, 500);
}

TEST(SharedDiskTest, WriterThatSaturatesTheDiskWaitsOnlyForAWorkingArchive) {
  const Counter& uncached_bytes = get_counter("log_archive_uncached_bytes_total", "");
  for (const bool shares_disk : {false, true}) {
    SCOPED_TRACE(shares_disk);
    LogScenario log(
        {.cache_bytes = 4 * kMiB,
         .archive_object_bytes = 128 * kKiB,
         .disk_limit = {
             .window_duration = 50ms, .min_busy_fraction = 0.5, .min_bytes_per_second = 0}});
    ObjectStoreState& store = log.simulator.get_object_store_state();
    store.shares_file_system = shares_disk;
    store.faults.min_latency = store.faults.max_latency = 200ms;
    // The two writes of a commit take 2 ms.
    for (LogServer& server : log.servers) server.node.get_disk().get_faults() = {1ms, 1ms};
    const double initial_bytes = uncached_bytes.Value();
    log.append(400, 40'000);
    log.simulator.run_for(5s);
    EXPECT_EQ(uncached_bytes.Value() == initial_bytes, shares_disk);

    store.faults.is_unavailable = true;
    const TimePoint start_time = log.simulator.get_time();
    log.append(200, 40'000);
    EXPECT_LT(log.simulator.get_time() - start_time, 200 * 4ms);
  }
}

TEST(PayloadFormatTest, CompressedEntryDecodesAndExpandsByBoundedFactor) {
  postgres::WalWriter writer = make_wal_writer({});
  const Buffer encoded = encode_tagged(
      LogEntry{{.epoch = 1, .index = 1}, {}, AppendEntry{1, 1, make_chunk(writer, 100'000)}});
  const Buffer payload = compress_payload(encoded);
  ASSERT_TRUE(is_compressed_payload(payload));
  EXPECT_FALSE(is_compressed_payload(encoded));
  EXPECT_LT(payload.size(), encoded.size() / 2);
  EXPECT_GE(payload.size() * kMaxEntryExpansion, encoded.size());
  EXPECT_EQ(reproduce_payload(encoded, compute_crc32c(payload)), payload);
  EXPECT_EQ(reproduce_payload(encoded, compute_crc32c(payload) + 1), std::nullopt);
  EXPECT_EQ(encode_tagged(*decode_entry(payload).value()), encoded);
  EXPECT_EQ(get_error_code(decode_entry(payload.get_slice(0, 100))), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace pagestore::log_testing
