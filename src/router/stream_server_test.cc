#include "router/stream_server.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "base/metrics.h"
#include "postgres/wal_test_support.h"
#include "router/frame_transfer.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

using postgres::test_support::append_record;
using postgres::test_support::make_insert;

constexpr DatabaseId kDatabaseId{7};
constexpr uint32_t kStripeSizePages = 1;
constexpr BlockNumber kBlockCount = 40;
const Address kLogAddress = "log:1";

// A log in memory. Each WAL entry changes each of kBlockCount pages once.
class MemoryLog : public LogSource {
 public:
  const LogStatus* find_status(DatabaseId /*database_id*/) override { return &status; }

  uint64_t get_trimmed_index(DatabaseId /*database_id*/) override { return trimmed_index; }

  uint64_t count_journal_bytes(DatabaseId /*database_id*/, uint64_t /*after_index*/) override {
    return journal_bytes;
  }

  Task<Result<std::vector<LogEntryPtr>>> read_entries(DatabaseId /*database_id*/,
                                                      uint64_t first_index,
                                                      size_t max_bytes) override {
    ++read_count;
    std::vector<LogEntryPtr> result;
    size_t byte_count = 0;
    for (const LogEntryPtr& entry : std::span(entries).subspan(first_index - 1)) {
      if (result.size() == max_read_entry_count || (delay_read && byte_count >= max_bytes)) break;
      byte_count += count_entry_bytes(*result.emplace_back(entry));
    }
    if (delay_read) co_await delay_read();
    co_return result;
  }

  void apply_progress(uint64_t /*channel_id*/, const StreamProgress& report) override {
    reporting_shard_ids.insert(report.shard_id);
  }

  void remove_progress(DatabaseId /*database_id*/, uint64_t /*channel_id*/,
                       std::optional<ShardId> shard_id) override {
    std::erase_if(reporting_shard_ids, [&](ShardId id) { return id == shard_id.value_or(id); });
  }

  LogEntryPtr make_wal_entry(postgres::WalWriter& writer, uint64_t epoch,
                             BlockNumber first_block = 0) const {
    const postgres::WalCursor cursor = writer.get_cursor();
    for (BlockNumber block = 0; block < kBlockCount; ++block) {
      append_record(writer, make_insert(first_block + block, 1, "row"));
    }
    return std::make_shared<LogEntry>(
        LogEntry{{epoch, entries.size() + 1, writer.get_cursor().end_lsn},
                 cursor,
                 AppendEntry{.content = WalChunk{cursor.end_lsn, writer.take_chunk()}}});
  }

  LogStatus status{.commit_position = {.lsn = postgres::make_initial_cursor().end_lsn},
                   .map = make_initial_map(4, kStripeSizePages).value()};
  std::vector<LogEntryPtr> entries;
  std::set<ShardId> reporting_shard_ids;
  uint64_t journal_bytes = 0;
  size_t max_read_entry_count = 1;
  size_t read_count = 0;
  std::function<Task<>()> delay_read;  // With it, a read also stops at max_bytes.
  uint64_t trimmed_index = 0;
};

class StreamServerTest : public testing::Test {
 protected:
  struct Stream {
    LogPosition position;
    std::vector<std::pair<Lsn, BlockNumber>> changes;
    uint64_t map_version = 0;
  };

  StreamServerTest() {
    CHECK(log_endpoint->listen(kLogAddress));
    shard_endpoint->handle_notification<StreamFrame>(
        [this](StreamFrame frame, const RpcChannelPtr& /*channel*/) {
          ++frame_count;
          ASSERT_TRUE(decompress_batches(frame));
          if (frame.is_early) return early_positions.push_back(frame.to);
          if (!frame.confirmed_shard_ids.empty()) confirmed_position = frame.to;
          for (const auto& batch : frame.batches) receive(frame, batch.shard_id, batch.pieces);
          for (const ShardId shard_id : frame.idle_shard_ids) receive(frame, shard_id, {});
        });
  }

  void receive(const StreamFrame& frame, ShardId shard_id, ByteSpan pieces) {
    Stream& stream = streams.try_emplace(shard_id, Stream{frame.from}).first->second;
    ASSERT_EQ(frame.from, stream.position);
    stream.position = frame.to;
    if (frame.map) stream.map_version = frame.map->version;
    for (PieceReader reader(pieces); !reader.is_at_end();) {
      Piece piece;
      ASSERT_TRUE(reader.read(piece));
      if (!piece.key.is_size_key()) stream.changes.emplace_back(piece.lsn, piece.key.block);
    }
  }

  LogPosition get_position(uint64_t index) {
    return index > 0 ? log.entries[index - 1]->position : MemoryLog().status.commit_position;
  }

  Future<Result<SubscribeRequest::Response>> subscribe(uint32_t shard_number, uint64_t index,
                                                       bool continues_parent = false,
                                                       bool is_secondary = false) {
    const ShardId shard_id{shard_number};
    if (!continues_parent) streams[shard_id] = {.position = get_position(index)};
    return channel->call(
        SubscribeRequest{kDatabaseId, shard_id, log.status.map.find_shard(shard_id)->range,
                         kStripeSizePages, get_position(index), continues_parent,
                         /*accepts_referral=*/false, is_secondary},
        1s);
  }

  void commit(const LogEntryPtr& entry) {
    server.on_append(kDatabaseId, entry);
    log.entries.push_back(entry);
    log.status.commit_position = entry->position;
    server.on_commit(kDatabaseId, {entry});
  }

  void commit_wal(size_t entry_count, Duration interval = 20us) {
    for (size_t index = 0; index < entry_count; ++index) {
      commit(log.make_wal_entry(writer, 2));
      simulator.run_for(interval);
    }
  }

  void commit_map_change(const MapChange& change) {
    const Lsn lsn = writer.get_cursor().end_lsn;
    log.status.map = apply_map_change(log.status.map, change, lsn).value();
    commit(std::make_shared<LogEntry>(
        LogEntry{{2, log.entries.size() + 1, lsn}, writer.get_cursor(), MapEntry{log.status.map}}));
  }

  // Expects exactly the shard's changes in the entries (first_index, last_index].
  void expect_stream(uint32_t shard_number, uint64_t first_index, uint64_t last_index) {
    simulator.run_for(1s);
    const HashRange range = log.status.map.find_shard(ShardId{shard_number})->range;
    std::vector<std::pair<Lsn, BlockNumber>> expected_changes;
    for (uint64_t index = first_index; index < last_index; ++index) {
      const auto* chunk = log.entries[index]->find_content<WalChunk>();
      if (chunk == nullptr) continue;
      postgres::WalDecoder decoder;
      decoder.start_chunk(log.entries[index]->start_cursor, chunk->bytes);
      while (const auto* decoded = decoder.read_record().value()) {
        const PageKey& key = decoded->record.blocks[0].key;
        if (!range.contains(compute_stripe_hash(key, kStripeSizePages))) continue;
        expected_changes.emplace_back(decoded->record.end_lsn, key.block);
      }
    }
    ASSERT_FALSE(expected_changes.empty());
    const Stream& stream = streams.at(ShardId{shard_number});
    EXPECT_EQ(stream.changes, expected_changes);
    EXPECT_EQ(stream.position, get_position(last_index));
  }

  Simulator simulator;
  SimulatedNode& log_node = simulator.add_node("log");
  Runtime& log_runtime = log_node.get_runtime();
  std::unique_ptr<SideLoop> stream_loop = log_node.create_side_loop();
  std::unique_ptr<RpcEndpoint> log_endpoint = RpcEndpoint::create(log_runtime);
  std::unique_ptr<RpcEndpoint> shard_endpoint =
      RpcEndpoint::create(simulator.add_node("shard").get_runtime());
  RpcChannelPtr channel = shard_endpoint->get_channel(kLogAddress);
  MemoryLog log;
  StreamServer server{log_runtime,
                      *stream_loop,
                      *log_endpoint,
                      log,
                      {.max_queued_bytes = 2 * kMiB, .catch_up_step_bytes = 16 * kKiB}};
  postgres::WalWriter writer;
  std::map<ShardId, Stream> streams;
  size_t frame_count = 0;
  std::vector<LogPosition> early_positions;
  LogPosition confirmed_position;
};

class EarlyStreamTest : public StreamServerTest {
 protected:
  EarlyStreamTest() {
    std::ignore = subscribe(1, 0);
    simulator.run_for(1s);
    channel->notify(StreamDemand{kDatabaseId, 5000, /*has_proof=*/true});
    simulator.run_for(1ms);
  }

  void append(const LogEntryPtr& entry) {
    server.on_append(kDatabaseId, entry);
    simulator.run_for(20ms);
  }
};

TEST_F(EarlyStreamTest, EarlyFrameIsOnlyConfirmedAlsoAfterSubscribersChange) {
  const LogEntryPtr entry = log.make_wal_entry(writer, 2);
  append(entry);
  std::ignore = subscribe(2, 0);
  simulator.run_for(1s);
  commit(entry);
  expect_stream(2, 0, 1);
  EXPECT_THAT(early_positions, testing::ElementsAre(entry->position));
  EXPECT_EQ(confirmed_position, entry->position);
  EXPECT_THAT(streams.at(ShardId{1}).changes, testing::IsEmpty());
}

TEST_F(EarlyStreamTest, ReplacedEarlyFrameIsNotConfirmed) {
  postgres::WalWriter former_writer = writer;
  append(log.make_wal_entry(former_writer, 1, 1000));
  commit_wal(2);
  expect_stream(1, 0, 2);
  EXPECT_EQ(early_positions.size(), 1);
  EXPECT_EQ(confirmed_position, LogPosition{});
}

TEST_F(EarlyStreamTest, StalledLogSendsAtMost32EarlyFrames) {
  for (int count = 0; count < 40; ++count) {
    auto entry = std::make_shared<LogEntry>(*log.make_wal_entry(writer, 2));
    entry->position.index += count;
    append(entry);
  }
  EXPECT_EQ(early_positions.size(), 32);
  EXPECT_EQ(confirmed_position, LogPosition{});
}

TEST_F(EarlyStreamTest, ConfirmationSharesSendOfNextEarlyFrame) {
  const uint64_t initial_send_count = log_node.get_side_counts().send_count;
  for (int count = 0; count < 20; ++count) {
    const LogEntryPtr entry = log.make_wal_entry(writer, 2);
    append(entry);
    log.entries.push_back(entry);
    log.status.commit_position = entry->position;
    server.on_commit(kDatabaseId, {entry});
    simulator.run_for(25ms);
  }
  simulator.run_for(LiveSender::kMaxConfirmationDelay);
  EXPECT_EQ(confirmed_position, get_position(20));
  EXPECT_EQ(log_node.get_side_counts().send_count - initial_send_count, 21);
}

TEST_F(StreamServerTest, DelayedFramesOfDifferentLogsShareOneSend) {
  std::set<DatabaseId> database_ids;
  shard_endpoint->handle_notification<StreamFrame>(
      [&](const StreamFrame& frame, const RpcChannelPtr& /*channel*/) {
        if (frame.to.index == 1) database_ids.insert(frame.database_id);
      });
  for (uint64_t number = 1; number <= 10; ++number) {
    const SubscribeRequest request{DatabaseId{number}, ShardId{1},
                                   log.status.map.find_shard(ShardId{1})->range, kStripeSizePages,
                                   get_position(0)};
    ASSERT_TRUE(simulator.run_task(channel->call(request, 1s)));
  }
  simulator.run_for(1s);
  const uint64_t initial_send_count = log_node.get_side_counts().send_count;
  const LogEntryPtr entry = log.entries.emplace_back(log.make_wal_entry(writer, 2));
  log.status.commit_position = entry->position;
  for (uint64_t number = 1; number <= 10; ++number) {
    server.on_commit(DatabaseId{number}, {entry});
    simulator.run_for(1ms);
  }
  simulator.run_for(1s);
  EXPECT_EQ(database_ids.size(), 10);
  // The first frame after a pause is not delayed.
  EXPECT_EQ(log_node.get_side_counts().send_count - initial_send_count, 2);
}

TEST_F(StreamServerTest, CatchUpFromLsnZeroCountsOnlyBytesOfLog) {
  const Counter& routed_bytes = get_counter("stream_catch_up_bytes_total", "");
  const double initial_bytes = routed_bytes.Value();
  const postgres::WalCursor first_cursor = writer.get_cursor();
  commit(std::make_shared<LogEntry>(
      LogEntry{{2, 1, first_cursor.end_lsn}, {}, AppendEntry{.content = ImportEnd{first_cursor}}}));
  commit_wal(3);
  std::ignore = channel->call(
      SubscribeRequest{kDatabaseId, ShardId{1}, log.status.map.find_shard(ShardId{1})->range,
                       kStripeSizePages},
      1s);
  expect_stream(1, 0, 4);
  EXPECT_EQ(routed_bytes.Value() - initial_bytes,
            writer.get_cursor().end_lsn - first_cursor.end_lsn);
}

TEST_F(StreamServerTest, LiveFramesAreDelayedUnlessAReadWaits) {
  std::ignore = subscribe(1, 0);
  simulator.run_for(1s);
  const auto get_index_after = [&](Duration duration) {
    simulator.run_for(duration);
    return streams.at(ShardId{1}).position.index;
  };
  commit_wal(3);
  EXPECT_EQ(get_index_after(2ms), 1);  // The first frame after a pause is not delayed.
  EXPECT_EQ(get_index_after(LiveSender::kMaxDelay), 3);
  simulator.run_for(1s);
  commit_wal(3);
  channel->notify(StreamDemand{kDatabaseId, 5000});
  EXPECT_EQ(get_index_after(2ms), 6);
  commit_wal(3);
  EXPECT_EQ(get_index_after(2ms), 9);
  simulator.run_for(5s);
  commit_wal(3);
  EXPECT_EQ(get_index_after(2ms), 10);
  expect_stream(1, 0, 12);
}

// A replica can send a demand while its subscription is being refused or referred.
TEST_F(StreamServerTest, DemandWithoutSubscriptionDoesNotRetainClosedChannel) {
  ASSERT_TRUE(simulator.run_task(subscribe(1, 0)));
  std::weak_ptr<RpcChannel> accepted_channel;
  log_endpoint->handle_notification<StreamEnd>(
      [&](const StreamEnd& /*end*/, const RpcChannelPtr& sender) { accepted_channel = sender; });
  const RpcChannelPtr other_channel = shard_endpoint->open_channel(kLogAddress);
  other_channel->notify(StreamEnd{kDatabaseId, ShardId{2}, {ErrorCode::kUnavailable, "unused"}});
  other_channel->notify(StreamDemand{kDatabaseId, 5000});
  simulator.run_for(1s);
  ASSERT_FALSE(accepted_channel.expired());
  other_channel->close();
  simulator.run_for(60s);
  EXPECT_TRUE(accepted_channel.expired());
}

// Known bug 14: one subscriber moved the shared cursor past another's position.
TEST_F(StreamServerTest, SubscribersAtDifferentPositionsEachGetTheirOwnSuffix) {
  commit_wal(30);
  ASSERT_TRUE(simulator.run_task(subscribe(1, 30)));
  std::ignore = subscribe(2, 3);
  std::ignore = subscribe(3, 17);
  commit_wal(200);
  expect_stream(1, 30, 230);
  expect_stream(2, 3, 230);
  expect_stream(3, 17, 230);
}

TEST_F(StreamServerTest, RoutingOverlapsReplicationAgainAfterSubscribersChange) {
  constexpr size_t kUncommittedCount = 4;
  const Counter& unprepared_commits = get_counter("router_unprepared_commits_total", "");
  const double initial_count = unprepared_commits.Value();
  ASSERT_TRUE(simulator.run_task(subscribe(1, 0)));
  std::deque<LogEntryPtr> uncommitted_entries;
  for (uint64_t index = 1; index <= 100 + kUncommittedCount; ++index) {
    if (index == 20) ASSERT_TRUE(simulator.run_task(subscribe(2, 3)));
    LogEntry entry = *log.make_wal_entry(writer, 2);
    entry.position.index = index;
    server.on_append(kDatabaseId,
                     uncommitted_entries.emplace_back(std::make_shared<LogEntry>(entry)));
    simulator.run_for(1ms);
    if (uncommitted_entries.size() <= kUncommittedCount) continue;
    log.entries.push_back(uncommitted_entries.front());
    uncommitted_entries.pop_front();
    log.status.commit_position = log.entries.back()->position;
    server.on_commit(kDatabaseId, {log.entries.back()});
  }
  expect_stream(1, 0, 100);
  expect_stream(2, 3, 100);
  EXPECT_LE(unprepared_commits.Value() - initial_count, 1);
}

TEST_F(StreamServerTest, LaggingSubscribersShareOnePass) {
  commit_wal(200);
  std::ignore = subscribe(1, 120);
  std::ignore = subscribe(2, 0);
  std::ignore = subscribe(3, 50);
  expect_stream(1, 120, 200);
  expect_stream(2, 0, 200);
  expect_stream(3, 50, 200);
  EXPECT_EQ(log.read_count, 200);
}

TEST_F(StreamServerTest, ShortCatchUpDoesNotWaitForLongOne) {
  commit_wal(200);
  std::ignore = subscribe(1, 0);
  std::ignore = subscribe(2, 180);
  ASSERT_TRUE(simulator.run_until([&] { return streams[ShardId{2}].position.index == 200; }));
  EXPECT_LT(streams[ShardId{1}].position.index, 100);
}

TEST_F(StreamServerTest, PrimaryDoesNotWaitForSecondary) {
  commit_wal(200);
  std::ignore = subscribe(1, 0, /*continues_parent=*/false, /*is_secondary=*/true);
  std::ignore = subscribe(2, 120);
  ASSERT_TRUE(simulator.run_until([&] { return streams[ShardId{2}].position.index == 200; }));
  EXPECT_LT(streams[ShardId{1}].position.index, 150);
  expect_stream(1, 0, 200);
}

TEST_F(StreamServerTest, CongestedChannelDelaysSharedCursorOnlyForWaitBudget) {
  commit_wal(400);
  simulator.get_network().get_faults().socket_buffer_bytes = kKiB;
  SimulatedNode& paused_node = simulator.add_node("paused");
  const auto paused_endpoint = RpcEndpoint::create(paused_node.get_runtime());
  ASSERT_TRUE(simulator.run_task(paused_endpoint->call(kLogAddress, ProbeRequest{}, 1s)));
  for (const ShardInfo& shard : log.status.map.shards) {
    std::ignore = paused_endpoint->call(
        kLogAddress,
        SubscribeRequest{kDatabaseId, shard.id, shard.range, kStripeSizePages, get_position(0)},
        1s);
  }
  std::ignore = subscribe(1, 0);
  ASSERT_TRUE(simulator.run_until([&] { return log.read_count > 0; }));
  simulator.get_network().block_link("log", "paused");
  simulator.run_for(CatchUpCursors::kInitialWaitBudget);
  EXPECT_LT(streams[ShardId{1}].position.index, 400);
  expect_stream(1, 0, 400);
}

TEST_F(StreamServerTest, LiveShardsOfOneChannelShareOneFrame) {
  for (uint32_t shard_number = 1; shard_number <= 4; ++shard_number) {
    ASSERT_TRUE(simulator.run_task(subscribe(shard_number, 0)));
  }
  simulator.run_for(1s);
  frame_count = 0;
  commit_wal(10);
  expect_stream(4, 0, 10);
  EXPECT_EQ(frame_count, 10);
}

TEST_F(StreamServerTest, NeverSendsEntryThatAnotherLeaderReplaced) {
  ASSERT_TRUE(simulator.run_task(subscribe(1, 0)));
  commit_wal(2, 1s);
  postgres::WalWriter deposed_writer(writer.get_cursor());
  server.on_append(kDatabaseId, log.make_wal_entry(deposed_writer, 1, 1000));
  commit_wal(2);
  expect_stream(1, 0, 4);
}

TEST_F(StreamServerTest, ParentsStreamEndsAtCommitAndChildsContinues) {
  ASSERT_TRUE(simulator.run_task(subscribe(1, 0)));
  commit_wal(5);
  commit_map_change(StageSplit{ShardId{5}, ShardId{1}, 0x20000000});
  ASSERT_TRUE(simulator.run_task(subscribe(5, 2)));
  commit_wal(5);
  commit_map_change(CommitSplit{ShardId{5}});
  commit_wal(5);
  expect_stream(1, 0, 12);
  expect_stream(5, 2, 17);
  EXPECT_EQ(streams[ShardId{1}].map_version, 3);
  EXPECT_EQ(streams[ShardId{5}].map_version, 3);

  channel->notify(Unsubscribe{kDatabaseId, ShardId{6}});
  streams.erase(ShardId{6});
  ASSERT_TRUE(simulator.run_task(subscribe(1, 1)));
  expect_stream(1, 1, 12);
}

TEST_F(StreamServerTest, ChildrenOfLiveSubscriberAreLiveWithoutReadingStoredLog) {
  ASSERT_TRUE(simulator.run_task(subscribe(1, 0)));
  commit_wal(5, 1s);
  commit_map_change(StageSplit{ShardId{5}, ShardId{1}, 0x20000000});
  commit_map_change(CommitSplit{ShardId{5}});
  commit_wal(5);
  ASSERT_TRUE(simulator.run_task(subscribe(5, 7, /*continues_parent=*/true)));
  commit_wal(5);
  expect_stream(5, 7, 17);
  channel->notify(Unsubscribe{kDatabaseId, ShardId{6}});
  simulator.run_for(1s);
  commit_wal(5);
  expect_stream(5, 7, 22);
  expect_stream(6, 7, 17);
  EXPECT_EQ(log.read_count, 0);
}

TEST_F(StreamServerTest, ContinuationOfEndedStreamStartsNewStream) {
  ASSERT_TRUE(simulator.run_task(subscribe(1, 0)));
  commit_map_change(StageSplit{ShardId{5}, ShardId{1}, 0x20000000});
  commit_map_change(CommitSplit{ShardId{5}});
  simulator.run_for(1s);
  channel->notify(Unsubscribe{kDatabaseId, ShardId{5}});
  ASSERT_TRUE(simulator.run_task(subscribe(5, 2, /*continues_parent=*/true)));
  commit_wal(5);
  expect_stream(5, 2, 7);
}

// Known bug 19: a shard ingested under another stripe size.
TEST_F(StreamServerTest, RefusesOtherStripeSizeRangeAndUncommittedPosition) {
  const HashRange range = log.status.map.shards[0].range;
  const auto get_code = [&](const SubscribeRequest& request) {
    return simulator.run_task(channel->call(request, 1s)).error().code;
  };
  EXPECT_EQ(get_code({kDatabaseId, ShardId{1}, range, 2048}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_code({kDatabaseId, ShardId{2}, range, 1}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_code({kDatabaseId, ShardId{1}, range, 1, {.index = 1}}), ErrorCode::kUnavailable);
}

TEST_F(StreamServerTest, ReportAppliesUntilFinalUnsubscriptionOrClosure) {
  ASSERT_TRUE(simulator.run_task(subscribe(1, 0)));
  ASSERT_TRUE(simulator.run_task(subscribe(2, 0)));
  // Shard 3 has its stream at another log replica.
  for (const uint32_t shard_number : {1, 2, 3}) {
    channel->notify(StreamProgress{kDatabaseId, ShardId{shard_number}});
  }
  channel->notify(Unsubscribe{kDatabaseId, ShardId{1}, /*is_temporary=*/true});
  channel->notify(Unsubscribe{kDatabaseId, ShardId{2}, /*is_temporary=*/false});
  simulator.run_for(10ms);
  EXPECT_THAT(log.reporting_shard_ids, testing::ElementsAre(ShardId{1}, ShardId{3}));
  channel->close();
  simulator.run_for(10ms);
  EXPECT_THAT(log.reporting_shard_ids, testing::IsEmpty());
}

TEST_F(StreamServerTest, LiveSubscriberGetsCommitWhoseEntriesAreNotInMemory) {
  ASSERT_TRUE(simulator.run_task(subscribe(1, 0)));
  commit_wal(1, 1s);
  log.entries.push_back(log.make_wal_entry(writer, 2));
  log.status.commit_position = log.entries.back()->position;
  server.on_commit(kDatabaseId, {});
  expect_stream(1, 0, 2);
}

TEST_F(StreamServerTest, StalledStreamLoopHoldsBoundedEntriesAndThenCatchesUp) {
  ASSERT_TRUE(simulator.run_task(subscribe(1, 0)));
  commit_wal(1, 1s);
  log_node.pause_side_loops();
  commit_wal(1000);
  size_t held_bytes = 0;
  for (const LogEntryPtr& entry : log.entries) {
    if (entry.use_count() > 1) held_bytes += count_entry_bytes(*entry);
  }
  EXPECT_GT(held_bytes, 512 * kKiB);
  EXPECT_LE(held_bytes, kMiB);
  log_node.resume();
  commit_wal(10);
  expect_stream(1, 0, 1011);
}

TEST_F(StreamServerTest, CatchUpEndsAlthoughCommitsOvertakeEachReadFromCommitLoop) {
  log.max_read_entry_count = SIZE_MAX;
  commit_wal(20);
  std::ignore = subscribe(1, 0);
  commit_wal(3000, 2us);
  const size_t read_count = log.read_count;
  commit_wal(500, 2us);
  EXPECT_EQ(log.read_count, read_count);
  expect_stream(1, 0, 3520);
}

// The log grows by about two of the smallest steps during each read.
TEST_F(StreamServerTest, CatchUpEndsAlthoughSmallStepsAreSlowerThanLog) {
  log.max_read_entry_count = SIZE_MAX;
  log.delay_read = [this] { return sleep_for(log_runtime, 5ms); };
  commit_wal(500);
  std::ignore = subscribe(1, 0);
  commit_wal(1000, 500us);
  const size_t read_count = log.read_count;
  commit_wal(100, 500us);
  EXPECT_EQ(log.read_count, read_count);
  expect_stream(1, 0, 1600);
}

TEST_F(StreamServerTest, SubscriptionThatCrossesRemovalOfUnusedStreamsStaysLive) {
  ASSERT_TRUE(simulator.run_task(subscribe(1, 0)));
  channel->notify(Unsubscribe{kDatabaseId, ShardId{1}});
  std::ignore = subscribe(2, 0);
  simulator.run_for(1s);
  commit_wal(3);
  expect_stream(2, 0, 3);
  channel->notify(Unsubscribe{kDatabaseId, ShardId{2}});
  simulator.run_for(1s);
  EXPECT_FALSE(server.needs_entries(kDatabaseId));
}

TEST_F(StreamServerTest, WatchNotifiesOnceWhenTailBecomesLong) {
  size_t notice_count = 0;
  shard_endpoint->handle_notification<LongTailNotice>(
      [&](const LongTailNotice& /*notice*/, const RpcChannelPtr& /*channel*/) { ++notice_count; });
  const auto watch = [&](const LogPosition& position) {
    return simulator
        .run_task(channel->call(WatchLogsRequest{{{kDatabaseId, ShardId{1}, position}}}, 1s))
        ->front();
  };
  EXPECT_EQ(watch({.index = 1}), TailLength::kUnknown);
  EXPECT_EQ(watch(get_position(0)), TailLength::kShort);
  EXPECT_EQ(watch(get_position(0)), TailLength::kShort);
  commit_wal(TailLimits().max_entry_count, 10ms);
  EXPECT_EQ(notice_count, 0);
  commit_wal(2, 10ms);
  EXPECT_EQ(notice_count, 1);
  EXPECT_EQ(watch(get_position(0)), TailLength::kLong);
  EXPECT_EQ(watch(get_position(10)), TailLength::kShort);
  log.journal_bytes = TailLimits().max_bytes + 1;
  EXPECT_EQ(watch(get_position(10)), TailLength::kLong);
}

TEST_F(StreamServerTest, WatchNotifiesOnceWhenTailLeavesTheJournal) {
  size_t notice_count = 0;
  shard_endpoint->handle_notification<LongTailNotice>(
      [&](const LongTailNotice& /*notice*/, const RpcChannelPtr& /*channel*/) { ++notice_count; });
  commit_wal(4, 10ms);
  const WatchLogsRequest request{{{kDatabaseId, ShardId{1}, get_position(2)}}};
  EXPECT_EQ(simulator.run_task(channel->call(request, 1s))->front(), TailLength::kShort);
  for (const uint64_t index : {2, 3, 4}) {
    log.trimmed_index = index;
    server.on_trim(kDatabaseId);
    simulator.run_for(10ms);
    EXPECT_EQ(notice_count, index > 2 ? 1 : 0);
  }
  EXPECT_EQ(simulator.run_task(channel->call(request, 1s))->front(), TailLength::kExpiring);
}

}  // namespace
}  // namespace pagestore
