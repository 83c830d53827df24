#include "compute/instance.h"

#include <csignal>

#include "base/log.h"
#include "compute/metrics.h"
#include "compute/postgres_command.h"
#include "postgres/redo/resource_manager.h"
#include "runtime/concurrency.h"

namespace pagestore::compute {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kTransitionPollInterval = 2ms;  // While the server starts or exits.
// The server of a killed compute on this machine can still have the port or the socket.
constexpr int kStartAttemptCount = 3;
constexpr Duration kStartRetryDelay = GuardedProcess::kTerminationTimeout * 2 / 3;

}  // namespace

Task<Status> Instance::run_server(std::vector<std::string> command) {
  const Status status = co_await start_and_supervise(command);
  get_metrics().is_ready.Set(0);
  if (process_) process_->terminate_server();
  directory_ = nullptr;
  while (process_ && !process_->poll_outcome())
    co_await sleep_for(runtime_, kTransitionPollInterval);
  co_return status;
}

Task<Status> Instance::start_and_supervise(const std::vector<std::string>& command) {
  CO_ASSIGN_OR_RETURN(CacheFiles files, co_await cache_directory_.create_files(runtime_));
  std::optional<Status> open_status;
  TaskGroup open_task;
  open_task.spawn(store_result(open_writer(command), open_status, state_changed_));
  while (!open_status) {
    if (context_.host.should_stop()) co_return {};
    co_await state_changed_.wait_until(runtime_.get_time() + kPollInterval);
  }
  CO_RETURN_IF_ERROR(*open_status);
  CO_RETURN_IF_ERROR(co_await mount_directory(std::move(files)));
  co_await lease_->wait_for_predecessor(get_deadline());
  for (int attempt_count = 1; status_ && !context_.host.should_stop(); ++attempt_count) {
    CO_ASSIGN_OR_RETURN(process_,
                        GuardedProcess::start(command, context_.options.owner, get_deadline()));
    directory_->set_postmaster_id(process_->get_server_id());
    const Status status = co_await supervise_process();
    if (status || !status_ || !process_->poll_outcome() || attempt_count == kStartAttemptCount ||
        !co_await directory_->has_initial_control_file()) {
      co_return status;
    }
    co_await state_changed_.wait_until(runtime_.get_time() + kStartRetryDelay);
  }
  co_return status_;
}

// The checks precede the fencing, so that a compute that cannot start leaves the writer running.
Task<Status> Instance::open_writer(const std::vector<std::string>& command) {
  Database& database = context_.database;
  if (history_.writer_epoch == 0) {
    const auto& owner = context_.options.owner;
    CO_ASSIGN_OR_RETURN(const ChildProcess option_check,
                        start_option_check(command, {owner.user_id, owner.group_id}));
    CO_ASSIGN_OR_RETURN(const WalPosition position, co_await database.get_wal_position());
    if (position.cursor.end_lsn == Lsn{} || position.pending_backup) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "database '{}' has no consistent PostgreSQL cluster; create it with "
                           "--initdb, or import a "
                           "base backup and append its WAL",
                           database.get_route().name);
    }
    CO_RETURN_IF_ERROR(co_await context_.host.check_restorable(position.cursor.end_lsn));
    CO_RETURN_IF_ERROR(check_program_version(command.front(), position.cursor.major_version));
    if (const auto output = option_check.wait_for_output(); !output) {
      co_return make_error(ErrorCode::kInvalidArgument, "PostgreSQL cannot start as user_id={}: {}",
                           owner.user_id, output.error().message);
    }
  }
  CO_ASSIGN_OR_RETURN(
      writer_, co_await (history_.writer_epoch == 0
                             ? open_first_writer(database, context_.options.replaces_other_writer)
                             : reopen_writer(runtime_, database, history_.writer_epoch)));
  history_.writer_epoch = writer_->get_epoch();
  // PostgreSQL rewrites the page at which it continues. In a new segment, that page is known.
  startup_wal_ = postgres::WalWriter(writer_->get_initial_cursor());
  startup_wal_.append_segment_switch();
  const TimePoint send_time = runtime_.get_time();
  CO_RETURN_IF_ERROR(co_await writer_->append(
      WalChunk{writer_->get_initial_cursor().end_lsn, startup_wal_.take_chunk()}));
  lease_.emplace(runtime_, database, writer_->get_epoch(), send_time,
                 std::bind_front(&Instance::record_failure, this));
  co_return {};
}

// A shutdown checkpoint continues the log on the same timeline, so PostgreSQL needs no recovery.
Task<Status> Instance::mount_directory(CacheFiles files) {
  const postgres::WalCursor cursor = startup_wal_.get_cursor();
  CO_ASSIGN_OR_RETURN(const auto writer,
                      postgres::DataDirectoryWriter::create_private(
                          cache_directory_.get_startup_path(), cursor.major_version));
  // A restore puts its checkpoint into the segment after that of the point.
  const postgres::RestorePoint point{.lsn = cursor.end_lsn - 1,
                                     .new_timeline = cursor.timeline,
                                     .unix_time = std::time(nullptr),
                                     .replaces_source = true};
  CO_ASSIGN_OR_RETURN(StartupState state,
                      co_await context_.host.restore_state(writer, cursor.end_lsn, point));
  CO_ASSIGN_OR_RETURN(const postgres::ControlFile control,
                      postgres::parse_control_file(state.control_file));
  Bytes main_data;
  append_fixed(main_data, control.checkpoint);
  startup_wal_.append_record({.resource_manager = postgres::kXlogId,
                              .info = postgres::kXlogShutdownCheckpoint,
                              .main_data = main_data});
  CHECK(startup_wal_.get_cursor().last_record_lsn == control.checkpoint_lsn);
  const Buffer chunk = startup_wal_.take_chunk();
  CO_RETURN_IF_ERROR(co_await writer_->append(WalChunk{cursor.end_lsn, chunk}));
  directory_ = std::make_unique<MountedDirectory>(context_, files, *writer_,
                                                  startup_wal_.get_cursor(), chunk, state,
                                                  std::bind_front(&Instance::record_failure, this));
  co_return co_await directory_->mount_files(writer.get_directory(),
                                             std::move(state.deferred_files));
}

Task<Status> Instance::supervise_process() {
  bool is_stopping = false;
  for (; status_; co_await state_changed_.wait_until(
           runtime_.get_time() + (is_ready_ ? kPollInterval : kTransitionPollInterval))) {
    const std::optional<GuardedProcess::Outcome> outcome = process_->poll_outcome();
    if (outcome == GuardedProcess::Outcome::kSucceeded || (outcome && is_stopping && !is_ready_))
      break;
    if (outcome == GuardedProcess::Outcome::kFailed) {
      co_return make_error(ErrorCode::kUnavailable, "PostgreSQL {}; its log has the cause",
                           is_ready_ ? "has crashed" : "did not start");
    }
    if (outcome || runtime_.get_time() >= get_deadline()) {
      co_return make_error(ErrorCode::kTimeout,
                           "the log has not confirmed writer_epoch={} within --store-timeout={} s",
                           writer_->get_epoch(), context_.options.store_timeout / 1s);
    }
    process_->set_deadline(get_deadline());
    get_metrics().confirmation_age.Set((runtime_.get_time() - get_confirmation_time()) / 1.0s);
    CO_RETURN_IF_ERROR(directory_->check_state());
    is_stopping = context_.host.should_stop();
    // Is repeated, because the server can ignore it before its program has started.
    if (is_stopping) process_->send_signal(SIGINT);
    if (!is_ready_ && co_await directory_->is_server_ready()) {
      is_ready_ = true;
      const Lsn start_lsn = writer_->get_initial_cursor().end_lsn;
      log_info("server_ready", {{"lsn", start_lsn},
                                {"writer_epoch", writer_->get_epoch()},
                                {"pid", process_->get_server_id()}});
    }
    get_metrics().is_ready.Set(is_ready_ && !is_stopping ? 1 : 0);
    if (is_ready_ && !std::exchange(history_.has_served, true)) {
      context_.host.report_ready(writer_->get_initial_cursor().end_lsn, context_.options.http_port);
    }
    if (!status_) break;
  }
  co_return status_;
}

TimePoint Instance::get_confirmation_time() const {
  return std::max(lease_->get_confirmation_time(),
                  directory_->get_appender().get_confirmation_time());
}

void Instance::record_failure(const Error& error) {
  if (status_) status_ = Failure(error);
  state_changed_.notify_all();
}

}  // namespace pagestore::compute
