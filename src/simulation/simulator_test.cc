#include "simulation/simulator.h"

#include <gmock/gmock.h>

#include <numeric>

namespace pagestore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Buffer make_buffer(std::string_view text) { return Buffer::copy_from(to_bytes(text)); }

// A client that sends numbered frames to a server.
struct Link {
  explicit Link(uint64_t seed = 1) : simulator(seed) {
    listener = server_node.get_runtime()
                   .get_network()
                   .listen("server:1",
                           [this](std::shared_ptr<Connection> connection) {
                             server = std::move(connection);
                             server->start({.on_frame = [this](const Frame& frame) {
                               received_ids.push_back(frame.request_id);
                             }});
                           })
                   .value();
    client->start({.on_close = [this](const Error& error) { close_reason = error.message; }});
    simulator.run_for(1ms);
  }

  void send_frames(uint64_t frame_count) {
    for (uint64_t index = 0; index < frame_count; ++index) {
      client->send({.request_id = sent_count++});
      simulator.run_for(1ms);
    }
  }

  Simulator simulator;
  SimulatedNode& server_node = simulator.add_node("server");
  SimulatedNode& client_node = simulator.add_node("client");
  std::unique_ptr<Listener> listener;
  std::shared_ptr<Connection> server;
  std::shared_ptr<Connection> client = client_node.get_runtime().get_network().connect("server:1");
  uint64_t sent_count = 0;
  std::vector<uint64_t> received_ids;
  std::string close_reason;
};

uint64_t run_faulty_link(uint64_t seed) {
  Link link(seed);
  link.simulator.get_network().get_faults() = {.max_latency = 20ms,
                                               .delay_spike_probability = 0.05,
                                               .reset_probability = 0.01,
                                               .silent_loss_probability = 0.01};
  link.send_frames(100);
  link.simulator.run_for(20s);
  std::vector<uint64_t> expected_ids(link.received_ids.size());
  std::iota(expected_ids.begin(), expected_ids.end(), 0);
  EXPECT_EQ(link.received_ids, expected_ids);
  EXPECT_TRUE(link.received_ids.size() == 100 || !link.close_reason.empty());
  return link.simulator.get_trace_hash();
}

TEST(SimulatedNetworkTest, FaultsDeliverAPrefixAndSeedDeterminesTheTrace) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    EXPECT_EQ(run_faulty_link(seed), run_faulty_link(seed));
    EXPECT_NE(run_faulty_link(seed), run_faulty_link(seed + 1));
  }
}

TEST(SimulatedNetworkTest, ShortPartitionDelaysAndLongPartitionCloses) {
  Link link;
  link.simulator.get_network().block_link("server", "client");
  link.send_frames(1);
  link.simulator.get_network().block_link("client", "server");
  link.send_frames(1);
  link.simulator.run_for(1s);
  EXPECT_THAT(link.received_ids, ElementsAre(0));
  link.simulator.get_network().heal();
  link.simulator.run_for(1s);
  EXPECT_THAT(link.received_ids, ElementsAre(0, 1));

  link.simulator.get_network().isolate("server");
  link.send_frames(1);
  link.simulator.run_for(kSimulatedTcpTimeout + 1s);
  EXPECT_THAT(link.close_reason, testing::HasSubstr("reset"));
}

TEST(SimulatedNetworkTest, PausedNodeRunsNothingUntilResumed) {
  Link link;
  bool has_fired = false;
  link.server_node.get_runtime().start_timer(1ms, [&] { has_fired = true; });
  link.server_node.pause();
  link.send_frames(2);
  EXPECT_FALSE(has_fired);
  EXPECT_THAT(link.received_ids, IsEmpty());
  link.server_node.resume();
  link.simulator.run_for(1ms);
  EXPECT_TRUE(has_fired);
  EXPECT_THAT(link.received_ids, ElementsAre(0, 1));
}

TEST(SimulatedNetworkTest, PeerNoticesKillAtOnceAndPowerLossOnlyWhenItSends) {
  for (const CrashKind kind : {CrashKind::kProcessKill, CrashKind::kPowerLoss}) {
    Link link;
    link.server_node.get_runtime().start_timer(1ms, [] { ADD_FAILURE(); });
    link.server_node.crash(kind);
    link.simulator.run_for(1s);
    EXPECT_EQ(link.close_reason.empty(), kind == CrashKind::kPowerLoss);
    link.send_frames(1);
    EXPECT_FALSE(link.close_reason.empty());
    EXPECT_THAT(link.received_ids, IsEmpty());
  }
}

class SimulatedStorageTest : public testing::Test {
 protected:
  std::shared_ptr<File> create_file(const std::string& path) {
    return simulator_.run_task(disk_.open(path, {.creates_file = true})).value();
  }
  std::string read_text(const std::string& path) {
    return std::string(to_text(disk_.read_file(path).value()));
  }
  template <typename Operation>
  void expect_success(Operation operation) {
    EXPECT_TRUE(simulator_.run_task(std::move(operation)));
  }

  Simulator simulator_;
  SimulatedNode& node_ = simulator_.add_node("node");
  SimulatedDisk& disk_ = node_.get_disk();
  MetadataStore& store_ = node_.get_metadata_store();
};

TEST_F(SimulatedStorageTest, SparseContentMatchesAString) {
  RandomSource& random = simulator_.get_random_source();
  SparseContent content;
  std::string expected;
  for (int step = 0; step < 5000; ++step) {
    const size_t offset = random.draw_below(200);
    const std::string text(random.draw_between(1, 40), 'a' + step % 26);
    if (random.draw_boolean(0.1)) {
      content.resize(offset);
      expected.resize(offset);
    } else {
      content.write(offset, make_buffer(text));
      expected.resize(std::max(expected.size(), offset + text.size()));
      expected.replace(offset, text.size(), text);
    }
    const size_t read_offset = random.draw_below(expected.size() + 1);
    ASSERT_EQ(to_text(content.read(read_offset, 30)), expected.substr(read_offset, 30));
  }
}

TEST_F(SimulatedStorageTest, OnlyPowerLossDropsUnsyncedChanges) {
  const auto file = create_file("/file");
  expect_success(disk_.sync_directory("/"));
  expect_success(file->write(0, {make_buffer("aaaa")}));
  expect_success(file->sync());
  expect_success(file->write(0, {make_buffer("bbbbbb")}));
  expect_success(file->write_durably(1, {make_buffer("c")}));
  expect_success(disk_.rename("/file", "/renamed"));
  node_.crash(CrashKind::kProcessKill);
  EXPECT_EQ(read_text("/renamed"), "bcbbbb");
  node_.crash(CrashKind::kPowerLossDroppingAllUnsynced);
  EXPECT_THAT(disk_.get_file_paths(), ElementsAre("/file"));
  EXPECT_EQ(read_text("/file"), "acaa");
}

TEST_F(SimulatedStorageTest, PowerLossTearsWritesAtSectorBoundaries) {
  std::set<std::string> outcomes;
  for (int attempt = 0; attempt < 200; ++attempt) {
    disk_.write_file("/file", make_buffer(std::string(1024, 'a')));
    std::ignore = create_file("/file")->write_durably(0, {make_buffer(std::string(1024, 'b'))});
    node_.crash(CrashKind::kPowerLoss);
    outcomes.insert(read_text("/file"));
  }
  const std::string old_sector(512, 'a');
  const std::string new_sector(512, 'b');
  EXPECT_THAT(outcomes, ElementsAre(old_sector + old_sector, old_sector + new_sector,
                                    new_sector + old_sector, new_sector + new_sector));
}

TEST_F(SimulatedStorageTest, SnapshotRollsBackAndWipeEmpties) {
  disk_.write_file("/data/file", make_buffer("a"));
  const DiskSnapshot snapshot = disk_.take_snapshot();
  disk_.flip_bit("/data/file", 0, 1);
  EXPECT_EQ(read_text("/data/file"), "c");
  disk_.restore_snapshot(snapshot);
  EXPECT_EQ(read_text("/data/file"), "a");
  disk_.wipe();
  EXPECT_EQ(simulator_.run_task(disk_.list_directory("/data")).error().code, ErrorCode::kNotFound);
}

TEST_F(SimulatedStorageTest, FullDiskRefusesGrowthAndFailingDiskEverything) {
  const auto file = create_file("/file");
  disk_.get_faults().capacity_bytes = 4;
  expect_success(file->write(0, {make_buffer("aaaa")}));
  expect_success(file->write(0, {make_buffer("bbbb")}));
  EXPECT_FALSE(simulator_.run_task(file->write(4, {make_buffer("c")})));
  disk_.get_faults() = {.read_failure_probability = 1, .write_failure_probability = 1};
  EXPECT_EQ(simulator_.run_task(file->sync()).error().code, ErrorCode::kIoError);
  EXPECT_EQ(simulator_.run_task(file->read(0, 1)).error().code, ErrorCode::kIoError);
}

TEST_F(SimulatedStorageTest, ReadsAndWritesShareTheThroughputOfTheDevice) {
  const auto file = create_file("/file");
  disk_.get_faults() = {.bytes_per_second = 1000, .operations_per_second = 10};
  const TimePoint start_time = simulator_.get_time();
  const Future<Status> write = file->write(0, {make_buffer("aaaa")});
  EXPECT_TRUE(simulator_.run_task(file->read(0, 2)));
  EXPECT_EQ(simulator_.get_time() - start_time, 104ms + 102ms + disk_.get_faults().min_latency);
}

TEST_F(SimulatedStorageTest, CommitComparesRevisions) {
  const Transaction creation{.conditions = {{"a/1", 0}}, .writes = {{"a/1", "x"}, {"b", "y"}}};
  const uint64_t revision = simulator_.run_task(store_.commit(creation)).value();
  EXPECT_EQ(simulator_.run_task(store_.commit(creation)).error().code, ErrorCode::kConflict);
  const Snapshot snapshot = simulator_.run_task(store_.list("a/")).value();
  ASSERT_EQ(snapshot.entries.size(), 1);
  EXPECT_EQ(snapshot.entries[0].revision, revision);
  expect_success(store_.commit({{{"a/1", revision}}, {{"a/1", std::nullopt}}}));
  EXPECT_FALSE(simulator_.run_task(store_.get("a/1")).value());
}

TEST_F(SimulatedStorageTest, AmbiguousWriteTakesEffectAfterItsFailureAndACrash) {
  MetadataStoreState& state = simulator_.get_metadata_store_state();
  state.faults = {.ambiguous_failure_probability = 1, .failure_delay = 1us};
  EXPECT_FALSE(simulator_.run_task(store_.commit({.writes = {{"key", "value"}}})));
  EXPECT_THAT(state.entries, IsEmpty());
  node_.crash();
  simulator_.run_for(state.faults.max_effect_delay);
  EXPECT_TRUE(state.entries.contains("key"));
}

}  // namespace
}  // namespace pagestore
