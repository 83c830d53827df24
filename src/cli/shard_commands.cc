// shard split, merge, migrate and status.
#include <nlohmann/json.hpp>

#include "admin/database_operations.h"
#include "cli/database_command.h"
#include "cli/shard_table.h"
#include "cli/text_table.h"

namespace pagestore {
namespace {

class SplitCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAME", request_.name, "The database");
    arguments.add_required_option("--shard", "ID", shard_id_, "An active shard");
    arguments.add_option("--cut-hash", "HEX", cut_hash_,
                         "The right child's first hash (default the load median, or the middle)");
    arguments.add_check([this]() -> Status {
      ASSIGN_OR_RETURN(request_.cut_hash, parse_stripe_hash(cut_hash_));
      return {};
    });
  }

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    request_.shard_id = ShardId{shard_id_};
    CO_ASSIGN_OR_RETURN(const Json split, co_await split_shard(context, request_));
    context.options.print_result(split,
                                 fmt::format("shard {} split at cutover LSN {}\n{}", shard_id_,
                                             split["cutover_lsn"].get<std::string>(),
                                             format_shard_table(split["children"])));
    co_return {};
  }

  SplitShardRequest request_;
  uint32_t shard_id_ = 0;
  std::string cut_hash_;
};

class MergeCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAME", name_, "The database");
    arguments.add_required_option("--shard", "ID", shard_id_, "An active shard");
    arguments.add_required_option("--with", "ID", adjacent_id_, "An adjacent active shard");
  }

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    const MergeShardsRequest request{0, name_, ShardId{shard_id_}, ShardId{adjacent_id_}};
    CO_ASSIGN_OR_RETURN(const Json merge, co_await merge_shards(context, request));
    context.options.print_result(
        merge, fmt::format("shards {} and {} merged at cutover LSN {}\n{}", shard_id_, adjacent_id_,
                           merge["cutover_lsn"].get<std::string>(),
                           format_shard_table(Json::array({merge["shard"]}))));
    co_return {};
  }

  std::string name_;
  uint32_t shard_id_ = 0;
  uint32_t adjacent_id_ = 0;
};

class MigrateCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAME", name_, "The database");
    arguments.add_required_option("--shard", "ID", shard_id_, "The shard");
    arguments.add_option("--to", "NODE", target_name_, "A shard server (default the least loaded)");
  }

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    CO_ASSIGN_OR_RETURN(const DatabaseRoute route,
                        co_await context.client.call_controller(GetRouteRequest{name_}));
    CO_ASSIGN_OR_RETURN(const Json shard,
                        co_await migrate_shard(context, route, ShardId{shard_id_}, target_name_));
    context.options.print_result(shard, format_shard_table(Json::array({shard})));
    co_return {};
  }

  std::string name_;
  uint32_t shard_id_ = 0;
  std::string target_name_;
};

class StatusCommand final : public DatabaseCommand {
 private:
  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    const Json document = co_await describe_replicas(context, database.get_route());
    context.options.print_result(
        document, format_table(document["replicas"],
                               {"id", "partition_id", "server", "worker", "replayed_lsn",
                                "published_lsn", "stored_bytes", "read_count", "error"}));
    co_return {};
  }
};

const CommandRegistration<StatusCommand> kStatusRegistration(
    "shard status", "Print each shard replica's positions, and its counts since it was attached");
const CommandRegistration<SplitCommand> kSplitRegistration("shard split",
                                                           "Split a shard in two while it serves");
const CommandRegistration<MergeCommand> kMergeRegistration(
    "shard merge", "Merge two adjacent shards while they serve");
const CommandRegistration<MigrateCommand> kMigrateRegistration(
    "shard migrate", "Move a shard's primary to another server while it serves");

}  // namespace
}  // namespace pagestore
