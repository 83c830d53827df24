#pragma once

#include <functional>
#include <memory>

#include "base/bytes.h"
#include "http/http_message.h"
#include "runtime/scheduler.h"
#include "security/credentials.h"

namespace pagestore {

struct HttpLimits {
  // A further one replaces one that waits for its peer, or gets 503 if all wait for the handler.
  size_t max_connection_count = 256;
  uint32_t max_header_bytes = 16 * kKiB;  // With the request line. More gets 431.
  size_t max_body_bytes = 64 * kKiB;      // More gets 413.
  // For receiving the request, and again for sending the response.
  Duration transfer_timeout = 10s;
};

// Call exactly once, on any thread, before the server is destroyed.
using HttpResponder = std::function<void(HttpServerResponse)>;
// Runs on the server's thread, and must not wait.
using HttpHandler = std::function<void(HttpServerRequest, HttpResponder)>;

class HttpServer {
 public:
  // Port 0 selects a free port. credentials may be nullptr, which turns TLS off.
  static Result<std::unique_ptr<HttpServer>> start(std::string host, uint32_t port,
                                                   CredentialsPtr credentials, HttpHandler handler,
                                                   HttpLimits limits = {});
  virtual ~HttpServer() = default;

  [[nodiscard]] virtual uint32_t get_port() const = 0;
};

}  // namespace pagestore
