#include "tools/bench/database_driver.h"

namespace pagestore::bench {
namespace {

constexpr Duration kPreloadReplayTimeout = 300s;

}  // namespace

DatabaseDriver::DatabaseDriver(DriverContext& context, const DatabaseSpec& spec,
                               AppendPipeline& pipeline)
    : context_(context),
      spec_(spec),
      pipeline_(pipeline),
      recorder_(context.workload, spec, context.window, context.shared_state, context.statistics) {}

AppendDriver& DatabaseDriver::create_append_driver(WriterLoop::State& state) {
  appends_ = &state.drivers.emplace_back(
      state.runtime, state.client, spec_, pipeline_, [this](AcknowledgedAppend acknowledged) {
        context_.runtime.post_from_any_thread(
            [this, acknowledged = std::move(acknowledged)]() mutable {
              record_acknowledgement(std::move(acknowledged));
            });
      });
  return *appends_;
}

Task<Status> DatabaseDriver::preload_database(std::string name_suffix) {
  pipeline_.start_jobs();
  const std::string name = spec_.name + name_suffix;
  CO_RETURN_IF_ERROR(co_await context_.writer_loop.run_task([this, name](WriterLoop::State& state) {
    return create_append_driver(state).create_database(name);
  }));
  CO_ASSIGN_OR_RETURN(database_, co_await context_.read_client.open_database(name));
  reads_.emplace(context_, spec_, *database_, recorder_);
  CO_RETURN_IF_ERROR(co_await context_.writer_loop.run_task([this](WriterLoop::State&) {
    return appends_->append_preload(context_.counters.preloaded_bytes);
  }));

  const TimePoint deadline = get_current_time() + kPreloadReplayTimeout;
  Status status;
  do {
    status = co_await reads_->wait_for_all_shards(acknowledged_lsn_);
  } while (!status && status.error().code == ErrorCode::kTimeout && get_current_time() < deadline);
  ++context_.counters.preloaded_databases;
  co_return status;
}

Task<Status> DatabaseDriver::run_load() {
  reads_->start_reads();
  const Status status = co_await context_.writer_loop.run_task(
      [this](WriterLoop::State&) { return appends_->append_load(context_.window); });
  co_await sleep_until_time(context_.runtime, context_.window.end_time);
  while (!reads_->is_finished()) co_await sleep_for(context_.runtime, 50ms);
  if (spec_.has_shard_figures) {
    context_.statistics.databases.push_back(
        {database_->get_route().name, acknowledged_lsn_, recorder_.get_shards()});
  }
  if (status) co_return Status();
  co_return wrap_error(status.error(), "failed append: database={} lsn={}: {}", spec_.name,
                       acknowledged_lsn_, status.error().message);
}

void DatabaseDriver::record_acknowledgement(AcknowledgedAppend acknowledged) {
  RouteCache& routes = database_->get_route_cache();
  if (acknowledged.map) routes.update_map(std::move(*acknowledged.map));
  routes.update_commit_proof(acknowledged.commit_proof);
  if (acknowledged.is_late && context_.window.contains(acknowledged.times.scheduled)) {
    ++context_.statistics.late_append_count;
  }
  if (acknowledged.byte_count > 0) {
    recorder_.record_commit(acknowledged.times, acknowledged.byte_count,
                            acknowledged.append.record_count, database_->get_route().map);
    context_.counters.acknowledged_bytes += acknowledged.byte_count;
    reads_->add_unread_append(acknowledged.times.scheduled);
  }
  acknowledged_lsn_ = acknowledged.append.end_lsn;
  reads_->publish_acknowledgement(acknowledged_lsn_, std::move(acknowledged.append.probes));
}

}  // namespace pagestore::bench
