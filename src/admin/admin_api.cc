#include "admin/admin_api.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>

#include "admin/activity_report.h"
#include "admin/api_routes.h"
#include "admin/controller_directory.h"
#include "admin/embedded_files.h"
#include "base/log.h"
#include "base/quote.h"

namespace pagestore {
namespace {

// Far below the limit of connections, so that long splits cannot block /health and /metrics.
constexpr size_t kMaxPendingRequestCount = 64;
constexpr Duration kRetryTimeout = 5s;
constexpr Duration kStatusTimeout = 1s;

using PathValues = std::map<std::string, std::string>;

std::optional<PathValues> match_path(const ApiRoute& route, const HttpServerRequest& request) {
  const std::vector<std::string> patterns = absl::StrSplit(std::string(route.path.substr(1)), '/');
  if (patterns.size() != request.segments.size()) return std::nullopt;
  PathValues values;
  for (size_t index = 0; index < patterns.size(); ++index) {
    if (patterns[index].starts_with('{') && !request.segments[index].empty()) {
      values[patterns[index]] = request.segments[index];
    } else if (patterns[index] != request.segments[index]) {
      return std::nullopt;
    }
  }
  return values;
}

HttpServerResponse refuse_unknown_route(const HttpServerRequest& request) {
  std::vector<std::string_view> methods;
  for (const ApiRoute& route : get_api_routes()) {
    if (match_path(route, request)) methods.push_back(route.method);
  }
  if (methods.empty()) {
    return make_error_response({ErrorCode::kNotFound, "no route has this path; see /openapi.yaml"});
  }
  const std::string allowed = fmt::to_string(fmt::join(methods, ", "));
  HttpServerResponse response =
      make_error_response({ErrorCode::kInvalidArgument, "this path accepts " + allowed}, 405);
  response.headers["Allow"] = allowed;
  return response;
}

Task<Status> open_database_by_id(DatabaseId database_id, ApiCall& call) {
  CO_ASSIGN_OR_RETURN(const auto name,
                      co_await fetch_database_name(call.session.client, database_id));
  if (!name) co_return make_error(ErrorCode::kNotFound, "no database has the ID {}", database_id);
  CO_ASSIGN_OR_RETURN(call.database,
                      co_await call.session.client.open_database(*name, database_id));
  co_return {};
}

// Opens the database of call, if it names one, and checks the route's scopes.
Task<Status> authorize_call(const ApiRoute& route, const Identity& identity, ApiCall& call) {
  std::optional<std::string> name;
  if (call.path_values.contains("{database}")) name = call.path_values.at("{database}");
  // Clients remove the segments "." and ".." from a path, so "-" can stand for any name.
  DatabaseId requested_id = DatabaseId::kNone;
  if (route.has_database_parameter || name == "-") {
    call.input.read_integer("database_id", requested_id, 1, UINT64_MAX);
    call.input.read_parsed("database", name,
                           [](const std::string& text) { return Result<std::string>(text); });
  }
  call.has_cluster_token = identity.database_id == 0;
  if (requested_id != DatabaseId::kNone) {
    CO_RETURN_IF_ERROR(check_scope(identity, route.scopes, static_cast<uint64_t>(requested_id)));
    if (name && name != "-") {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "database and database_id exclude each other");
    }
    co_return co_await open_database_by_id(requested_id, call);
  }
  std::optional<std::string> present_name;
  if (name && !call.has_cluster_token) {
    CO_ASSIGN_OR_RETURN(present_name, co_await fetch_database_name(
                                          call.session.client, DatabaseId{identity.database_id}));
  }
  // A token of another database must not learn whether this name exists.
  const bool is_own_database = name && (name == identity.database_name || name == present_name);
  CO_RETURN_IF_ERROR(
      check_scope(identity, route.scopes, is_own_database ? identity.database_id : 0));
  if (!name) co_return {};
  if (present_name && name != present_name) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "the token's database has been renamed from {} to {}", quote_text(*name),
                         quote_text(*present_name));
  }
  CO_ASSIGN_OR_RETURN(call.database, co_await call.session.client.open_database(*name));
  const auto database_id = static_cast<uint64_t>(call.database->get_route().database_id);
  if (identity.database_id != 0 && identity.database_id != database_id) {
    co_return make_error(
        ErrorCode::kPermissionDenied,
        "the token is for an earlier database of the name {}, with ID {}; issue a new one",
        quote_text(*name), identity.database_id);
  }
  co_return check_scope(identity, route.scopes, database_id);
}

}  // namespace

AdminApi::AdminApi(Runtime& runtime, RpcEndpoint& endpoint, MetadataStore& metadata_store,
                   Address controller_address)
    : runtime_(runtime),
      endpoint_(endpoint),
      metadata_store_(metadata_store),
      controller_address_(std::move(controller_address)),
      client_(runtime, endpoint,
              {.seed_addresses = {controller_address_}, .retry_timeout = kRetryTimeout}) {}

Task<HttpServerResponse> AdminApi::handle_request(HttpServerRequest request,
                                                  Result<Identity> identity) {
  if (auto file = find_embedded_file(request.path); file && request.method == "GET") {
    // Without an active controller the page still loads, and says so.
    const auto redirection =
        request.path == "/" ? co_await redirect_to_active(request) : std::nullopt;
    co_return redirection && redirection->status == 307 ? *redirection : *file;
  }
  if (!identity) co_return make_error_response(identity.error());
  if (pending_count_ >= kMaxPendingRequestCount) {
    co_return make_error_response(
        {ErrorCode::kOverloaded, fmt::format("{} requests are in progress", pending_count_)});
  }
  ++pending_count_;
  const absl::Cleanup release = [this] { --pending_count_; };
  HttpServerResponse response = co_await dispatch_request(request, *identity);
  if (request.method != "GET") {
    log_info("admin_request", {{"method", request.method},
                               {"path", request.path},
                               {"subject", identity->subject},
                               {"status", response.status}});
  }
  co_return response;
}

Task<HttpServerResponse> AdminApi::dispatch_request(const HttpServerRequest& request,
                                                    const Identity& identity) {
  const auto route = std::ranges::find_if(get_api_routes(), [&](const ApiRoute& candidate) {
    return candidate.method == request.method && match_path(candidate, request);
  });
  if (route == get_api_routes().end()) co_return refuse_unknown_route(request);
  if (auto redirection = co_await redirect_to_active(request)) co_return *redirection;
  const Result<Json> result = co_await call_route(*route, request, identity);
  co_return result ? make_json_response(*result, route->success_status)
                   : make_error_response(result.error());
}

Task<std::optional<HttpServerResponse>> AdminApi::redirect_to_active(
    const HttpServerRequest& request) {
  const auto own =
      co_await endpoint_.call(controller_address_, GetControllerStatusRequest{}, kStatusTimeout);
  if (own && own->is_active) co_return std::nullopt;
  const auto active = co_await find_active_controller(metadata_store_, endpoint_);
  if (!active) co_return make_error_response({ErrorCode::kUnavailable, active.error().message});
  HttpServerResponse response = make_error_response(
      {ErrorCode::kNotLeader,
       fmt::format("the active controller is {} at {}", active->node_name, active->http_address)},
      307);
  response.headers["Location"] = fmt::format("{}://{}{}", request.uses_tls ? "https" : "http",
                                             active->http_address, request.target);
  co_return response;
}

Task<Result<Json>> AdminApi::call_route(const ApiRoute& route, const HttpServerRequest& request,
                                        const Identity& identity) {
  CO_ASSIGN_OR_RETURN(ApiInput input, ApiInput::parse(request));
  ApiCall call{{runtime_, endpoint_, client_},
               metadata_store_,
               std::move(input),
               *match_path(route, request)};
  CO_RETURN_IF_ERROR(co_await authorize_call(route, identity, call));
  co_return co_await route.handle(call);
}

}  // namespace pagestore
