#include "compute/status_server.h"

#include "compute/metrics.h"

namespace pagestore::compute {
namespace {

// Above the duration of a log leader's failover.
constexpr double kMaxConfirmationAgeSeconds = 5;

HttpServerResponse make_health_response(const Metrics& metrics) {
  if (metrics.is_idle.Value() != 0) return {200, "text/plain", "idle\n"};
  if (metrics.is_standby.Value() != 0)
    return make_error_response({ErrorCode::kUnavailable, "this compute is a standby"});
  if (metrics.is_ready.Value() == 0) {
    return make_error_response({ErrorCode::kUnavailable, "PostgreSQL does not accept connections"});
  }
  if (const double age = metrics.confirmation_age.Value(); age > kMaxConfirmationAgeSeconds) {
    return make_error_response(
        {ErrorCode::kUnavailable, fmt::format("the log has not answered for {:.0f} s", age)});
  }
  return {200, "text/plain", "ok\n"};
}

}  // namespace

Result<std::unique_ptr<HttpServer>> start_status_server(const std::string& host, uint16_t port) {
  return HttpServer::start(
      host, port, nullptr,
      [&metrics = get_metrics()](const HttpServerRequest& request, const HttpResponder& respond) {
        if (request.path == "/health") return respond(make_health_response(metrics));
        if (request.path != "/metrics") {
          return respond(make_error_response(
              {ErrorCode::kNotFound, "a compute has only /health and /metrics"}));
        }
        respond({200, "text/plain; version=0.0.4", format_metrics([](std::string_view name) {
                   return name.starts_with("compute_");
                 })});
      });
}

}  // namespace pagestore::compute
