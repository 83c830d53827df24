#include "node/admin_server.h"

#include <httplib.h>

#include <thread>

#include "base/metrics.h"
#include "node/heap_prefaulter.h"

namespace pagestore {
namespace {

constexpr size_t kThreadCount = 4;

class HttpAdminServer final : public AdminServer {
 public:
  explicit HttpAdminServer(std::function<Status()> check_health) {
    server_.new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
    server_.set_payload_max_length(0);
    // An idle connection would occupy a thread.
    server_.set_keep_alive_max_count(1);
    // The library's default is SO_REUSEPORT, which would let two nodes share one port.
    server_.set_socket_options([](int descriptor) {
      const int is_enabled = 1;
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    });
    server_.Get("/metrics", [](const httplib::Request&, httplib::Response& response) {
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
  httplib::Server server_;
  int port_ = 0;
  std::atomic<bool> has_exited_ = false;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<AdminServer>> AdminServer::start(std::string host, uint32_t port,
                                                        std::function<Status()> check_health) {
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  auto server = std::make_unique<HttpAdminServer>(std::move(check_health));
  RETURN_IF_ERROR(server->listen(host, static_cast<int>(port)));
  return server;
}

}  // namespace pagestore
