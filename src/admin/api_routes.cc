#include "admin/api_routes.h"

#include <absl/strings/escaping.h>

#include "admin/activity_report.h"
#include "admin/database_operations.h"
#include "admin/quarantine_report.h"
#include "admin/retention_description.h"
#include "admin/scrub_description.h"
#include "admin/server_operations.h"
#include "admin/usage_description.h"
#include "base/parse_number.h"
#include "base/quote.h"

namespace pagestore {
namespace {

// A cursor encodes the last name, which JSON could not carry if it is not UTF-8.
Result<std::string> parse_cursor(const std::string& cursor) {
  std::string name;
  if (absl::WebSafeBase64Unescape(cursor, &name)) return name;
  return make_error(ErrorCode::kInvalidArgument, "it is not a next_cursor");
}

// Returns a request for one more database than the page holds, which shows whether another follows.
ListDatabasesRequest read_listing(ApiInput& input, uint32_t default_limit, uint32_t max_limit) {
  ListDatabasesRequest request{.max_count = default_limit};
  input.read_parsed("cursor", request.after_name, parse_cursor);
  input.read_text("search", request.search_text);
  input.read_integer("limit", request.max_count, 1, max_limit);
  ++request.max_count;
  return request;
}

// Removes the extra element of a listing, and returns the next_cursor.
template <typename T, typename NameGetter>
Json finish_page(std::vector<T>& elements, const ListDatabasesRequest& request,
                 NameGetter get_name) {
  if (elements.size() < request.max_count) return nullptr;
  elements.pop_back();
  return absl::WebSafeBase64Escape(std::invoke(get_name, elements.back()));
}

Result<ShardId> get_shard_id(const ApiCall& call) {
  const std::string& text = call.path_values.at("{shard}");
  if (const auto id = parse_number<uint32_t>(text)) return ShardId{*id};
  return make_error(ErrorCode::kInvalidArgument, "{} is not a shard ID", quote_text(text));
}

Task<Result<Json>> handle_get_cluster(ApiCall& call) {
  CO_RETURN_IF_ERROR(call.input.finish());
  co_return co_await describe_cluster(call.session, call.metadata_store);
}

Task<Result<Json>> handle_list_nodes(ApiCall& call) {
  CO_RETURN_IF_ERROR(call.input.finish());
  co_return co_await list_servers(call.session);
}

Task<Result<Json>> handle_get_node(ApiCall& call) {
  CO_ASSIGN_OR_RETURN(const Json listing, co_await handle_list_nodes(call));
  const std::string& name = call.path_values.at("{node}");
  for (const Json& server : listing["nodes"]) {
    if (server["name"] == name) co_return server;
  }
  co_return make_error(ErrorCode::kNotFound, "no log or shard server is named {}",
                       quote_text(name));
}

template <ServerAction kAction>
Task<Result<Json>> handle_change_node(ApiCall& call) {
  CO_RETURN_IF_ERROR(call.input.finish());
  CO_RETURN_IF_ERROR(co_await call.session.client.call_controller(
      ChangeServerRequest{call.path_values.at("{node}"), kAction}));
  co_return co_await handle_get_node(call);
}

Task<Result<Json>> handle_list_databases(ApiCall& call) {
  const ListDatabasesRequest request = read_listing(call.input, 100, 1000);
  CO_RETURN_IF_ERROR(call.input.finish());
  CO_ASSIGN_OR_RETURN(auto summaries, co_await call.session.client.call_controller(request));
  const Json next_cursor = finish_page(summaries, request, &DatabaseSummary::name);
  Json databases = Json::array();
  for (const DatabaseSummary& summary : summaries)
    databases.push_back(describe_database_summary(summary));
  co_return Json{{"databases", databases}, {"next_cursor", next_cursor}};
}

Task<Result<Json>> handle_create_database(ApiCall& call) {
  CreateDatabaseRequest request;
  call.input.require("name");
  call.input.require("shard_count");
  call.input.read_text("name", request.name);
  call.input.read_integer("shard_count", request.shard_count);
  call.input.read_integer("stripe_size", request.stripe_size_pages);
  call.input.read_integer("retention_seconds", request.retention_seconds);
  CO_RETURN_IF_ERROR(call.input.finish());
  CO_ASSIGN_OR_RETURN(const auto database, co_await call.session.client.create_database(request));
  co_return co_await describe_database(*database);
}

Task<Result<Json>> handle_create_branch(ApiCall& call) {
  CreateBranchRequest request;
  HistoryTarget target;
  call.input.require("name");
  call.input.read_text("name", request.name);
  call.input.read_parsed("lsn", target.lsn, parse_lsn);
  call.input.read_parsed("time", target.time, postgres::parse_timestamp);
  call.input.read_optional_integer("retention_seconds", request.retention_seconds);
  CO_RETURN_IF_ERROR(call.input.finish());
  if (target.lsn && target.time)
    co_return make_error(ErrorCode::kInvalidArgument, "lsn and time exclude each other");
  co_return co_await create_branch(call.session, *call.database, target, request);
}

Task<Result<Json>> handle_rename_database(ApiCall& call) {
  RenameDatabaseRequest request{call.database->get_route().database_id};
  call.input.require("name");
  call.input.read_text("name", request.new_name);
  CO_RETURN_IF_ERROR(call.input.finish());
  CO_RETURN_IF_ERROR(co_await call.session.client.call_controller(request));
  co_return Json{{"name", request.new_name}, {"id", request.database_id}};
}

Task<Result<Json>> handle_get_database(ApiCall& call) {
  CO_RETURN_IF_ERROR(call.input.finish());
  co_return co_await describe_active_database(call.session.endpoint, *call.database);
}

Result<bool> parse_boolean(const std::string& text) {
  if (text == "true" || text == "false") return text == "true";
  return make_error(ErrorCode::kInvalidArgument, "{} is neither true nor false", quote_text(text));
}

Task<Result<Json>> handle_delete_database(ApiCall& call) {
  bool is_forced = false;
  call.input.read_parsed("force", is_forced, parse_boolean);
  CO_RETURN_IF_ERROR(call.input.finish());
  co_return co_await delete_database(call.session, *call.database, is_forced);
}

Task<Result<Json>> handle_list_replicas(ApiCall& call) {
  CO_RETURN_IF_ERROR(call.input.finish());
  co_return co_await describe_replicas(call.session, call.database->get_route());
}

Task<Result<Json>> handle_create_lease(ApiCall& call) {
  LeaseLsnRequest request{call.database->get_route().database_id};
  call.input.require("lsn");
  call.input.require("duration_seconds");
  call.input.read_parsed("lsn", request.lsn, parse_lsn);
  call.input.read_integer("duration_seconds", request.duration_seconds);
  CO_RETURN_IF_ERROR(call.input.finish());
  co_return co_await lease_lsn(call.session, request);
}

template <typename Request>
Task<Result<Json>> handle_retention(ApiCall& call) {
  Request request{call.database->get_route().database_id};
  if constexpr (std::same_as<Request, SetRetentionRequest>) {
    call.input.require("retention_seconds");
    call.input.read_integer("retention_seconds", request.retention_seconds);
  } else if constexpr (std::same_as<Request, ReleaseLeaseRequest>) {
    call.input.require("lsn");
    call.input.read_parsed("lsn", request.lsn, parse_lsn);
    call.input.read_text("holder", request.holder);
  }
  CO_RETURN_IF_ERROR(call.input.finish());
  CO_ASSIGN_OR_RETURN(const auto listing,
                      co_await send_retention_request(call.session.client, request));
  co_return describe_retention(listing);
}

Task<Result<Json>> handle_get_usage(ApiCall& call) {
  CO_RETURN_IF_ERROR(call.input.finish());
  co_return co_await describe_usage(call.session, call.database->get_route().database_id);
}

template <typename Request>
Task<Result<Json>> handle_limits(ApiCall& call) {
  Request request{call.database->get_route().database_id};
  if constexpr (std::same_as<Request, SetLimitsRequest>) {
    call.input.read_optional_integer("max_log_bytes_per_second", request.max_log_bytes_per_second);
    call.input.read_optional_integer("max_logical_bytes", request.max_logical_bytes);
    call.input.read_optional_integer("max_lease_seconds", request.max_lease_seconds);
  }
  CO_RETURN_IF_ERROR(call.input.finish());
  CO_ASSIGN_OR_RETURN(const auto status, co_await call.session.client.call_controller(request));
  co_return describe_limits(status);
}

Task<Result<Json>> handle_split_shard(ApiCall& call) {
  SplitShardRequest request{.name = call.database->get_route().name,
                            .database_id = call.database->get_route().database_id};
  CO_ASSIGN_OR_RETURN(request.shard_id, get_shard_id(call));
  call.input.read_parsed("cut_hash", request.cut_hash, parse_stripe_hash);
  CO_RETURN_IF_ERROR(call.input.finish());
  co_return co_await split_shard(call.session, request);
}

Task<Result<Json>> handle_merge_shards(ApiCall& call) {
  MergeShardsRequest request{.name = call.database->get_route().name,
                             .database_id = call.database->get_route().database_id};
  CO_ASSIGN_OR_RETURN(request.shard_id, get_shard_id(call));
  uint32_t adjacent_id = 0;
  call.input.require("with");
  call.input.read_integer("with", adjacent_id);
  CO_RETURN_IF_ERROR(call.input.finish());
  request.adjacent_id = ShardId{adjacent_id};
  co_return co_await merge_shards(call.session, request);
}

Task<Result<Json>> handle_migrate_shard(ApiCall& call) {
  CO_ASSIGN_OR_RETURN(const ShardId shard_id, get_shard_id(call));
  std::string target_name;
  call.input.read_text("to", target_name);
  CO_RETURN_IF_ERROR(call.input.finish());
  co_return co_await migrate_shard(call.session, call.database->get_route(), shard_id, target_name);
}

Result<bool> parse_load_order(const std::string& order) {
  if (order == "name" || order == "load") return order == "load";
  return make_error(ErrorCode::kInvalidArgument, "{} is neither name nor load", quote_text(order));
}

Task<Result<Json>> handle_list_activity(ApiCall& call) {
  ListDatabaseActivityRequest request{read_listing(call.input, 25, 100)};
  call.input.read_parsed("order", request.sorts_by_load, parse_load_order);
  call.input.read_integer("parent_id", request.parent_id, 1, UINT64_MAX);
  CO_RETURN_IF_ERROR(call.input.finish());
  if (call.database) request.database_id = call.database->get_route().database_id;
  CO_ASSIGN_OR_RETURN(auto activities, co_await call.session.client.call_controller(request));
  const Json next_cursor = finish_page(activities, request.listing,
                                       [](const auto& activity) { return activity.route.name; });
  std::vector<Task<Json>> tasks;
  for (DatabaseActivity& activity : activities) {
    tasks.push_back(describe_activity(call.session, std::move(activity), call.database != nullptr));
  }
  Json databases = co_await wait_for_all(call.session.runtime, std::move(tasks));
  if (call.database && call.has_cluster_token) {
    if (const DatabaseId id = call.database->get_route().parent_id; id != DatabaseId::kNone) {
      CO_ASSIGN_OR_RETURN(const auto name, co_await fetch_database_name(call.session.client, id));
      databases[0]["parent_name"] = name ? Json(*name) : Json();
    }
  }
  co_return Json{{"databases", databases},
                 {"next_cursor", request.sorts_by_load ? Json() : next_cursor}};
}

Task<Result<Json>> handle_list_quarantine(ApiCall& call) {
  CO_RETURN_IF_ERROR(call.input.finish());
  co_return co_await describe_quarantine(call.session,
                                         call.database ? &call.database->get_route() : nullptr);
}

template <bool kStartsPass>
Task<Result<Json>> handle_scrub(ApiCall& call) {
  uint64_t rate_mib = 0;
  if (kStartsPass) call.input.read_integer("rate_mib", rate_mib, 1, kMaxScrubRateMib);
  CO_RETURN_IF_ERROR(call.input.finish());
  const ScrubRequest request{
      call.database ? call.database->get_route().database_id : DatabaseId::kNone, kStartsPass,
      rate_mib * kMiB};
  const auto& [runtime, endpoint, client] = call.session;
  CO_ASSIGN_OR_RETURN(const auto results, co_await scrub_cluster(runtime, endpoint, client, request,
                                                                 /*waits_for_pass=*/false));
  co_return describe_scrub(results);
}

constexpr ScopeSet kMonitor{Scope::kMonitor};
constexpr ScopeSet kAnyScope{Scope::kRead, Scope::kWrite, Scope::kAdmin, Scope::kMonitor};
constexpr ScopeSet kAdmin{Scope::kAdmin};
constexpr ScopeSet kClusterAdmin{Scope::kClusterAdmin};

constexpr auto kRoutes = std::to_array<ApiRoute>({
    {"GET", "/v1/cluster", kMonitor, handle_get_cluster},
    {"GET", "/v1/nodes", kMonitor, handle_list_nodes},
    {"GET", "/v1/nodes/{node}", kMonitor, handle_get_node},
    {"POST", "/v1/nodes/{node}/drain", kClusterAdmin, handle_change_node<ServerAction::kDrain>,
     202},
    {"POST", "/v1/nodes/{node}/undrain", kClusterAdmin, handle_change_node<ServerAction::kUndrain>},
    {"POST", "/v1/nodes/{node}/mark-lost", kClusterAdmin,
     handle_change_node<ServerAction::kMarkLost>},
    {"GET", "/v1/databases", kMonitor, handle_list_databases},
    {"POST", "/v1/databases", kClusterAdmin, handle_create_database, 201},
    {"GET", "/v1/databases/{database}", kAnyScope, handle_get_database},
    {"DELETE", "/v1/databases/{database}", kAdmin, handle_delete_database},
    {"POST", "/v1/databases/{database}/branches", kClusterAdmin, handle_create_branch, 201},
    {"POST", "/v1/databases/{database}/rename", kClusterAdmin, handle_rename_database},
    {"GET", "/v1/databases/{database}/replicas", kAnyScope, handle_list_replicas},
    {"POST", "/v1/databases/{database}/leases", {Scope::kRead}, handle_create_lease},
    {"DELETE", "/v1/databases/{database}/leases", kAdmin, handle_retention<ReleaseLeaseRequest>},
    {"GET", "/v1/databases/{database}/retention", kAnyScope, handle_retention<GetRetentionRequest>},
    {"POST", "/v1/databases/{database}/retention", kAdmin, handle_retention<SetRetentionRequest>},
    {"GET", "/v1/databases/{database}/usage", kAnyScope, handle_get_usage},
    {"GET", "/v1/databases/{database}/limits", kAnyScope, handle_limits<GetLimitsRequest>},
    {"POST", "/v1/databases/{database}/limits", kClusterAdmin, handle_limits<SetLimitsRequest>},
    {"POST", "/v1/databases/{database}/shards/{shard}/split", kAdmin, handle_split_shard},
    {"POST", "/v1/databases/{database}/shards/{shard}/merge", kAdmin, handle_merge_shards},
    {"POST", "/v1/databases/{database}/shards/{shard}/migrate", kClusterAdmin,
     handle_migrate_shard},
    {"GET", "/v1/activity", kAnyScope, handle_list_activity, 200, true},
    {"GET", "/v1/quarantine", kAnyScope, handle_list_quarantine, 200, true},
    {"GET", "/v1/scrub", kClusterAdmin, handle_scrub<false>, 200, true},
    {"POST", "/v1/scrub", kClusterAdmin, handle_scrub<true>, 202, true},
});

}  // namespace

std::span<const ApiRoute> get_api_routes() { return kRoutes; }

}  // namespace pagestore
