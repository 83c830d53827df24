// Plaintext HTTP/1.1 with one thread for each connection, so a handler may sleep or do disk I/O.
#pragma once

#include <functional>
#include <memory>

#include "http/http_message.h"

namespace pagestore::s3_model {

class BlockingHttpServer {
 public:
  // Runs on many threads at once. For HEAD, it sets the header Content-Length itself.
  using Handler = std::function<HttpServerResponse(HttpServerRequest)>;

  // address is IP_ADDRESS:PORT, where port 0 selects a free one.
  static Result<std::unique_ptr<BlockingHttpServer>> start(const std::string& address,
                                                           Handler handler);
  // Closes all connections, and waits for the running handlers.
  virtual ~BlockingHttpServer() = default;

  [[nodiscard]] virtual std::string get_address() const = 0;
};

// Thread-safe. Keeps its idle connections open.
class BlockingHttpClient {
 public:
  // address is HOST:PORT.
  static Result<std::unique_ptr<BlockingHttpClient>> create(const std::string& address);
  virtual ~BlockingHttpClient() = default;

  // Has no timeout. Returns kUnavailable if the connection fails.
  virtual Result<HttpServerResponse> post_request(const std::string& target, std::string body) = 0;
};

}  // namespace pagestore::s3_model
