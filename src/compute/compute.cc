#include "compute/compute.h"

#include "base/log.h"
#include "compute/cache_directory.h"
#include "compute/instance.h"
#include "compute/metrics.h"
#include "compute/status_server.h"
#include "fuse/mount_point.h"
#include "protocol/standby_messages.h"

namespace pagestore::compute {
namespace {

// A server that fails sooner is replaced with a growing delay.
constexpr Duration kStableDuration = 10s;

// Includes a full cache disk, and a page of the store that awaits its repair.
bool can_start_later(ErrorCode code) {
  return is_transient(code) || code == ErrorCode::kIoError || code == ErrorCode::kCorruption ||
         code == ErrorCode::kLsnTooOld;
}

Task<Status> run_instances(ComputeContext& context, const CacheDirectory& cache_directory) {
  ComputeOptions& options = context.options;
  // Another standby takes over first, because it has a warm cache, and may lack this one's fault.
  Backoff backoff(context.runtime, options.is_standby ? 5 * kWriterWatchInterval : 1ms, 2s);
  InstanceHistory history;
  while (!context.host.should_stop()) {
    CO_ASSIGN_OR_RETURN(options.mount_point,
                        fuse::prepare_mount_point(options.mount_point, "cache_directory",
                                                  cache_directory.get_path()));
    const TimePoint start_time = context.runtime.get_time();
    Instance instance(context, cache_directory, history);
    const Status status = co_await instance.run_server();
    if (status || context.host.should_stop() || !history.has_served) co_return status;
    if (const ErrorCode code = status.error().code;
        code == ErrorCode::kFenced ? !options.is_standby
                                   : !instance.has_started_server() && !can_start_later(code)) {
      co_return status;
    }
    log_warning("server_replaced", {{"cause", status.error()}});
    get_metrics().replacements.Increment();
    if (context.runtime.get_time() - start_time > kStableDuration) backoff.reset();
    co_await backoff.sleep();
  }
  co_return {};
}

}  // namespace

Task<Status> run_compute(ComputeContext context) {
  ComputeOptions& options = context.options;
  CO_ASSIGN_OR_RETURN(const CacheDirectory cache_directory,
                      CacheDirectory::lock(options.cache_directory));
  std::unique_ptr<HttpServer> status_server;
  if (options.http_port) {
    CO_ASSIGN_OR_RETURN(status_server, start_status_server(options.http_host, *options.http_port));
    options.http_port = status_server->get_port();
  }
  const Status status = co_await run_instances(context, cache_directory);
  const Status removal_status = co_await cache_directory.remove_files(context.runtime);
  co_return status ? removal_status : status;
}

}  // namespace pagestore::compute
