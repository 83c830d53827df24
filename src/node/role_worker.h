// The one definition of what a worker of each role consists of, for processes and the simulator.
#pragma once

#include "controller/controller_options.h"
#include "log/log_options.h"
#include "metadata/records.h"
#include "router/stream_options.h"
#include "runtime/side_loop.h"
#include "shard/shard_worker.h"

namespace pagestore {

// Per worker. Each role uses its own members.
struct RoleOptions {
  ControllerOptions controller;
  LogOptions log;
  StreamOptions streams;
  ShardWorkerOptions shard;
};

// Destroying it is equivalent to a crash.
class RoleWorker {
 public:
  virtual ~RoleWorker() = default;

  // Shortens the next start, while the worker keeps serving. Returns by deadline.
  virtual Task<> prepare_for_stop(TimePoint /*deadline*/) { co_return; }
  // Gives the controller the usage that it lacks, and can end the service. Returns by deadline.
  virtual Task<> prepare_for_exit(TimePoint /*deadline*/) { co_return; }
};

// context.node is the result of register_node, and context must outlive the worker. So must
// stream_loop, which only a log server needs, and the receiver of link, which a shard server uses.
[[nodiscard]] std::unique_ptr<RoleWorker> create_role_worker(NodeRole role, WorkerContext& context,
                                                             const RoleOptions& options,
                                                             SideLoop* stream_loop,
                                                             const SharedStreamLink& link);

}  // namespace pagestore
