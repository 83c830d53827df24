#pragma once

#include <memory>

#include "metadata/node_registration.h"
#include "net/system_runtime.h"
#include "security/credentials.h"

namespace pagestore {

// The HTTP port of a node: /metrics, /health and, on a controller, the admin API and status page.
class AdminServer {
 public:
  // The objects must outlive the server. Requests are answered on runtime, while it runs.
  struct Context {
    SystemRuntime& runtime;
    MetadataStore& metadata_store;
    const NodeRegistration& node;
    CredentialsPtr credentials;  // nullptr trusts every request.
    // Fails if the event loop of a worker is stuck. Called on the thread of the port.
    std::function<Status()> check_liveness;
  };

  // Port 0 selects a free port.
  static Result<std::unique_ptr<AdminServer>> start(Context context, std::string host,
                                                    uint32_t port);
  virtual ~AdminServer() = default;

  [[nodiscard]] virtual uint32_t get_port() const = 0;
};

}  // namespace pagestore
