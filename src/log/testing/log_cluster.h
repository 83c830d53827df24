// Simulated log servers for tests, with routes that the test publishes itself.
#pragma once

#include <spdlog/spdlog.h>

#include <deque>

#include "log/log_state.h"
#include "log/log_worker.h"
#include "metadata/route_fixture.h"
#include "postgres/wal_test_support.h"
#include "protocol/node_messages.h"
#include "simulation/simulator.h"

namespace pagestore::log_testing {

// Returns a chunk with one record of about byte_count bytes, which differs for each tag.
inline WalChunk make_chunk(postgres::WalWriter& writer, size_t byte_count, uint64_t tag = 0) {
  const Lsn start_lsn = writer.get_cursor().end_lsn;
  auto record = postgres::test_support::make_message(std::max<size_t>(byte_count, 300));
  store(record.main_data.data(), tag);
  postgres::test_support::append_record(writer, record);
  return {start_lsn, writer.take_chunk()};
}

inline postgres::WalWriter make_wal_writer(const postgres::WalCursor& cursor) {
  return postgres::WalWriter(cursor.end_lsn == Lsn{} ? postgres::make_initial_cursor() : cursor);
}

// Collects the committed entries that any replica shows, and the violations of the test.
class CommitHistory : public LogObserver {
 public:
  void on_append(DatabaseId /*database_id*/, const LogEntryPtr& /*entry*/) override {}
  void on_commit(DatabaseId database_id, const std::vector<LogEntryPtr>& entries) override {
    for (const LogEntryPtr& entry : entries) add_entry(database_id, *entry);
  }
  void on_remove(DatabaseId /*database_id*/) override { ++removal_count; }
  bool needs_entries(DatabaseId /*database_id*/) override { return has_subscribers; }

  void add_entry(DatabaseId database_id, const LogEntry& entry) {
    const auto [known, is_new] = logs[database_id].emplace(entry.position.index, entry);
    if (is_new || encode(known->second) == encode(entry)) return;
    add_violation(fmt::format("database_id={} committed both {} and {}", database_id,
                              known->second.position, entry.position));
  }
  void add_violation(std::string description) {
    spdlog::debug("violation: {}", description);
    if (first_violation.empty()) first_violation = std::move(description);
  }

  std::map<DatabaseId, std::map<uint64_t, LogEntry>> logs;
  std::string first_violation;
  size_t removal_count = 0;
  bool has_subscribers = true;
};

class LogServer {
 public:
  LogServer(Simulator& simulator, const std::string& name, const LogOptions& options,
            LogObserver& observer)
      : node(simulator.add_node(name)),
        identity{.name = name, .disk_uuid = name + "-disk", .worker_count = 1},
        options_(options),
        observer_(observer) {}

  void start() {
    ++identity.incarnation;
    spdlog::debug("start node={} disk_uuid={}", identity.name, identity.disk_uuid);
    node.get_disk().add_directories("data");
    endpoint_ = RpcEndpoint::create(node.get_runtime());
    CHECK(endpoint_->listen(get_address()));
    context_ = std::make_unique<WorkerContext>(
        WorkerContext{node.get_runtime(), *endpoint_, node.get_metadata_store(),
                      node.get_object_store(), identity, 0, "data"});
    worker = LogWorker::create(*context_, options_);
    worker->set_observer(observer_);
  }
  void crash(CrashKind kind = CrashKind::kPowerLoss) {
    spdlog::debug("crash node={} kind={}", identity.name, static_cast<int>(kind));
    node.crash(kind, [this] {
      worker.reset();
      endpoint_.reset();
    });
  }
  void replace_disk() {
    node.get_disk().wipe();
    identity.disk_uuid += "+";
  }

  [[nodiscard]] Address get_address() const { return identity.name + ":1"; }
  [[nodiscard]] LogMember get_member() const {
    return {{identity.name, 0, get_address()}, identity.disk_uuid};
  }

  SimulatedNode& node;
  NodeIdentity identity;

 private:
  LogOptions options_;
  LogObserver& observer_;
  std::unique_ptr<RpcEndpoint> endpoint_;
  std::unique_ptr<WorkerContext> context_;

 public:
  std::unique_ptr<LogWorker> worker;  // Null while the server is down.
};

class LogCluster {
 public:
  LogCluster(uint64_t seed, size_t server_count, const LogOptions& options)
      : simulator(seed),
        client_node(simulator.add_node("client")),
        runtime(client_node.get_runtime()),
        endpoint(RpcEndpoint::create(runtime)) {
    spdlog::set_level(std::getenv("PAGESTORE_TEST_VERBOSE") != nullptr ? spdlog::level::debug
                                                                       : spdlog::level::off);
    for (size_t index = 0; index < server_count; ++index) {
      servers.emplace_back(simulator, fmt::format("log{}", index), options, history).start();
    }
  }

  // Returns the first route of a database on up to three servers from first_server_index.
  [[nodiscard]] DatabaseRoute make_first_route(DatabaseId id, size_t first_server_index = 0) const {
    DatabaseRoute route{.database_id = id, .name = to_string(id), .map = *make_initial_map(2, 8)};
    for (size_t index = 0; index < std::min<size_t>(3, servers.size()); ++index) {
      route.log.members.push_back(
          servers[(first_server_index + index) % servers.size()].get_member());
    }
    appoint_leader(route, servers[first_server_index].identity);
    return route;
  }

  static void appoint_leader(DatabaseRoute& route, const NodeIdentity& leader,
                             uint32_t worker_index = 0) {
    ++route.log.epoch;
    route.log.leader_name = leader.name;
    route.log.leader_worker_index = worker_index;
    route.log.leader_incarnation = leader.incarnation;
  }

  // Stores route in etcd, then sends it to every server without waiting.
  Task<Status> publish_route(DatabaseRoute route) {
    CO_ASSIGN_OR_RETURN(route, co_await store_route(client_node.get_metadata_store(), route));
    routes[route.database_id] = route;
    for (const LogServer& server : servers) {
      std::ignore = endpoint->call(server.get_address(), UpdateRoutesRequest{{route}}, 1s);
    }
    co_return {};
  }

  [[nodiscard]] Address get_leader_address(DatabaseId id) const {
    return routes.at(id).log.leader_name + ":1";
  }

  template <typename Request>
  auto call_leader(const Request& request, Duration timeout = 10s) {
    return endpoint->call(get_leader_address(request.database_id), request, timeout);
  }

  Simulator simulator;
  CommitHistory history;
  SimulatedNode& client_node;
  Runtime& runtime;
  std::unique_ptr<RpcEndpoint> endpoint;
  std::deque<LogServer> servers;
  std::map<DatabaseId, DatabaseRoute> routes;
};

}  // namespace pagestore::log_testing
