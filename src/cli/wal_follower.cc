#include "cli/wal_follower.h"

#include <thread>

#include "base/log.h"
#include "cli/stop_signal.h"
#include "cli/validation_report.h"
#include "client/source_record.h"
#include "metadata/history.h"
#include "protocol/writer_messages.h"

namespace pagestore {
namespace {

using wal_source::WalReceiver;
using Chunks = std::vector<postgres::WalChunk>;

// Bounds the time until a stop request or a failed append is noticed.
constexpr auto kReceiveTimeout = 100ms;
// Of an attempt to reach the cluster, whatever the startup timeout.
constexpr Duration kMinAttemptDuration = 5s;

// Synchronous commits wait for a receiver that is caught up, so it runs on the event loop, without
// two thread wakeups. A backlog is parsed on the thread pool, which all followers of a process
// share and which therefore never waits for a source.
Task<Result<Chunks>> read_chunks(SystemRuntime& runtime, std::shared_ptr<WalReceiver> receiver) {
  if (receiver->needs_input()) {
    co_await runtime.wait_until_readable(receiver->get_socket(), kReceiveTimeout);
  }
  if (receiver->is_caught_up()) co_return receiver->read_chunks(0ms);
  co_return co_await run_offloaded(
      runtime, [receiver = std::move(receiver)] { return receiver->read_chunks(0ms); });
}

Task<> store_result(Task<Status> task, std::optional<Status>& result, Signal& completed) {
  result = co_await task;
  completed.notify_all();
}

// Returns 0 for a database that has been recovered from its archive, and so should get the WAL that
// it has lost. Its ID is of a later generation than its parent's.
Lsn find_requested_branch_lsn(const DatabaseRoute& route) {
  const bool has_same_generation = get_generation_base(static_cast<uint64_t>(route.database_id)) ==
                                   get_generation_base(static_cast<uint64_t>(route.parent_id));
  return has_same_generation ? route.branch_lsn : Lsn{};
}

Failure make_unfinished_import_error() {
  return make_error(ErrorCode::kUnavailable, "the import of the base backup is unfinished");
}

// For a function that blocks for as long as the source is unresponsive.
Task<> run_on_new_thread(SystemRuntime& runtime, std::function<void()> function) {
  const Promise<bool> completion(runtime);
  const std::jthread thread([&] {
    function();
    runtime.post_from_any_thread([&completion] { completion.set_value(true); });
  });
  co_await completion.get_future();
}

}  // namespace

void log_retained_slot(const std::string& database_name, const WalReceiver::Options& source) {
  if (source.slot_name.empty()) return;
  log_warning("slot_retained",
              {{"database", database_name},
               {"slot", source.slot_name},
               {"effect", "while the slot exists, the source keeps all WAL that the log lacks"},
               {"remedy", fmt::format("follow again, or SELECT pg_drop_replication_slot('{}')",
                                      source.slot_name)}});
}

bool WalFollower::should_stop() const {
  return is_stop_requested() || stop_token_.stop_requested();
}

Task<Status> WalFollower::follow_source(Duration startup_timeout, std::stop_token stop_token) {
  stop_token_ = std::move(stop_token);
  startup_deadline_ = runtime_.get_time() + startup_timeout;
  Backoff backoff(runtime_, 10ms, 500ms);
  while (!should_stop()) {
    const Lsn previous_lsn = acknowledged_lsn_;
    const Status status = co_await follow_once();
    report_progress(/*is_streaming=*/false);
    if (status) break;
    if (!is_transient(status.error().code) ||
        (!has_streamed_ && runtime_.get_time() > startup_deadline_)) {
      // The successor of a fenced follower can need the same slot.
      if (status.error().code != ErrorCode::kFenced) {
        co_await run_on_new_thread(
            runtime_, [this] { WalReceiver::drop_abandoned_slot(source_, created_slot_); });
      }
      co_return status;
    }
    if (std::exchange(last_warning_, status.error().message) != status.error().message) {
      log_warning(
          "streaming_retried",
          {{"database", database_name_}, {"lsn", acknowledged_lsn_}, {"error", status.error()}});
    }
    if (acknowledged_lsn_ != previous_lsn) backoff.reset();
    co_await backoff.sleep();
  }
  co_return {};
}

// Streams over one source connection. Succeeds only when a stop is requested. If writer_ is
// null, opens it once the source has sent a valid record that the log lacks, so that a wrong
// source fences nobody. Resets writer_ if it fails.
Task<Status> WalFollower::follow_once() {
  const Status load_status = co_await run_until_stop_or_deadline(load_log_position());
  if (should_stop()) co_return {};
  CO_RETURN_IF_ERROR(load_status);
  const auto opened_receiver = co_await open_receiver();
  if (should_stop()) co_return {};
  // Only a source that continues the timeline of a branch needs a controller.
  if (!opened_receiver && source_.branch_refusal &&
      opened_receiver.error().message == source_.branch_refusal->message) {
    const Status origin_status = co_await run_until_stop_or_deadline(
        check_branch_origin(client_, *database_, *source_.branch_refusal));
    if (should_stop()) co_return {};
    CO_RETURN_IF_ERROR(origin_status);
    refuses_branch_ = false;
    co_return co_await follow_once();
  }
  CO_RETURN_IF_ERROR(opened_receiver);
  const std::shared_ptr<WalReceiver>& receiver = *opened_receiver;
  has_streamed_ = true;
  log_info("streaming_started", {{"database", database_name_},
                                 {"lsn", cursor_.end_lsn},
                                 {"slot", source_.slot_name.empty() ? "none" : source_.slot_name}});
  receiver->report_flushed(acknowledged_lsn_);
  Chunks chunks;
  while (chunks.empty()) {
    if (should_stop()) co_return {};
    Result<Chunks> result = co_await receive_chunks(receiver);
    if (!result && !is_transient(result.error().code)) {
      co_await run_on_new_thread(runtime_, [&] { receiver->drop_new_slot(); });
    }
    CO_RETURN_IF_ERROR(result);
    chunks = std::move(*result);
  }
  created_slot_ = {};  // The log needs this server's WAL.
  if (writer_ == nullptr) CO_RETURN_IF_ERROR(co_await open_writer());
  last_warning_.clear();
  AppendPipeline pipeline(runtime_, *writer_);
  const Status source_status = co_await append_stream(receiver, std::move(chunks), pipeline);
  if (const Status status = co_await pipeline.wait_until_idle(); !status) {
    // Only a new writer learns which of the unacknowledged appends were saved.
    writer_.reset();
    co_return status;
  }
  co_return source_status;
}

// A call to an unavailable cluster would otherwise take its own timeout.
Task<Status> WalFollower::run_until_stop_or_deadline(Task<Status> task) {
  const TimePoint deadline = std::max(startup_deadline_, runtime_.get_time() + kMinAttemptDuration);
  std::optional<Status> result;
  Signal completed(runtime_);
  TaskGroup tasks;
  tasks.spawn(store_result(std::move(task), result, completed));
  while (!result) {
    if (should_stop() || (!has_streamed_ && runtime_.get_time() > deadline)) {
      co_return make_error(ErrorCode::kTimeout, "the cluster has not returned the end of the log");
    }
    co_await completed.wait_until(runtime_.get_time() + kReceiveTimeout);
  }
  co_return *result;
}

// A branch or an earlier state has the name in order to exclude the source's later WAL.
Task<Status> WalFollower::check_same_database_or_later_import(Database& database) const {
  const DatabaseId id = database.get_route().database_id;
  if (former_log_.database_id == DatabaseId::kNone || former_log_.database_id == id) co_return {};
  CO_ASSIGN_OR_RETURN(const WalPosition position, co_await database.get_wal_position());
  if (position.is_importing) co_return make_unfinished_import_error();
  const Lsn end_lsn = position.cursor.end_lsn;
  if (database.get_route().branch_lsn == Lsn{} &&
      (end_lsn == Lsn{} || end_lsn >= former_log_.end_lsn)) {
    co_return {};
  }
  co_return make_error(ErrorCode::kConflict,
                       "the followed database_id={} has been deleted at lsn={}, and its name "
                       "belongs to database_id={} at lsn={}, which is a branch or an earlier "
                       "state; to follow that one, change its table or restart the service",
                       former_log_.database_id, former_log_.end_lsn, id, end_lsn);
}

Task<Status> WalFollower::load_log_position() {
  if (database_ == nullptr) {
    CO_ASSIGN_OR_RETURN(auto database,
                        co_await client_.open_database(database_name_, database_id_));
    CO_RETURN_IF_ERROR(co_await check_same_database_or_later_import(*database));
    database_ = std::move(database);
    // A name can have passed to a branch since the last run.
    source_.branch_lsn = find_requested_branch_lsn(database_->get_route());
    announcements_.spawn(announce_periodically());
    announcements_.spawn(log_failed_validation(runtime_, *database_));
  }
  CO_ASSIGN_OR_RETURN(const WalPosition position, co_await database_->get_wal_position());
  if (position.is_importing) co_return make_unfinished_import_error();
  // After a timeout, no append has shown this. An epoch without an append may be from an attempt of
  // open_writer whose response was lost.
  if (writer_epoch_ != 0 && position.active_writer_epoch > writer_epoch_) {
    co_return make_error(ErrorCode::kFenced, "writer_epoch={} has been replaced by writer_epoch={}",
                         writer_epoch_, position.active_writer_epoch);
  }
  source_.branch_refusal =
      refuses_branch_ ? make_branch_refusal(*database_, position.cursor) : std::nullopt;
  known_writer_epoch_ = known_writer_epoch_.value_or(position.active_writer_epoch);
  start_at(position.cursor);
  pending_backup_ = position.pending_backup;
  last_timed_record_ = position.last_timed_record;
  co_return {};
}

Task<Result<std::shared_ptr<WalReceiver>>> WalFollower::open_receiver() {
  const auto check_stop_request = [this]() -> Status {
    if (!should_stop()) return {};
    return make_error(ErrorCode::kUnavailable, "the check of the source was interrupted");
  };
  Result<std::shared_ptr<WalReceiver>> receiver;
  co_await run_on_new_thread(runtime_, [&] {
    receiver = WalReceiver::open(source_, cursor_, pending_backup_, check_stop_request,
                                 last_timed_record_, &created_slot_);
  });
  co_return receiver;
}

void WalFollower::start_at(const postgres::WalCursor& cursor) {
  cursor_ = cursor;
  acknowledged_lsn_ = cursor.end_lsn;
}

// Lets `database delete` find a follower that has nothing to append.
Task<> WalFollower::announce_periodically() {
  while (true) {
    if (writer_epoch_ == 0) {
      std::ignore = co_await database_->announce_writer();
    } else {
      std::ignore = co_await database_->announce_follower(identity_.id, identity_.start_time);
    }
    co_await sleep_for(runtime_, kWriterAnnouncementInterval);
  }
}

// For a follower that has no writer epoch to compare yet.
Task<Status> WalFollower::check_has_no_successor() {
  CO_ASSIGN_OR_RETURN(const WalPosition position, co_await database_->get_wal_position());
  CO_ASSIGN_OR_RETURN(bool has_successor,
                      co_await database_->announce_follower(identity_.id, identity_.start_time));
  // A new leader has the order only after the next announcement of the other follower.
  if (has_successor || position.active_writer_epoch != known_writer_epoch_) {
    co_await sleep_for(runtime_, 4 * kWriterAnnouncementInterval);
    CO_ASSIGN_OR_RETURN(has_successor,
                        co_await database_->announce_follower(identity_.id, identity_.start_time));
  }
  known_writer_epoch_ = position.active_writer_epoch;
  if (!has_successor) co_return {};
  co_return make_error(ErrorCode::kFenced, "a follower that started later has replaced this one");
}

// Returns kUnavailable if the log no longer ends at cursor_, where the source was checked.
Task<Status> WalFollower::open_writer() {
  const Failure has_advanced = make_error(
      ErrorCode::kUnavailable, "another writer has advanced the log; checking the source again");
  if (writer_epoch_ == 0) CO_RETURN_IF_ERROR(co_await check_has_no_successor());
  CO_ASSIGN_OR_RETURN(const LogStatus log, co_await database_->get_log_status());
  if (log.cursor != cursor_) co_return has_advanced;
  CO_ASSIGN_OR_RETURN(writer_, co_await database_->open_writer());
  writer_epoch_ = writer_->get_epoch();
  if (cursor_.consistent_lsn != Lsn{}) {  // No compute runs without a base backup.
    const Status status =
        co_await record_source(client_, *database_, writer_epoch_, kFollowerMarkPath);
    if (!status) {
      writer_.reset();
      co_return status;
    }
  }
  if (writer_->get_initial_cursor() == cursor_) co_return {};
  // Only the log knows the state of the base backup at its new end.
  if (const Status status = co_await load_log_position(); !status) {
    writer_.reset();
    co_return status;
  }
  co_return has_advanced;
}

// Starts with chunks, which have already been received.
Task<Status> WalFollower::append_stream(std::shared_ptr<WalReceiver> receiver, Chunks chunks,
                                        AppendPipeline& pipeline) {
  while (true) {
    for (const postgres::WalChunk& chunk : std::exchange(chunks, {})) {
      cursor_ = chunk.end_cursor;
      const auto report = [this, receiver, end_lsn = cursor_.end_lsn, size = chunk.bytes.size()] {
        acknowledged_lsn_ = end_lsn;
        receiver->report_flushed(end_lsn);
        report_progress(/*is_streaming=*/true, size);
      };
      CO_RETURN_IF_ERROR(co_await pipeline.append(make_append_content(chunk), report));
    }
    if (should_stop() || !pipeline.get_status()) co_return {};
    CO_ASSIGN_OR_RETURN(chunks, co_await receive_chunks(receiver));
  }
}

Task<Result<Chunks>> WalFollower::receive_chunks(std::shared_ptr<WalReceiver> receiver) {
  if (receiver->needs_next_stream()) {
    Status status;
    co_await run_on_new_thread(runtime_, [&] { status = receiver->start_next_stream(); });
    CO_RETURN_IF_ERROR(status);
  }
  Result<Chunks> chunks = co_await read_chunks(runtime_, receiver);
  source_end_lsn_ = std::max(source_end_lsn_, receiver->get_source_end_lsn());
  report_progress(chunks.has_value());
  co_return chunks;
}

void WalFollower::report_progress(bool is_streaming, uint64_t appended_bytes) const {
  on_progress_({is_streaming, source_end_lsn_ - std::min(source_end_lsn_, acknowledged_lsn_),
                appended_bytes});
}

}  // namespace pagestore
