#include "compute/instance.h"

#include <csignal>

#include "base/log.h"
#include "compute/archive_mode.h"
#include "compute/metrics.h"
#include "compute/postgres_command.h"
#include "compute/startup/start_check.h"
#include "runtime/concurrency.h"

namespace pagestore::compute {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kTransitionPollInterval = 2ms;  // While the server starts or exits.
// The server of a killed compute on this machine can still have the port or the socket.
constexpr int kStartAttemptCount = 3;
constexpr Duration kStartRetryDelay = GuardedProcess::kTerminationTimeout * 2 / 3;

}  // namespace

Instance::Instance(const ComputeContext& context, const CacheDirectory& cache_directory,
                   ConnectionRelay* relay, InstanceHistory& history)
    : context_(context),
      runtime_(context.runtime),
      cache_directory_(cache_directory),
      relay_(relay),
      history_(history) {
  const FailureHandler on_failure = std::bind_front(&Instance::record_failure, this);
  role_ = context.options.is_read_only ? make_replica_role(context, on_failure)
                                       : make_primary_role(context, history, on_failure);
}

Task<Status> Instance::run_server() {
  Status status = co_await start_and_supervise();
  get_metrics().is_ready.Set(0);
  if (status && is_ready_) {
    if (const Status report = co_await role_->report_mismatches(*directory_); !report)
      log_error("mismatches_not_reported", {{"error", report.error()}});
  }
  if (status_ && (!process_ || process_->poll_outcome())) {
    const Status saved = co_await role_->save_stop(process_ ? directory_.get() : nullptr);
    if (!saved) {
      log_error("unlogged_relations_not_saved",
                {{"error", saved.error()}, {"effect", "the next start may empty them"}});
      if (status) status = saved;
    }
  }
  if (process_) process_->terminate_server();
  directory_ = nullptr;
  while (process_ && !process_->poll_outcome())
    co_await sleep_for(runtime_, kTransitionPollInterval);
  if (status || status.error().code == ErrorCode::kFenced || !history_.has_served ||
      context_.host.should_stop() || context_.options.is_standby) {
    co_await role_->report_server_exit();
  }
  co_return status;
}

template <typename T>
Task<Result<std::optional<T>>> Instance::run_until_stop(Task<Result<T>> task) {
  std::optional<Result<T>> result;
  TaskGroup tasks;
  tasks.spawn(store_result(std::move(task), result, state_changed_));
  while (!result) {
    if (context_.host.should_stop()) co_return std::nullopt;
    co_await state_changed_.wait_until(runtime_.get_time() + kPollInterval);
  }
  CO_ASSIGN_OR_RETURN(T value, std::move(*result));
  co_return std::optional(std::move(value));
}

Task<Status> Instance::start_and_supervise() {
  bool checks_configuration = false;
  if (!history_.has_served) {
    CO_ASSIGN_OR_RETURN(const auto check,
                        co_await run_until_stop(check_database_and_program(context_)));
    if (!check) co_return {};
    history_.program = check->program;
    checks_configuration = check->fences_writer || context_.options.is_standby;
  }
  std::vector<std::string> command = make_postgres_command(history_.program, context_.options);
  if (checks_configuration)
    CO_RETURN_IF_ERROR(co_await check_configuration(context_, cache_directory_, command));
  if (context_.host.should_stop()) co_return {};
  CO_ASSIGN_OR_RETURN(CacheFiles files, co_await cache_directory_.create_files(runtime_));
  CO_ASSIGN_OR_RETURN(const auto log_end, co_await run_until_stop(role_->attach_to_log(files)));
  if (!log_end) co_return {};
  CO_RETURN_IF_ERROR(co_await mount_directory(std::move(files), log_end->major_version));
  CO_ASSIGN_OR_RETURN(auto settings, co_await role_->prepare_server());
  std::ranges::copy(directory_->get_overrides(), std::back_inserter(settings));
  for (const std::string& setting : settings) command.insert(command.end(), {"-c", setting});
  CO_RETURN_IF_ERROR(co_await check_archive_mode(context_, command));
  update_size_limit_settings();
  for (int attempt_count = 1; status_ && !context_.host.should_stop(); ++attempt_count) {
    CO_ASSIGN_OR_RETURN(process_,
                        GuardedProcess::start(command, context_.options.owner, get_deadlines(),
                                              role_->find_server_lock()));
    directory_->set_postmaster_id(process_->get_server_id());
    const Status status = co_await supervise_process(log_end->end_lsn);
    if (status || !status_ || !process_->poll_outcome() || attempt_count == kStartAttemptCount ||
        !co_await directory_->has_initial_control_file()) {
      co_return status;
    }
    co_await state_changed_.wait_until(runtime_.get_time() + kStartRetryDelay);
  }
  co_return status_;
}

Task<Status> Instance::mount_directory(CacheFiles files, uint16_t major_version) {
  CO_ASSIGN_OR_RETURN(const auto writer, postgres::DataDirectoryWriter::create_private(
                                             cache_directory_.get_startup_path(), major_version));
  CO_ASSIGN_OR_RETURN(StartupState state, co_await role_->restore_state(writer));
  directory_ = std::make_unique<MountedDirectory>(context_, files, role_->get_wal(),
                                                  role_->find_saved_files(), state,
                                                  std::bind_front(&Instance::record_failure, this));
  role_->prepare_directory(*directory_, state);
  co_return co_await directory_->mount_files(writer.get_directory(),
                                             std::move(state.deferred_files));
}

Task<Status> Instance::supervise_process(Lsn start_lsn) {
  bool is_stopping = false;
  TaskGroup relay_task;
  TaskGroup tasks;
  for (; status_; co_await state_changed_.wait_until(
           runtime_.get_time() + (is_ready_ ? kPollInterval : kTransitionPollInterval))) {
    const std::optional<GuardedProcess::Outcome> outcome = process_->poll_outcome();
    if (outcome == GuardedProcess::Outcome::kSucceeded || (outcome && is_stopping && !is_ready_))
      break;
    if (outcome == GuardedProcess::Outcome::kFailed) {
      co_return make_error(ErrorCode::kUnavailable, "PostgreSQL {}; its log has the cause",
                           is_ready_ ? "has crashed" : "did not start");
    }
    if (outcome || runtime_.get_time() >= get_deadlines().termination) {
      co_return make_error(ErrorCode::kTimeout,
                           "the log has not confirmed this server within --store-timeout={} s",
                           context_.options.store_timeout / 1s);
    }
    process_->set_deadlines(get_deadlines());
    record_suspension(runtime_.get_time() >= get_deadlines().suspension);
    get_metrics().confirmation_age.Set((runtime_.get_time() - role_->get_confirmation_time()) /
                                       1.0s);
    CO_RETURN_IF_ERROR(directory_->check_state());
    CO_RETURN_IF_ERROR(co_await role_->check_server(*directory_));
    check_activity();
    is_stopping = context_.host.should_stop() || is_idle_;
    // No connection is accepted between that check and the signal.
    if (is_stopping) relay_task.cancel_all();
    // Is repeated, because the server can ignore it before its program has started.
    if (is_stopping) process_->send_signal(SIGINT);
    co_await update_server_status();
    if (!is_ready_ && accepts_connections_) {
      tasks.spawn(role_->serve_standbys(*directory_));
      CO_RETURN_IF_ERROR(co_await role_->record_readiness());
      is_ready_ = true;
      log_info("server_ready", {{"lsn", start_lsn},
                                {"writer_epoch", history_.writer_epoch},
                                {"pid", process_->get_server_id()}});
    }
    if (relay_ != nullptr && accepts_connections_ && !is_stopping &&
        relay_task.get_task_count() == 0) {
      if (const std::optional<uint16_t> port = co_await directory_->find_server_port())
        relay_task.spawn(relay_->accept_connections(*port));
    }
    if (is_ready_ && (update_size_limit_settings() || directory_->take_reload_request()))
      process_->send_signal(SIGHUP);
    get_metrics().is_ready.Set(accepts_connections_ && !is_stopping && !is_suspended_ ? 1 : 0);
    if (is_ready_ && !std::exchange(history_.has_served, true)) {
      context_.host.report_ready(
          start_lsn, format_connection_string(co_await directory_->read_server_status()),
          context_.options);
    }
    if (!status_) break;
  }
  co_return status_;
}

GuardedProcess::Deadlines Instance::get_deadlines() const {
  const TimePoint time = role_->get_confirmation_time();
  const Duration timeout = context_.options.store_timeout;
  return {time + role_->find_lease().value_or(timeout), time + timeout};
}

// Autovacuum only delays the stop, because its workers start all the time.
void Instance::check_activity() {
  using enum ServerSessions::Activity;
  const bool has_relayed = relay_ != nullptr && relay_->take_activity();
  const std::optional<Duration>& timeout = context_.options.idle_timeout;
  if (!timeout || is_idle_) return;
  const ServerSessions::Activity activity = directory_->get_sessions().take_activity();
  // A standby would take over from a stopped writer.
  if (!is_ready_ || has_relayed || activity == kClient || role_->has_standby())
    activity_time_ = runtime_.get_time();
  is_idle_ = activity == kNone && runtime_.get_time() - activity_time_ >= *timeout;
  if (is_idle_) log_info("server_idle", {{"idle_timeout_s", *timeout / 1s}});
}

void Instance::record_suspension(bool is_suspended) {
  if (std::exchange(is_suspended_, is_suspended) == is_suspended) return;
  if (!is_suspended) return log_info("writer_lease_renewed");
  log_warning("writer_lease_expired",
              {{"effect", "PostgreSQL is suspended until the log answers"}});
  get_metrics().lease_expirations.Increment();
}

// A smart shutdown refuses connections for as long as any session lasts. After the start, only a
// changed file is read, so a stalled or damaged cache disk does not end an idle server.
Task<> Instance::update_server_status() {
  const Node* node = directory_->get_tree().find_node("postmaster.pid");
  const timespec time = node != nullptr ? node->modification_time : timespec{};
  const timespec previous_time = std::exchange(status_modification_time_, time);
  if (!is_ready_ || time.tv_sec != previous_time.tv_sec || time.tv_nsec != previous_time.tv_nsec)
    accepts_connections_ = co_await directory_->is_server_ready();
}

bool Instance::update_size_limit_settings() {
  const bool is_exceeded = role_->exceeds_size_limit();
  if (!directory_->get_size_limit_setting().set_on(is_exceeded)) return false;
  if (is_exceeded) {
    log_warning("size_limit_exceeded",
                {{"effect",
                  "transactions are read-only; delete data after SET "
                  "default_transaction_read_only = off, or raise the limit"}});
  } else {
    log_info("size_limit_met");
  }
  return true;
}

void Instance::record_failure(const Error& error) {
  if (status_) status_ = Failure(error);
  state_changed_.notify_all();
}

}  // namespace pagestore::compute
