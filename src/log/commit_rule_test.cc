// An entry is committed when a majority has it below a durable end.
#include <gtest/gtest-spi.h>

#include "log/testing/log_scenario.h"
#include "tests/hooks/hooks.h"

namespace pagestore::log_testing {
namespace {

constexpr Duration kWriteLatency = 2ms;

enum class Damage : uint8_t { kNone, kPayloadBit, kHeaderBit, kTruncation, kEmptyDisk };
constexpr size_t kDamageCount = 5;

class CommitScenario : public LogScenario {
 public:
  explicit CommitScenario(size_t server_count = 3)
      : LogScenario({.segment_bytes = 256 * kKiB}, server_count) {
    append(3);
    simulator.run_for(1s);
  }

  void set_write_latency(size_t server_index, Duration latency) {
    servers[server_index].node.get_disk().get_faults() = {latency, latency};
  }
  void set_write_latencies() {
    for (size_t index = 0; index < servers.size(); ++index) set_write_latency(index, kWriteLatency);
  }
  Duration measure_append(size_t byte_count = 1000) {
    const TimePoint start_time = simulator.get_time();
    append(1, byte_count);
    return simulator.get_time() - start_time;
  }

  // Returns the acknowledged LSN.
  Lsn append_marker() {
    const auto tag = load<uint64_t>(to_bytes(kMarker).data());
    const AppendEntry entry{writer_epoch, ++sequence, make_chunk(wal_writer, 1000, tag)};
    return call(AppendRequest{kDatabaseId, 1, entry}).value().end_lsn;
  }
  // Cuts the power of all servers, and damages the frames with the marker. Returns the end of the
  // log after the restart, or nothing if the log stops.
  std::optional<Lsn> restart_with_damage(const std::vector<Damage>& damages) {
    for (LogServer& server : servers) server.crash(CrashKind::kPowerLossDroppingAllUnsynced);
    simulator.get_network().heal();
    for (size_t index = 0; index < servers.size(); ++index) {
      damage_disk(servers[index], damages[index]);
      servers[index].start();
    }
    const auto is_member = [](Damage damage) { return damage != Damage::kEmptyDisk; };
    appoint((std::ranges::find_if(damages, is_member) - damages.begin()) % damages.size());
    const Result<LogStatus> status = get_status();
    return status ? std::optional(status->commit_position.lsn) : std::nullopt;
  }

 private:
  static constexpr std::string_view kMarker = "a marker";

  static void damage_disk(LogServer& server, Damage damage) {
    if (damage == Damage::kNone) return;
    if (damage == Damage::kEmptyDisk) return server.replace_disk();
    SimulatedDisk& disk = server.node.get_disk();
    const std::string path = "data/journal/segment-00000001";
    const Buffer segment = disk.read_file(path).value();
    const auto marker = std::ranges::search(segment, to_bytes(kMarker));
    if (marker.empty()) return;
    const size_t offset = marker.begin() - segment.begin();
    const size_t frame_offset = offset / kDirectIoAlignment * kDirectIoAlignment;
    if (damage == Damage::kTruncation) {
      return disk.replace_content(path, Bytes(segment.get_slice(0, frame_offset)));
    }
    disk.flip_bit(path, damage == Damage::kPayloadBit ? offset : frame_offset + 9);
  }
};

// Returns one digit of number, in base kDamageCount, for each disk.
std::vector<Damage> make_damages(size_t number) {
  return {Damage(number % kDamageCount), Damage(number / kDamageCount % kDamageCount),
          Damage(number / kDamageCount / kDamageCount)};
}

// Tries every damage of the three disks, with and without a replica that has missed the entry.
size_t count_shortened_logs() {
  size_t shortened_count = 0;
  for (size_t number = 0; number < kDamageCount * kDamageCount * kDamageCount; ++number) {
    const std::vector<Damage> damages = make_damages(number);
    const auto intact_count = std::ranges::count(damages, Damage::kNone);
    for (const bool is_unanimous : {true, false}) {
      CommitScenario log;
      if (!is_unanimous) log.separate(2);
      const Lsn acknowledged_lsn = log.append_marker();
      const std::optional<Lsn> end_lsn = log.restart_with_damage(damages);
      if (end_lsn && *end_lsn != acknowledged_lsn) {
        ++shortened_count;
        log.history.first_violation.clear();
      }
      // With two damaged disks, the log stops unless one of them cannot detect its damage.
      const bool must_continue = intact_count >= 2;
      EXPECT_TRUE(end_lsn || !must_continue)
          << "number=" << number << " is_unanimous=" << is_unanimous;
    }
  }
  return shortened_count;
}

TEST(CommitRuleTest, PowerLossAndDamagedDisksNeverShortenTheLog) {
  EXPECT_EQ(count_shortened_logs(), 0);
}

// An expected failure: journal/bugs/bug-damaged-last-entry-shortens-log.md.
TEST(CommitRuleTest, LogContinuesFromTheOnlyIntactCopyOfAUnanimousEntry) {
  size_t stopped_count = 0;
  for (size_t number = 0; number < kDamageCount * kDamageCount * kDamageCount; ++number) {
    const std::vector<Damage> damages = make_damages(number);
    if (std::ranges::count(damages, Damage::kNone) != 1) continue;
    if (std::ranges::count(damages, Damage::kEmptyDisk) == 2) continue;
    CommitScenario log;
    log.append_marker();
    if (!log.restart_with_damage(damages)) ++stopped_count;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stopped_count, 0), "stopped_count");
}

TEST(CommitRuleTest, MajorityWithoutDurableEndsCanShortenTheLog) {
  const ScopedTestHook defect("defect.log.commit_without_durable_end");
  EXPECT_GT(count_shortened_logs(), 0);
}

TEST(CommitRuleTest, DestructionOfEveryCopyStopsTheLog) {
  CommitScenario log;
  log.append_marker();
  EXPECT_EQ(log.restart_with_damage({Damage::kHeaderBit, Damage::kTruncation, Damage::kEmptyDisk}),
            std::nullopt);
}

TEST(CommitRuleTest, TwoVotersAlwaysWaitForDurableEnds) {
  CommitScenario log(2);
  log.append_marker();
  EXPECT_EQ(log.restart_with_damage({Damage::kHeaderBit, Damage::kEmptyDisk}), std::nullopt);
}

TEST(CommitRuleTest, CommitTakesTwoWritesAndDoesNotWaitForALateVoter) {
  for (size_t late_index = 0; late_index < 3; ++late_index) {
    SCOPED_TRACE(late_index);
    CommitScenario log;
    log.set_write_latencies();
    const Duration network_duration = log.measure_append() - 2 * kWriteLatency;
    EXPECT_GE(network_duration, 0s);
    EXPECT_LT(network_duration, kWriteLatency / 2);
    log.set_write_latency(late_index, 20ms);
    for (int append_index = 0; append_index < 6; ++append_index) {
      log.simulator.run_for(1s);
      EXPECT_LT(log.measure_append() - 2 * kWriteLatency - network_duration, 200us);
    }
  }
}

TEST(CommitRuleTest, CommitAtTheEndOfASegmentTakesTwoWrites) {
  CommitScenario log;
  log.set_write_latencies();
  for (int append_index = 0; append_index < 70; ++append_index) {
    EXPECT_EQ(log.measure_append(10'000) / kWriteLatency, 2) << append_index;
  }
}

TEST(CommitRuleTest, UnreachableFollowerDelaysNoCommit) {
  CommitScenario log;
  log.set_write_latencies();
  const Duration unanimous_duration = log.measure_append();
  log.separate(2);
  EXPECT_LT(log.measure_append(), unanimous_duration + 200us);
}

}  // namespace
}  // namespace pagestore::log_testing
