#include "node/role_worker.h"

#include "controller/controller.h"
#include "log/log_worker.h"
#include "router/stream_server.h"

namespace pagestore {
namespace {

template <typename Component>
class SingleComponentWorker final : public RoleWorker {
 public:
  explicit SingleComponentWorker(std::unique_ptr<Component> component)
      : component_(std::move(component)) {}

 private:
  std::unique_ptr<Component> component_;
};

class LogServerWorker final : public RoleWorker {
 public:
  LogServerWorker(WorkerContext& context, const RoleOptions& options)
      : log_(LogWorker::create(context, options.log)),
        streams_(context.runtime, context.endpoint, *log_, options.streams) {
    log_->set_observer(streams_);
  }

 private:
  std::unique_ptr<LogWorker> log_;
  StreamServer streams_;
};

}  // namespace

std::unique_ptr<RoleWorker> create_role_worker(NodeRole role, WorkerContext& context,
                                               const RoleOptions& options) {
  if (role == NodeRole::kController) {
    return std::make_unique<SingleComponentWorker<Controller>>(
        Controller::create(context, options.controller));
  }
  if (role == NodeRole::kLogServer) return std::make_unique<LogServerWorker>(context, options);
  return std::make_unique<SingleComponentWorker<ShardWorker>>(
      ShardWorker::create(context, options.shard));
}

}  // namespace pagestore
