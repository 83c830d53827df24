#pragma once

#include <memory>

#include "controller/controller_options.h"
#include "metadata/worker_context.h"

namespace pagestore {

// One controller, active or standby. Answers protocol/controller_messages.h and
// protocol/admin_messages.h. May be destroyed at any time, which is equivalent to a crash.
class Controller {
 public:
  // Returns at once. The node must have been registered with register_node, and context must
  // outlive the controller.
  [[nodiscard]] static std::unique_ptr<Controller> create(WorkerContext& context,
                                                          ControllerOptions options);
  virtual ~Controller() = default;

  // Returns true if this controller believes that it holds the term, and serves requests.
  [[nodiscard]] virtual bool is_active() const = 0;
};

}  // namespace pagestore
