#pragma once

#include <gtest/gtest.h>

#include "log/testing/log_cluster.h"

namespace pagestore::log_testing {

constexpr DatabaseId kDatabaseId{1};

// Scripts one database step by step. Server 0 is its first leader.
class LogScenario : public LogCluster {
 public:
  explicit LogScenario(const LogOptions& options = make_tiny_log_options(), size_t server_count = 3)
      : LogCluster(1, server_count, options) {
    simulator.run_for(10ms);
    publish(make_first_route(kDatabaseId));
    open_writer();
    change_route([](LogPlacement& log) { log.is_created = true; });
  }
  ~LogScenario() { EXPECT_EQ(history.first_violation, ""); }

  void publish(const DatabaseRoute& route) {
    close_stale_channels();
    CHECK(simulator.run_task(publish_route(route)));
    simulator.run_for(5ms);
  }
  void change_route(absl::FunctionRef<void(LogPlacement&)> change) {
    DatabaseRoute route = routes.at(kDatabaseId);
    change(route.log);
    publish(route);
  }
  void appoint(size_t server_index) {
    DatabaseRoute route = routes.at(kDatabaseId);
    appoint_leader(route, servers[server_index].identity);
    publish(route);
  }
  void restart(size_t server_index) {
    servers[server_index].crash();
    servers[server_index].start();
  }
  // Blocks the links between one server and the other servers.
  void separate(size_t server_index) {
    for (const LogServer& server : servers) {
      simulator.get_network().partition(servers[server_index].identity.name, server.identity.name);
    }
  }

  template <typename Request>
  auto call(const Request& request, Duration timeout = 10s) {
    close_stale_channels();
    return simulator.run_task(call_leader(request, timeout));
  }
  PingRequest::Response ping(size_t server_index) {
    return simulator
        .run_task(endpoint->call(servers[server_index].get_address(), PingRequest{}, 1s))
        .value();
  }
  Result<LogStatus> get_status() { return call(GetLogStatusRequest{kDatabaseId}); }

  void open_writer() {
    const auto opened = call(OpenWriterRequest{kDatabaseId});
    CHECK(opened, "{}", opened.error());
    writer_epoch = opened->writer_epoch;
    sequence = 0;
    wal_writer = make_wal_writer(opened->cursor);
  }
  AppendRequest make_append(size_t byte_count = 1000) {
    return {
        kDatabaseId, 1, {writer_epoch, ++sequence, make_chunk(wal_writer, byte_count, sequence)}};
  }
  void append(size_t append_count, size_t byte_count = 1000) {
    for (size_t index = 0; index < append_count; ++index) {
      const auto response = call(make_append(byte_count));
      CHECK(response, "{}", response.error());
    }
  }

  // Reads the log of one server, which must end at the writer's LSN.
  void expect_complete_log(size_t server_index, uint64_t index = 1) {
    simulator.run_for(3s);
    Lsn end_lsn;
    while (true) {
      const auto entries = simulator.run_task(
          servers[server_index].worker->read_entries(kDatabaseId, index, 50'000));
      ASSERT_TRUE(entries) << to_string(entries.error());
      if (entries->empty()) break;
      for (const LogEntryPtr& entry : *entries) {
        ASSERT_EQ(entry->position.index, index++);
        history.add_entry(kDatabaseId, *entry);
        end_lsn = entry->position.lsn;
      }
    }
    EXPECT_EQ(end_lsn, wal_writer.get_cursor().end_lsn) << "server_index=" << server_index;
  }

  uint64_t writer_epoch = 0;
  uint64_t sequence = 0;
  postgres::WalWriter wal_writer;

 private:
  // A power loss does not close connections.
  void close_stale_channels() {
    for (const LogServer& server : servers) {
      const NodeIdentity& node = server.identity;
      if (std::exchange(incarnations_[node.name], node.incarnation) != node.incarnation) {
        endpoint->get_channel(server.get_address())->close();
      }
    }
  }

  std::map<std::string, uint64_t> incarnations_;
};

template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

}  // namespace pagestore::log_testing
