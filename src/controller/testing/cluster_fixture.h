// A simulated cluster of production nodes with one client, for the tests of the controller.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "client/client.h"
#include "metadata/worker_catalog.h"
#include "postgres/page_mask.h"
#include "protocol/admin_messages.h"
#include "tests/simulation/simulated_server.h"
#include "tools/generator/compute.h"

// Expects that a Result has a value, and shows its error otherwise.
#define EXPECT_SUCCESS(...)                                           \
  do {                                                                \
    const auto& checked_result = (__VA_ARGS__);                       \
    EXPECT_TRUE(checked_result) << to_string(checked_result.error()); \
  } while (false)

namespace pagestore {

template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

class ClusterFixture : public testing::Test {
 protected:
  using Server = simulation::SimulatedServer;
  static constexpr const char* kName = "db";
  static constexpr uint32_t kStripeSizePages = 2;

  ClusterFixture() {
    spdlog::set_level(spdlog::level::err);
    spdlog::cfg::load_env_levels();
    options_.log = make_tiny_log_options();
    options_.controller.collection_interval = 1s;
    options_.controller.deletion_grace_period = 2s;
    options_.shard.storage.max_flush_age = 2s;
    options_.shard.storage.log_bytes_per_aged_flush = 0;
  }

  Server& add_server(const std::string& name, NodeRole role,
                     const simulation::ServerOptions& options) {
    uint32_t worker_count = role == NodeRole::kController ? 1 : 2;
    if (role == NodeRole::kShardServer) worker_count = shard_worker_count_;
    return servers_.try_emplace(name, simulator_, name, role, worker_count, options).first->second;
  }

  // The nodes are c1 (active), c2 (with standby_options_), l1, l2, ... and s1, s2, ...
  void start_cluster(int log_server_count = 3, int shard_server_count = 3) {
    add_server("c1", NodeRole::kController, options_);
    for (int number = 1; number <= log_server_count; ++number) {
      add_server(fmt::format("l{}", number), NodeRole::kLogServer, options_);
    }
    for (int number = 1; number <= shard_server_count; ++number) {
      add_server(fmt::format("s{}", number), NodeRole::kShardServer, options_);
    }
    simulator_.run_for(500ms);
    add_server("c2", NodeRole::kController, standby_options_ ? *standby_options_ : options_);
    simulator_.run_for(500ms);
  }

  Server& get_server(const std::string& name) { return servers_.at(name); }
  void kill_node(const std::string& name) { get_server(name).crash(CrashKind::kProcessKill); }

  template <typename Request>
  auto call_controller(Request request) {
    return simulator_.run_task(client_.call_controller(std::move(request), kMaxShardOperationTime));
  }

  bool is_controller_active(const std::string& name) {
    const auto status =
        simulator_.run_task(endpoint_->call(name + ":1", GetControllerStatusRequest{}, 100ms));
    return status && status->is_active;
  }

  // Evaluates condition, which may run the simulator, every 10 ms. Returns the time taken.
  Duration wait_until(absl::FunctionRef<bool()> condition, Duration timeout = 60s) {
    const TimePoint start_time = simulator_.get_time();
    while (!condition()) {
      if (simulator_.get_time() - start_time > timeout) {
        ADD_FAILURE() << "the condition does not hold after timeout_ms=" << timeout / 1ms;
        break;
      }
      simulator_.run_for(10ms);
    }
    return simulator_.get_time() - start_time;
  }

  // Creates the database kName and appends its first pages.
  void create_database(uint32_t shard_count, uint64_t retention_seconds = 3600) {
    auto database = simulator_.run_task(
        client_.create_database({0, kName, shard_count, kStripeSizePages, retention_seconds}));
    ASSERT_TRUE(database) << to_string(database.error());
    database_ = std::move(*database);
    auto writer = simulator_.run_task(database_->open_writer());
    ASSERT_TRUE(writer) << to_string(writer.error());
    writer_ = std::move(*writer);
    while (!compute_.is_preloaded()) append_log();
  }

  // Returns the acknowledged LSN.
  Lsn append_log() {
    generator::Append append = compute_.generate_nonempty_append(2 * kKiB);
    EXPECT_SUCCESS(simulator_.run_task(writer_->append(std::move(append.chunk))));
    return get_end_lsn();
  }
  [[nodiscard]] Lsn get_end_lsn() const { return compute_.get_cursor().end_lsn; }

  // Appends, and compares every main-fork page with the compute's model.
  void verify_pages() {
    const Lsn lsn = append_log();
    std::vector<PageKey> keys;
    for (const ForkId& fork_id : compute_.list_forks()) {
      for (BlockNumber block = 0; block < *compute_.get_fork_size(fork_id); ++block) {
        if (fork_id.fork == Fork::kMain) keys.push_back(make_page_key(fork_id, block));
      }
    }
    const auto pages = simulator_.run_task(database_->get_pages(keys, lsn));
    ASSERT_TRUE(pages) << to_string(pages.error());
    for (size_t index = 0; index < keys.size(); ++index) {
      const auto actual = load<Page>((*pages)[index].bytes.data());
      EXPECT_EQ(postgres::compute_page_digest(Fork::kMain, actual),
                postgres::compute_page_digest(Fork::kMain, compute_.get_page(keys[index])))
          << to_string(keys[index]);
    }
  }

  Future<Result<SplitShardRequest::Response>> start_split(uint32_t shard_id) {
    return start_task(node_.get_runtime(), tasks_,
                      client_.split_shard({.name = kName, .shard_id = ShardId{shard_id}}));
  }

  [[nodiscard]] DatabaseId get_database_id() const { return database_->get_route().database_id; }

  // Reads etcd's contents directly, without taking time.
  template <typename Record>
  Stored<Record> read_record(const std::string& key) {
    const auto& entries = simulator_.get_metadata_store_state().entries;
    return entries.contains(key) ? *decode_record<Record>(entries.at(key)) : Stored<Record>{};
  }
  DatabaseRecord read_database() {
    return read_record<DatabaseRecord>(make_database_key(get_database_id())).record;
  }
  std::vector<std::string> list_replica_names(uint32_t shard_id) {
    const DatabaseRecord database = read_database();
    std::vector<std::string> names;
    if (const ShardRecord* shard = database.find_shard(ShardId{shard_id})) {
      for (const WorkerId& replica : shard->replicas) names.push_back(replica.node_name);
    }
    return names;
  }
  std::vector<std::string> list_member_names() {
    std::vector<std::string> names;
    for (const auto& member : read_database().log.members) names.push_back(member.worker.node_name);
    return names;
  }

  Simulator simulator_{7};
  uint32_t shard_worker_count_ = 2;
  simulation::ServerOptions options_;
  std::optional<simulation::ServerOptions> standby_options_;
  std::map<std::string, Server> servers_;
  SimulatedNode& node_ = simulator_.add_node("client");
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::create(node_.get_runtime());
  Client client_{node_.get_runtime(), *endpoint_, {{"c1:1", "c2:1"}}};
  generator::Compute compute_{{.page_count = 60, .stripe_size_pages = kStripeSizePages}};
  std::unique_ptr<Database> database_;
  std::unique_ptr<Writer> writer_;
  TaskGroup tasks_;
};

}  // namespace pagestore
