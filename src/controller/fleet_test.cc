// The controller alone with many databases. The workers are mocks that only record their routes.
#include <ctime>

#include "controller/testing/cluster_fixture.h"
#include "protocol/node_messages.h"

namespace pagestore {
namespace {

class MockServer {
 public:
  MockServer(SimulatedNode& node, NodeRole role, std::string zone) : node_(node) {
    tasks_.spawn(
        start({node.get_name(), role, std::move(zone), "/data", {node.get_name() + ":1"}}));
  }

  [[nodiscard]] SimulatedNode& get_node() { return node_; }
  [[nodiscard]] size_t get_route_count() const { return revisions_.size(); }

 private:
  template <typename Response>
  static Task<Result<Response>> reply_with(Response response) {
    co_return response;
  }

  Task<> start(NodeRegistration registration) {
    const NodeIdentity identity =
        *co_await register_node(node_.get_runtime(), node_.get_metadata_store(), registration);
    CHECK(endpoint_->listen(registration.worker_addresses.front()));
    endpoint_->handle_request<PingRequest>(tasks_, [identity](auto, const auto&) {
      return reply_with(PingRequest::Response{identity.name, identity.incarnation});
    });
    endpoint_->handle_request<GetLogStatusRequest>(
        tasks_, [](auto, const auto&) { return reply_with(LogStatus{}); });
    endpoint_->handle_request<GetShardStatusRequest>(
        tasks_, [](auto, const auto&) { return reply_with(ShardStatus{}); });
    endpoint_->handle_request<UpdateRoutesRequest>(
        tasks_, [this](const auto& request, const auto&) {
          for (const DatabaseRoute& route : request.routes)
            revisions_[route.database_id] = route.revision;
          return reply_with(EmptyResponse{});
        });
  }

  SimulatedNode& node_;
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::create(node_.get_runtime());
  std::map<DatabaseId, uint64_t> revisions_;
  TaskGroup tasks_;
};

class FleetTest : public ClusterFixture {
 protected:
  static constexpr int kZoneCount = 3;

  void start_fleet(int log_server_count, int shard_server_count) {
    options_.controller = {};
    start_cluster(0, 0);
    for (int index = 0; index < log_server_count + shard_server_count; ++index) {
      const bool is_log = index < log_server_count;
      mocks_.emplace_back(simulator_.add_node(fmt::format("{}{}", is_log ? 'l' : 's', index)),
                          is_log ? NodeRole::kLogServer : NodeRole::kShardServer,
                          fmt::format("zone{}", index % kZoneCount));
    }
    simulator_.run_for(2s);
  }

  void create_databases(int database_count) {
    constexpr int kConcurrency = 250;
    for (int first = 0; first < database_count; first += kConcurrency) {
      std::vector<Task<Result<DatabaseRoute>>> calls;
      for (int index = first; index < std::min(first + kConcurrency, database_count); ++index) {
        calls.push_back(
            client_.call_controller(CreateDatabaseRequest{1, fmt::format("d{}", index), 8}));
      }
      for (const auto& route :
           simulator_.run_task(wait_for_all(node_.get_runtime(), std::move(calls)))) {
        ASSERT_TRUE(route) << to_string(route.error());
        std::set<int> zones;
        for (const LogMember& member : route->log.members) {
          zones.insert(std::stoi(member.location.node_name.substr(1)) % kZoneCount);
        }
        same_zone_count_ += zones.size() < kZoneCount ? 1 : 0;
      }
    }
  }

  ServerSummary read_summary(const std::string& name) {
    const std::vector<ServerSummary> servers = *call_controller(ListServersRequest{});
    return *std::ranges::find(servers, name, &ServerSummary::name);
  }

  // Prints the cost of phase and returns its number of etcd transactions.
  uint64_t measure_phase(const char* name, absl::FunctionRef<void()> phase) {
    const MetadataStoreState& etcd = simulator_.get_metadata_store_state();
    const std::tuple start(simulator_.get_time(), std::clock(), etcd.revision, etcd.call_count);
    phase();
    const uint64_t transaction_count = etcd.revision - std::get<2>(start);
    fmt::print("{}: virtual_ms={} cpu_ms={} etcd_transactions={} etcd_calls={}\n", name,
               (simulator_.get_time() - std::get<0>(start)) / 1ms,
               (std::clock() - std::get<1>(start)) * 1000 / CLOCKS_PER_SEC, transaction_count,
               etcd.call_count - std::get<3>(start));
    return transaction_count;
  }

  void run_fleet(int database_count, int log_server_count, int shard_server_count) {
    start_fleet(log_server_count, shard_server_count);
    EXPECT_LT(measure_phase("create", [&] { create_databases(database_count); }),
              database_count / 10);
    EXPECT_LT(same_zone_count_, database_count / 100);
    size_t etcd_bytes = 0;
    for (const auto& [key, entry] : simulator_.get_metadata_store_state().entries) {
      etcd_bytes += key.size() + entry.value.size();
    }
    fmt::print("etcd_bytes={}\n", etcd_bytes);
    const uint64_t mean_count = 8 * database_count / shard_server_count;
    const std::vector<ServerSummary> servers = *call_controller(ListServersRequest{});
    for (const ServerSummary& server : servers) {
      if (server.name.starts_with('s')) EXPECT_LT(server.replica_count, mean_count * 11 / 10);
    }
    // Only the renewals of the term remain.
    EXPECT_LE(measure_phase("idle", [&] { simulator_.run_for(10s); }), 41);
    for (MockServer* victim : {&mocks_.front(), &mocks_.back()}) {
      victim->get_node().pause();
      const std::string& name = victim->get_node().get_name();
      measure_phase(name.starts_with('l') ? "log failover" : "shard failover", [&] {
        EXPECT_LT(wait_until([&] { return read_summary(name).leader_count == 0; }), 3s);
      });
    }
    kill_node("c1");
    measure_phase("takeover", [&] {
      EXPECT_LT(wait_until([&] { return is_controller_active("c2"); }), 2s);
      simulator_.run_for(1s);
    });
    EXPECT_GE(
        std::next(mocks_.rbegin())->get_route_count(),
        read_summary(std::next(mocks_.rbegin())->get_node().get_name()).replica_count * 9 / 10);
  }

  std::list<MockServer> mocks_;
  int same_zone_count_ = 0;
};

TEST_F(FleetTest, WorkIsBatchedAndBalancedAndIdleDatabasesCauseNone) { run_fleet(2000, 9, 50); }

}  // namespace
}  // namespace pagestore
