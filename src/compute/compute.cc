#include "compute/compute.h"

#include "base/log.h"
#include "compute/cache_directory.h"
#include "compute/instance.h"
#include "compute/metrics.h"
#include "compute/status_server.h"
#include "fuse/mount_point.h"
#include "protocol/standby_messages.h"
#include "wal_server/socket_address.h"

namespace pagestore::compute {
namespace {

// A server that fails sooner is replaced with a growing delay.
constexpr Duration kStableDuration = 10s;
constexpr Duration kStopPollInterval = 500ms;

// Includes a full cache disk, and a page of the store that awaits its repair.
bool can_start_later(ErrorCode code) {
  return is_transient(code) || code == ErrorCode::kIoError || code == ErrorCode::kCorruption ||
         code == ErrorCode::kLsnTooOld;
}

// Returns at a connection or a stop request.
Task<> wait_for_wake(const ComputeContext& context, ConnectionRelay& relay,
                     InstanceHistory& history) {
  get_metrics().is_idle.Set(1);
  while (!context.host.should_stop() && !co_await relay.wait_for_connection(kStopPollInterval)) {
  }
  get_metrics().is_idle.Set(0);
  // Another writer may have run since.
  history.writer_epoch = 0;
  history.is_woken = true;
}

Task<Status> run_instances(ComputeContext& context, const CacheDirectory& cache_directory,
                           ConnectionRelay* relay) {
  ComputeOptions& options = context.options;
  // Another standby takes over first, because it has a warm cache, and may lack this one's fault.
  Backoff backoff(context.runtime, options.is_standby ? 5 * kWriterWatchInterval : 1ms, 2s);
  InstanceHistory history{.is_woken = options.listen_descriptor.has_value()};
  while (!context.host.should_stop()) {
    CO_ASSIGN_OR_RETURN(options.mount_point,
                        fuse::prepare_mount_point(options.mount_point, "cache_directory",
                                                  cache_directory.get_path()));
    const TimePoint start_time = context.runtime.get_time();
    std::optional<Instance> instance(std::in_place, context, cache_directory, relay, history);
    const Status status = co_await instance->run_server();
    const bool is_idle = status && instance->is_idle();
    const bool has_started_server = instance->has_started_server();
    instance.reset();
    // These options were meant for the first server.
    if (history.has_served) {
      options.replaces_other_writer = false;
      options.source_directory.reset();
    }
    const bool has_other_writer = !status && history.is_woken && history.has_served &&
                                  status.error().code == ErrorCode::kConflict;
    if (options.listen_address && (is_idle || has_other_writer)) {
      if (has_other_writer) {
        log_warning("wake_refused", {{"cause", status.error()}});
        relay->close_queued_connections();
      }
      CO_RETURN_IF_ERROR(co_await cache_directory.remove_files(context.runtime));
      co_await wait_for_wake(context, *relay, history);
      continue;
    }
    if (status || context.host.should_stop() || !history.has_served) co_return status;
    if (const ErrorCode code = status.error().code;
        code == ErrorCode::kFenced ? !options.is_standby
                                   : !has_started_server && !can_start_later(code)) {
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
  CO_ASSIGN_OR_RETURN(const auto relay, ConnectionRelay::open(context.runtime, options));
  if (options.listen_address)
    options.listen_port = wal_server::get_local_port(relay->get_listener());
  CO_ASSIGN_OR_RETURN(const CacheDirectory cache_directory,
                      CacheDirectory::lock(options.cache_directory));
  std::unique_ptr<HttpServer> status_server;
  if (options.http_port) {
    CO_ASSIGN_OR_RETURN(status_server, start_status_server(options.http_host, *options.http_port));
    options.http_port = status_server->get_port();
  }
  const Status status = co_await run_instances(context, cache_directory, relay.get());
  // They would make the service manager repeat the failed start at once.
  if (!status && relay) relay->close_queued_connections();
  const Status removal_status = co_await cache_directory.remove_files(context.runtime);
  co_return status ? removal_status : status;
}

}  // namespace pagestore::compute
