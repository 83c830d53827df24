#pragma once

#include <functional>
#include <memory>
#include <string>

#include "security/credentials.h"

namespace pagestore {

// Serves GET /metrics (Prometheus text) and GET /health (200, or 503 with the cause) on its own
// threads, until it is destroyed.
class AdminServer {
 public:
  // Port 0 selects a free port. check_health is called on the server's threads.
  static Result<std::unique_ptr<AdminServer>> start(std::string host, uint32_t port,
                                                    CredentialsPtr credentials,
                                                    std::function<Status()> check_health);
  virtual ~AdminServer() = default;

  [[nodiscard]] virtual uint32_t get_port() const = 0;
};

}  // namespace pagestore
