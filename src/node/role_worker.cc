#include "node/role_worker.h"

#include "controller/controller.h"
#include "log/log_worker.h"
#include "router/stream_server.h"
#include "shard/ingest/progress_relay.h"
#include "shard/ingest/shared_stream_receiver.h"
#include "shard/peers/request_relay.h"

namespace pagestore {
namespace {

class ControllerWorker final : public RoleWorker {
 public:
  ControllerWorker(WorkerContext& context, const RoleOptions& options)
      : controller_(Controller::create(context, options.controller)) {}

 private:
  std::unique_ptr<Controller> controller_;
};

class ShardServerWorker final : public RoleWorker {
 public:
  ShardServerWorker(WorkerContext& context, const RoleOptions& options,
                    const SharedStreamLink& link)
      : shards_(ShardWorker::create(context, options.shard, link)) {}

  Task<> prepare_for_stop(TimePoint deadline) override {
    return shards_->flush_long_tails(deadline);
  }

  Task<> prepare_for_exit(TimePoint deadline) override {
    return shards_->report_last_reads(deadline);
  }

 private:
  std::unique_ptr<ShardWorker> shards_;
};

class LogServerWorker final : public RoleWorker {
 public:
  LogServerWorker(WorkerContext& context, const RoleOptions& options, SideLoop& stream_loop)
      : log_(LogWorker::create(context, options.log)),
        streams_(context.runtime, stream_loop, context.endpoint, *log_, options.streams),
        relay_(context.runtime, context.endpoint),
        progress_relay_(context.endpoint) {
    log_->set_observer(streams_);
  }

 private:
  std::unique_ptr<LogWorker> log_;
  StreamServer streams_;
  RequestRelay relay_;
  ProgressRelay progress_relay_;
};

}  // namespace

std::unique_ptr<RoleWorker> create_role_worker(NodeRole role, WorkerContext& context,
                                               const RoleOptions& options, SideLoop* stream_loop,
                                               const SharedStreamLink& link) {
  if (role == NodeRole::kController) return std::make_unique<ControllerWorker>(context, options);
  if (role == NodeRole::kLogServer) {
    return std::make_unique<LogServerWorker>(context, options, *stream_loop);
  }
  return std::make_unique<ShardServerWorker>(context, options, link);
}

}  // namespace pagestore
