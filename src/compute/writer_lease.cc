#include "compute/writer_lease.h"

#include "base/log.h"
#include "base/test_hook.h"
#include "client/writer.h"
#include "compute/server_lock.h"

namespace pagestore::compute {
namespace {

// A new leader has heard no writer yet, so the server of the log's record counts as running until
// it has exited or its lease has expired. A successor would have to wait for that too.
Task<Status> check_no_writer_is_running(Scheduler& scheduler, Database& database) {
  const TimePoint start_time = scheduler.get_time();
  for (bool is_logged = false;; co_await sleep_for(scheduler, 50ms)) {
    CO_ASSIGN_OR_RETURN(const ComputeFiles files, co_await database.get_compute_files());
    CO_ASSIGN_OR_RETURN(const auto record, ServerRecord::find_in_files(files));
    CO_ASSIGN_OR_RETURN(const auto response, co_await database.announce_compute(0));
    if (response.has_predecessor || response.has_other_writer) {
      co_return make_error(
          ErrorCode::kConflict,
          "another writer of database '{}' is running, and a connection fences none",
          database.get_route().name);
    }
    if (!record || has_exited_locally(*record) || *response.exited_server_id == record->server_id)
      co_return {};
    // Before version 9, the leader reports no silence.
    const Duration silence =
        std::max<Duration>(static_cast<int64_t>(*response.predecessor_silence_ms) * 1ms,
                           scheduler.get_time() - start_time);
    const Duration remaining = record->get_max_stale_duration() - silence;
    if (remaining <= Duration{}) co_return {};
    if (!std::exchange(is_logged, true))
      log_info("waiting_for_predecessor", {{"remaining_ms", remaining / 1ms}});
  }
}

}  // namespace

Task<Result<std::unique_ptr<Writer>>> open_first_writer(Scheduler& scheduler, Database& database,
                                                        Fencing fencing) {
  if (fencing == Fencing::kNone) {
    CO_RETURN_IF_ERROR(co_await check_no_writer_is_running(scheduler, database));
    co_return co_await database.open_writer();
  }
  CO_ASSIGN_OR_RETURN(const auto response, co_await database.announce_compute(0));
  if (response.has_other_writer && fencing != Fencing::kAnyWriter) {
    co_return make_error(
        ErrorCode::kConflict,
        "a follower or another writer of database '{}' is running; stop the source and then that "
        "writer, or pass --replace-writer to fence it and discard the WAL that it has not appended",
        database.get_route().name);
  }
  co_return co_await database.open_writer();
}

Task<Result<std::unique_ptr<Writer>>> reopen_writer(Scheduler& scheduler, Database& database,
                                                    uint64_t previous_epoch) {
  // A later epoch without an append may be from an attempt of this compute whose response was lost.
  // A successor appends at once.
  constexpr Duration kFirstAppendTimeout = 1s;
  for (uint64_t replaced_epoch = previous_epoch;; ++replaced_epoch) {
    CO_ASSIGN_OR_RETURN(const auto response, co_await database.announce_compute(0));
    if (response.active_writer_epoch > previous_epoch) {
      co_return make_error(ErrorCode::kFenced,
                           "writer_epoch={} has been replaced by writer_epoch={}", previous_epoch,
                           response.active_writer_epoch);
    }
    while (is_test_hook_active("hold.compute.before_reopen")) co_await sleep_for(scheduler, 10ms);
    auto writer = co_await database.open_writer(replaced_epoch);
    if (writer || writer.error().code != ErrorCode::kFenced ||
        !database.may_have_opened(replaced_epoch + 1)) {
      co_return writer;
    }
    co_await sleep_for(scheduler, kFirstAppendTimeout);
  }
}

WriterLease::WriterLease(Scheduler& scheduler, Database& database, uint64_t epoch,
                         TimePoint confirmation_time, std::function<void(const Error&)> on_fenced)
    : scheduler_(scheduler),
      database_(database),
      epoch_(epoch),
      confirmation_time_(confirmation_time),
      on_fenced_(std::move(on_fenced)) {
  tasks_.spawn(announce_periodically());
}

Task<> WriterLease::announce_periodically() {
  constexpr Duration kPredecessorPollInterval = 10ms;
  while (true) {
    const TimePoint send_time = scheduler_.get_time();
    const auto response = co_await database_.announce_compute(epoch_);
    if (response && response->active_writer_epoch != epoch_) {
      is_fenced_ = true;
      on_fenced_({ErrorCode::kFenced,
                  fmt::format("writer_epoch={} has been replaced by another writer", epoch_)});
    } else if (response) {
      confirmation_time_ = send_time;
      exceeds_size_limit_ = response->exceeds_size_limit;
      has_standby_ = *response->has_standby;
      const Duration silence = static_cast<int64_t>(*response->predecessor_silence_ms) * 1ms;
      fencing_time_ = std::min(fencing_time_, scheduler_.get_time() - silence);
    }
    if (response) exited_server_id_ = *response->exited_server_id;
    co_await sleep_for(
        scheduler_, awaits_predecessor_ ? kPredecessorPollInterval : kWriterAnnouncementInterval);
  }
}

}  // namespace pagestore::compute
