// Production controllers with log and shard servers that are mocks.
#pragma once

#include <list>

#include "controller/testing/cluster_fixture.h"
#include "protocol/candidate_messages.h"
#include "protocol/node_messages.h"

namespace pagestore {

// A server with one worker, which records its routes and answers the controller.
class MockServer {
 public:
  MockServer(SimulatedNode& node, NodeRole role, std::string zone)
      : node_(node),
        registration_{node.get_name(), role, std::move(zone), "/data", {node.get_name() + ":1"}} {
    tasks_.spawn(start());
  }

  // Registers a new incarnation. Another data_directory than "/data" is an empty disk.
  void restart(std::string data_directory) {
    registration_.data_directory = std::move(data_directory);
    tasks_.spawn(register_incarnation());
  }

  [[nodiscard]] SimulatedNode& get_node() { return node_; }
  [[nodiscard]] size_t get_route_count() const { return revisions_.size(); }
  [[nodiscard]] bool has_route(const DatabaseRoute& route) const {
    const auto entry = revisions_.find(route.database_id);
    return entry != revisions_.end() && entry->second == route.revision;
  }

  // Returns the logs of a ping response.
  std::function<std::vector<LogActivity>()> list_logs = [] { return std::vector<LogActivity>(); };
  // Returns the shards of a ping response. It is called once a second.
  std::function<std::vector<ShardActivity>()> list_shards = [] {
    return std::vector<ShardActivity>();
  };
  std::function<void(const DatabaseRoute&)> on_route = [](const DatabaseRoute& /*route*/) {};
  ShardStatus shard_status;
  size_t update_count = 0;  // Of UpdateRoutesRequest.
  uint64_t journal_lag_ms = 0;
  uint32_t loop_utilization_percent = 0;

 private:
  template <typename Response>
  static Task<Result<Response>> reply_with(Response response) {
    co_return response;
  }

  Task<> register_incarnation() {
    identity_ =
        *co_await register_node(node_.get_runtime(), node_.get_metadata_store(), registration_);
  }

  Task<> start() {
    co_await register_incarnation();
    CHECK(endpoint_->listen(registration_.worker_addresses.front()));
    endpoint_->handle_request<PingRequest>(tasks_, [this](const PingRequest& request, const auto&) {
      const TimePoint now = node_.get_runtime().get_time();
      if (now >= sample_time_ + 1s) {
        sample_time_ = now;
        ++sample_number_;
        shards_ = list_shards();
      }
      return reply_with(PingRequest::Response{
          .node_name = identity_.name,
          .incarnation = identity_.incarnation,
          .logs = list_logs(),
          .shards = *request.known_sample_number == sample_number_ ? std::vector<ShardActivity>()
                                                                   : shards_,
          .journal_lag_ms = journal_lag_ms,
          .sample_number = sample_number_,
          .loop_utilization_percent = loop_utilization_percent});
    });
    endpoint_->handle_request<GetLogStatusRequest>(
        tasks_, [](auto, const auto&) { return reply_with(LogStatus{}); });
    endpoint_->handle_request<CheckCandidateRequest>(
        tasks_, [](auto, const auto&) { return reply_with(EmptyResponse{}); });
    endpoint_->handle_request<GetShardStatusRequest>(
        tasks_, [this](auto, const auto&) { return reply_with(shard_status); });
    endpoint_->handle_request<UpdateRoutesRequest>(
        tasks_, [this](const auto& request, const auto&) {
          ++update_count;
          for (const DatabaseRoute& route : request.routes) {
            revisions_[route.database_id] = route.revision;
            on_route(route);
          }
          return reply_with(EmptyResponse{});
        });
  }

  SimulatedNode& node_;
  NodeRegistration registration_;
  NodeIdentity identity_;
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::create(node_.get_runtime());
  std::map<DatabaseId, uint64_t> revisions_;
  TimePoint sample_time_;
  uint64_t sample_number_ = 0;
  std::vector<ShardActivity> shards_;
  TaskGroup tasks_;
};

class FleetFixture : public ClusterFixture {
 protected:
  static constexpr int kZoneCount = 3;

  void start_fleet(int log_server_count, int shard_server_count, ControllerOptions options = {}) {
    options_.controller = std::move(options);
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

  std::list<MockServer> mocks_;
  int same_zone_count_ = 0;
};

}  // namespace pagestore
