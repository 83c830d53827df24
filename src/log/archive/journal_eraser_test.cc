#include <gmock/gmock.h>

#include "log/testing/log_scenario.h"
#include "metadata/records.h"

namespace pagestore::log_testing {
namespace {

using testing::IsEmpty;

constexpr DatabaseId kTenantId{2};
constexpr std::string_view kMarker = "a secret";
constexpr Duration kErasureTimeout = 5min;

// kTenantId shares the journals with kDatabaseId, and each of its entries has kMarker.
class ErasureScenario : public LogScenario {
 public:
  explicit ErasureScenario(size_t server_count = 3) : LogScenario(make_options(), server_count) {
    publish(make_first_route(kTenantId));
    tenant_epoch_ = call(OpenWriterRequest{kTenantId}).value().writer_epoch;
    routes.at(kTenantId).log.is_created = true;
    publish(routes.at(kTenantId));
  }

  void append_markers(size_t append_count) {
    const auto tag = load<uint64_t>(to_bytes(kMarker).data());
    for (; append_count > 0; --append_count) {
      const AppendEntry entry{tenant_epoch_, ++tenant_sequence_,
                              make_chunk(tenant_writer_, 1000, tag)};
      CHECK(call(AppendRequest{kTenantId, 1, entry}));
    }
  }
  void delete_tenant() {
    simulator.get_metadata_store_state().entries.erase(make_database_key(kTenantId));
    for (const LogServer& server : servers) {
      if (!server.worker) continue;
      const UpdateRoutesRequest request{.deleted_database_ids = {kTenantId}};
      CHECK(simulator.run_task(endpoint->call(server.get_address(), request, 1s)));
    }
  }
  // Returns the names of the servers that have kMarker in any file.
  std::set<std::string> find_markers() {
    std::set<std::string> names;
    for (const LogServer& server : servers) {
      for (const std::string& path : server.node.get_disk().get_file_paths()) {
        const Buffer content = server.node.get_disk().read_file(path).value();
        if (std::ranges::search(content, to_bytes(kMarker))) names.insert(server.identity.name);
      }
    }
    return names;
  }
  void restart_all_servers() {
    for (size_t index = 0; index < servers.size(); ++index) restart(index);
    appoint(0);
    append(1);
  }

 private:
  static LogOptions make_options() {
    LogOptions options = make_tiny_log_options();
    options.max_spare_segment_count = 8;
    options.retained_journal_bytes = 512 * kKiB;
    return options;
  }

  uint64_t tenant_epoch_ = 0;
  uint64_t tenant_sequence_ = 0;
  postgres::WalWriter tenant_writer_ = make_wal_writer({});
};

// The markers end up in the open segment, in closed ones, in spare files, and in the unwritten rest
// of a reused file.
TEST(JournalEraserTest, DeletedLogLeavesEveryFileAndTheOtherLogStaysComplete) {
  for (size_t append_count = 1; append_count < 200; append_count += 9) {
    SCOPED_TRACE(append_count);
    ErasureScenario log;
    log.append_markers(append_count < 50 ? 3 : 150);
    ASSERT_THAT(log.find_markers(), testing::SizeIs(3));
    log.append(append_count);
    log.delete_tenant();
    if (append_count % 2 == 0) log.restart_all_servers();
    log.simulator.run_for(kErasureTimeout);
    EXPECT_THAT(log.find_markers(), IsEmpty());
    log.restart_all_servers();
    log.expect_complete_log(1);
  }
}

TEST(JournalEraserTest, ServerThatMissedTheDeletionErasesAfterItsStart) {
  ErasureScenario log;
  log.append_markers(3);
  log.servers[2].crash();
  log.delete_tenant();
  log.simulator.run_for(kErasureTimeout);
  EXPECT_THAT(log.find_markers(), testing::ElementsAre("log2"));
  log.servers[2].start();
  log.simulator.run_for(kErasureTimeout);
  EXPECT_THAT(log.find_markers(), IsEmpty());
}

TEST(JournalEraserTest, FormerMemberErasesALogThatHasMoved) {
  ErasureScenario log(4);
  log.append_markers(3);
  DatabaseRoute route = log.routes.at(kTenantId);
  route.log.members[2] = log.servers[3].get_member();
  log.publish(route);
  log.simulator.run_for(kErasureTimeout);
  EXPECT_THAT(log.find_markers(), testing::ElementsAre("log0", "log1", "log3"));
}

TEST(JournalEraserTest, PowerLossAtAnyStepOfAnErasureLosesNoEntryOfTheOtherLog) {
  for (Duration delay = 0ms; delay < 350ms; delay += delay % 100ms < 8ms ? 400us : 23ms) {
    SCOPED_TRACE(delay / 1us);
    ErasureScenario log;
    log.append_markers(140);
    log.append(20);
    log.simulator.run_for(2 * LogOptions().erasure_delay);  // The pass of the start has ended.
    log.delete_tenant();
    log.simulator.run_for(LogOptions().erasure_delay + delay);
    log.restart_all_servers();
    log.simulator.run_for(kErasureTimeout);
    EXPECT_THAT(log.find_markers(), IsEmpty());
    log.expect_complete_log(2);
  }
}

TEST(JournalEraserTest, StartWithoutADeletionTrimsNothing) {
  ErasureScenario log;
  log.append(50);
  log.restart_all_servers();
  log.simulator.run_for(kErasureTimeout);
  log.simulator.get_object_store_state().faults.is_unavailable = true;
  log.expect_complete_log(0);
}

TEST(JournalEraserTest, ErasureDelaysNoCommitOfTheOtherLog) {
  for (const Duration interval : {20ms, 300ms, 3000ms}) {
    ErasureScenario log;
    const auto measure_max_latency = [&] {
      Duration max_latency{};
      for (Duration elapsed{}; elapsed < 130s; elapsed += interval) {
        const TimePoint start_time = log.runtime.get_time();
        log.append(1);
        max_latency = std::max(max_latency, log.runtime.get_time() - start_time);
        log.simulator.run_for(interval);
      }
      return max_latency;
    };
    const Duration usual_latency = measure_max_latency();
    log.append_markers(150);
    log.delete_tenant();
    EXPECT_LE(measure_max_latency(), usual_latency * 3 / 2);
    EXPECT_THAT(log.find_markers(), IsEmpty());
  }
}

}  // namespace
}  // namespace pagestore::log_testing
