#include "node/admin_server.h"

#include <absl/strings/match.h>

#include <boost/asio/ip/address.hpp>
#include <nlohmann/json.hpp>

#include "admin/admin_api.h"
#include "base/metrics.h"
#include "http/http_server.h"
#include "node/heap_limiter.h"
#include "node/heap_prefaulter.h"
#include "node/node_health.h"

namespace pagestore {
namespace {

// A check is shared for this long, which bounds the load that requests put on etcd and the workers.
constexpr Duration kHealthLifetime = 200ms;

Gauge& heap_gauge = get_gauge("heap_allocated_bytes", "Size of all live heap allocations");
Gauge& resident_gauge = get_gauge("resident_bytes", "Private resident memory of the process");
Gauge& ready_gauge = get_gauge("ready", "1 if /health/ready succeeds");
Gauge& etcd_gauge = get_gauge("etcd_reachable", "1 if etcd accepts writes");
Gauge& object_store_gauge =
    get_gauge("object_store_reachable", "1 if the object store answers and is the cluster's");
Gauge& start_gauge = get_gauge("start_time_seconds", "Unix time at which the node started");

// One program contains the metrics of all roles.
bool is_metric_of_role(std::string_view name, NodeRole role) {
  const std::string_view component = name.substr(0, name.find('_'));
  const auto is_one_of = [&](std::initializer_list<std::string_view> components) {
    return std::ranges::count(components, component) != 0;
  };
  if (component == "controller" || name == "storage_collected_objects_total")
    return role == NodeRole::kController;
  if (is_one_of({"log", "router", "stream"})) return role == NodeRole::kLogServer;
  if (is_one_of({"shard", "storage", "audit", "replay"})) return role == NodeRole::kShardServer;
  return !is_one_of({"integrity", "scrub"}) || role != NodeRole::kController;
}

HttpServerResponse describe_status(const Status& status) {
  if (status) return {200, "text/plain", "ok\n"};
  return {503, "text/plain", to_string(status.error()) + "\n"};
}

HttpServerResponse describe_readiness(const NodeHealth& health) {
  const auto describe = [](const Status& status) {
    return status ? "ok" : to_string(status.error());
  };
  const Json checks{{"workers", describe(health.workers)},
                    {"recovery", describe(health.recovery)},
                    {"etcd", describe(health.etcd)},
                    {"leadership", describe(health.leadership)},
                    {"object_store", describe(health.object_store)}};
  return make_json_response({{"is_ready", health.is_ready()}, {"checks", checks}},
                            health.is_ready() ? 200 : 503);
}

// Without tokens, a web page could reach a loopback port through a DNS name of its own.
Result<Identity> authenticate_by_host(const std::string& header) {
  std::string host = header.substr(0, header.ends_with(']') ? header.size() : header.rfind(':'));
  if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
  boost::system::error_code error;
  std::ignore = boost::asio::ip::make_address(host, error);
  if (!error || host == "localhost") return get_trusted_identity();
  return make_error(ErrorCode::kPermissionDenied,
                    "a node without credentials accepts only an IP address or localhost as Host");
}

class DefaultAdminServer final : public AdminServer {
 public:
  explicit DefaultAdminServer(Context context) : context_(std::move(context)) {
    start_gauge.SetToCurrentTime();
    if (context_.node.role != NodeRole::kController) return;
    api_.emplace(context_.runtime, *endpoint_, context_.metadata_store,
                 context_.node.worker_addresses.front());
  }

  Status listen(std::string host, uint32_t port) {
    ASSIGN_OR_RETURN(server_,
                     HttpServer::start(std::move(host), port, context_.credentials,
                                       std::bind_front(&DefaultAdminServer::accept_request, this)));
    return {};
  }

  [[nodiscard]] uint32_t get_port() const override { return server_->get_port(); }

 private:
  // Runs on the thread of the port.
  void accept_request(HttpServerRequest request, HttpResponder respond) {
    if (request.path == "/health/live") return respond(describe_status(context_.check_liveness()));
    Result<Identity> identity = authenticate(request);
    context_.runtime.post_from_any_thread([this, request = std::move(request),
                                           identity = std::move(identity),
                                           respond = std::move(respond)] {
      tasks_.spawn(answer_request(request, identity, respond));
    });
  }

  Result<Identity> authenticate(const HttpServerRequest& request) const {
    if (context_.credentials == nullptr) return authenticate_by_host(request.get_header("host"));
    const std::string prefix = "Bearer ";
    const std::string header = request.get_header("authorization");
    if (!absl::StartsWithIgnoreCase(header, prefix)) {
      return make_error(ErrorCode::kUnauthenticated,
                        "the header `Authorization: Bearer TOKEN` is missing");
    }
    return context_.credentials->verify_token(header.substr(prefix.size()));
  }

  Task<> answer_request(HttpServerRequest request, Result<Identity> identity,
                        HttpResponder respond) {
    if (request.path == "/health") {
      respond(describe_status((co_await get_health()).workers));
    } else if (request.path == "/health/ready") {
      respond(describe_readiness(co_await get_health()));
    } else if (request.path == "/metrics") {
      // Plaintext comes from this machine.
      respond(co_await describe_metrics(request.uses_tls ? identity : get_trusted_identity()));
    } else if (api_) {
      respond(co_await api_->handle_request(std::move(request), std::move(identity)));
    } else {
      respond(make_error_response(
          {ErrorCode::kNotFound,
           "a server has only /metrics and /health; the admin API is on the controllers"}));
    }
  }

  Task<HttpServerResponse> describe_metrics(Result<Identity> identity) {
    const Status access =
        identity ? check_scope(*identity, {Scope::kMonitor}) : Failure(identity.error());
    if (!access) co_return make_error_response(access.error());
    const NodeHealth health = co_await get_health();
    ready_gauge.Set(health.is_ready() ? 1 : 0);
    etcd_gauge.Set(health.etcd ? 1 : 0);
    object_store_gauge.Set(health.object_store ? 1 : 0);
    resident_gauge.Set(static_cast<double>(read_private_resident_bytes()));
    heap_gauge.Set(static_cast<double>(get_allocated_heap_bytes()));
    co_return HttpServerResponse{
        200, "text/plain; version=0.0.4",
        format_metrics([this](auto name) { return is_metric_of_role(name, context_.node.role); })};
  }

  Task<NodeHealth> get_health() {
    const Semaphore::Permit permit = co_await health_mutex_.acquire();
    if (!health_time_ || context_.runtime.get_time() - *health_time_ > kHealthLifetime) {
      health_ = co_await check_node_health(context_.runtime, *endpoint_, context_.metadata_store,
                                           context_.node, store_identity_name_);
      health_time_ = context_.runtime.get_time();
    }
    co_return health_;
  }

  Context context_;
  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::create(context_.runtime);
  std::optional<AdminApi> api_;
  Semaphore health_mutex_{context_.runtime, 1};
  NodeHealth health_;
  std::string store_identity_name_;
  std::optional<TimePoint> health_time_;
  std::unique_ptr<HttpServer> server_;
  TaskGroup tasks_;
};

}  // namespace

Result<std::unique_ptr<AdminServer>> AdminServer::start(Context context, std::string host,
                                                        uint32_t port) {
  auto server = std::make_unique<DefaultAdminServer>(std::move(context));
  RETURN_IF_ERROR(server->listen(std::move(host), port));
  return server;
}

}  // namespace pagestore
