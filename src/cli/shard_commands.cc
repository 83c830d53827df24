// shard split, migrate and status.
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/shard_description.h"
#include "cli/text_table.h"
#include "protocol/admin_messages.h"
#include "sharding/piece.h"

namespace pagestore {
namespace {

class SplitCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAME", request_.name, "The database");
    arguments.add_required_option("--shard", "ID", shard_id_, "An active shard");
    arguments.add_option("--cut-hash", "HEX", cut_hash_,
                         "The right child's first hash (default the load median, or the middle)");
  }

  Status check_usage(const GlobalOptions& options) override {
    if (cut_hash_) {
      const std::string_view text = *cut_hash_;
      const auto [end, error] =
          std::from_chars(text.begin(), text.end(), request_.cut_hash.emplace(), 16);
      if (error != std::errc() || end != text.end()) {
        return make_error(ErrorCode::kInvalidArgument,
                          "--cut-hash {:?} is not a hexadecimal number from 0 to ffffffff", text);
      }
    }
    return ClientCommand::check_usage(options);
  }

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    request_.shard_id = ShardId{shard_id_};
    CO_ASSIGN_OR_RETURN(const auto split, co_await context.client.split_shard(request_));
    Json children = Json::array();
    for (const ShardId child_id : {split.left_id, split.right_id}) {
      children.push_back(describe_shard(split.route, *split.route.map.find_shard(child_id)));
    }
    context.options.print_result({{"cutover_lsn", to_string(split.cutover_lsn)},
                                  {"parent_id", shard_id_},
                                  {"children", children}},
                                 fmt::format("shard {} split at cutover LSN {}\n{}", shard_id_,
                                             split.cutover_lsn, format_shard_table(children)));
    co_return {};
  }

  SplitShardRequest request_;
  uint32_t shard_id_ = 0;
  std::optional<std::string> cut_hash_;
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
    Client& client = context.client;
    const ShardId shard_id{shard_id_};
    CO_ASSIGN_OR_RETURN(DatabaseRoute route,
                        co_await client.call_controller(GetRouteRequest{name_}));
    const ShardPlacement* placement = route.find_placement(shard_id);
    if (placement == nullptr) {
      co_return make_error(ErrorCode::kInvalidArgument, "database {:?} has no placed shard_id={}",
                           name_, shard_id);
    }
    const MigrateShardRequest request{route.database_id, shard_id,
                                      placement->replicas.front().node_name, target_name_};
    if (request.source_node_name != target_name_) {
      CO_ASSIGN_OR_RETURN(route, co_await client.call_controller(request, kMaxShardOperationTime));
    }
    const Json shard = describe_shard(route, *route.map.find_shard(shard_id));
    context.options.print_result(shard, format_shard_table(Json::array({shard})));
    co_return {};
  }

  std::string name_;
  uint32_t shard_id_ = 0;
  std::string target_name_;
};

Json describe_replica(ShardId shard_id, const WorkerLocation& replica,
                      const Result<ShardStatus>& status) {
  Json row{{"id", shard_id}, {"server", replica.node_name}};
  for (const char* key : {"replayed_lsn", "published_lsn", "stored_bytes", "read_count", "error"}) {
    row[key] = nullptr;
  }
  if (!status) {
    row["error"] = to_string(status.error());
    return row;
  }
  row["replayed_lsn"] = to_string(status->position.lsn);
  row["published_lsn"] = to_string(status->manifest.position.lsn);
  row["stored_bytes"] = status->stored_bytes;
  row["read_count"] = status->read_count;
  row["piece_counts"] = Json::object();
  for (size_t index = 0; index < status->piece_counts.size(); ++index) {
    if (status->piece_counts[index] == 0) continue;
    row["piece_counts"][to_string(static_cast<PieceKind>(index))] = status->piece_counts[index];
  }
  return row;
}

class StatusCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAME", name_, "The database");
  }

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    constexpr Duration kStatusTimeout = 5s;
    CO_ASSIGN_OR_RETURN(const auto database, co_await context.client.open_database(name_));
    const DatabaseRoute route = database->get_route();
    std::vector<Future<Result<ShardStatus>>> statuses;
    for (const ShardPlacement& placement : route.shards) {
      for (const WorkerLocation& replica : placement.replicas) {
        statuses.push_back(context.endpoint.call(
            replica.address, GetShardStatusRequest{route.database_id, placement.shard_id},
            kStatusTimeout));
      }
    }
    Json rows = Json::array();
    for (const ShardPlacement& placement : route.shards) {
      for (const WorkerLocation& replica : placement.replicas) {
        const Result<ShardStatus> status = co_await statuses[rows.size()];
        rows.push_back(describe_replica(placement.shard_id, replica, status));
      }
    }
    context.options.print_result(
        {{"replicas", rows}}, format_table(rows, {"id", "server", "replayed_lsn", "published_lsn",
                                                  "stored_bytes", "read_count", "error"}));
    co_return {};
  }

  std::string name_;
};

const CommandRegistration<StatusCommand> kStatusRegistration(
    "shard status", "Print each shard replica's positions, and its counts since it was attached");
const CommandRegistration<SplitCommand> kSplitRegistration("shard split",
                                                           "Split a shard in two while it serves");
const CommandRegistration<MigrateCommand> kMigrateRegistration(
    "shard migrate", "Move a shard's primary to another server while it serves");

}  // namespace
}  // namespace pagestore
