#include "node/admin_server.h"

#include <thread>

#include "base/metrics.h"
#include "node/heap_prefaulter.h"
#include "node/http_server.h"

namespace pagestore {
namespace {

class HttpAdminServer final : public AdminServer {
 public:
  HttpAdminServer(CredentialsPtr credentials, std::function<Status()> check_health)
      : server_(std::move(credentials)) {
    server_.set_payload_max_length(0);
    // The library's default is SO_REUSEPORT, which would let two nodes share one port.
    server_.set_socket_options([](int descriptor) {
      const int is_enabled = 1;
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    });
    server_.Get("/metrics", [this](const httplib::Request& request, httplib::Response& response) {
      if (!HttpServer::is_plaintext(request)) {
        const Result<Identity> identity = server_.authenticate(request);
        const Status access =
            identity ? check_scope(*identity, {Scope::kMonitor}) : Failure(identity.error());
        if (!access) {
          response.status = identity ? 403 : 401;
          return response.set_content(to_string(access.error()) + "\n", "text/plain");
        }
      }
      get_gauge("heap_allocated_bytes", "Size of all live heap allocations")
          .Set(static_cast<double>(get_allocated_heap_bytes()));
      response.set_content(format_metrics(), "text/plain; version=0.0.4");
    });
    server_.Get("/health", [check_health](const httplib::Request&, httplib::Response& response) {
      const Status status = check_health();
      response.status = status ? 200 : 503;
      response.set_content(status ? "ok\n" : to_string(status.error()) + "\n", "text/plain");
    });
  }

  ~HttpAdminServer() override {
    if (!thread_.joinable()) return;
    // stop() has no effect before the thread has entered its loop.
    while (!server_.is_running() && !has_exited_) std::this_thread::yield();
    server_.stop();
    thread_.join();
  }

  Status listen(const std::string& host, int port) {
    port_ = port == 0                          ? server_.bind_to_any_port(host)
            : server_.bind_to_port(host, port) ? port
                                               : -1;
    if (port_ < 0) {
      return make_error(ErrorCode::kUnavailable, "cannot listen on {}:{} for /metrics", host, port);
    }
    thread_ = std::thread([this] {
      server_.listen_after_bind();
      has_exited_ = true;
    });
    return {};
  }

  [[nodiscard]] uint32_t get_port() const override { return port_; }

 private:
  HttpServer server_;
  int port_ = 0;
  std::atomic<bool> has_exited_ = false;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<AdminServer>> AdminServer::start(std::string host, uint32_t port,
                                                        CredentialsPtr credentials,
                                                        std::function<Status()> check_health) {
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  auto server = std::make_unique<HttpAdminServer>(std::move(credentials), std::move(check_health));
  RETURN_IF_ERROR(server->listen(host, static_cast<int>(port)));
  return server;
}

}  // namespace pagestore
