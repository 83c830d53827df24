
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "cli/append_pipeline.h"
#include "cli/database_command.h"
#include "cli/progress.h"
#include "cli/stop_signal.h"
#include "net/system_runtime.h"
#include "wal_source/wal_receiver.h"

namespace pagestore {
namespace {

using wal_source::WalReceiver;
using Chunks = std::vector<postgres::WalChunk>;

// Bounds the time until a stop request or a failed append is noticed.
constexpr auto kReceiveTimeout = 100ms;
constexpr Duration kBusyPollDuration = 2ms;

// Synchronous commits wait for a receiver that is caught up, so it runs on the event loop, without
// two thread wakeups. A backlog is parsed on another thread.
Task<Result<Chunks>> read_chunks(SystemRuntime& runtime, std::shared_ptr<WalReceiver> receiver) {
  if (receiver->is_caught_up()) {
    co_await runtime.wait_until_readable(receiver->get_socket(), kReceiveTimeout);
    co_return receiver->read_chunks(0ms);
  }
  co_return co_await run_offloaded(
      runtime, [receiver = std::move(receiver)] { return receiver->read_chunks(kReceiveTimeout); });
}

class WalFollowCommand : public DatabaseCommand {
 public:
  void declare_options(ArgumentList& arguments) override {
    arguments.add_required_option("--source", "CONNINFO", source_.conninfo,
                                  "The libpq connection string of a PostgreSQL server");
    arguments.add_option("--slot", "SLOT", slot_name_,
                         "The replication slot, created if missing (default: pagestore_NAME)");
    arguments.add_flag("--no-slot", uses_no_slot_,
                       "Use no slot; the server may then remove WAL that has not been appended");
    arguments.add_option("--startup-timeout", "SECONDS", startup_timeout_seconds_,
                         "Fail unless streaming starts within this time");
  }

  Status check_usage(const GlobalOptions& options) override {
    if (slot_name_ && uses_no_slot_) {
      return make_error(ErrorCode::kInvalidArgument, "--slot and --no-slot exclude each other");
    }
    if (slot_name_ && !wal_source::is_valid_slot_name(*slot_name_)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--slot '{}' is not 1 to 63 lower-case letters, digits and underscores",
                        *slot_name_);
    }
    return ClientCommand::check_usage(options);
  }

 protected:
  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    if (!uses_no_slot_) {
      source_.slot_name = slot_name_.value_or(wal_source::make_slot_name(get_database_name()));
    }
    SystemRuntime& runtime = context.system_runtime;
    runtime.set_busy_poll_duration(kBusyPollDuration);
    install_stop_handlers();
    const TimePoint deadline = runtime.get_time() + startup_timeout_seconds_ * 1s;
    Backoff backoff(runtime, 10ms, 500ms);
    std::unique_ptr<Writer> writer;
    while (!is_stop_requested()) {
      const Lsn previous_lsn = acknowledged_lsn_;
      const Status status = co_await follow_once(runtime, database, writer);
      if (status) break;
      if (!is_transient(status.error().code) || (!has_streamed_ && runtime.get_time() > deadline)) {
        co_return status;
      }
      if (std::exchange(last_warning_, status.error().message) != status.error().message) {
        log_warning("streaming_retried", {{"lsn", acknowledged_lsn_}, {"error", status.error()}});
      }
      if (acknowledged_lsn_ != previous_lsn) backoff.reset();
      co_await backoff.sleep();
    }
    context.options.print_result({{"end_lsn", to_string(acknowledged_lsn_)}},
                                 fmt::format("Stopped; acknowledged up to {}", acknowledged_lsn_));
    co_return {};
  }

 private:
  // Streams over one source connection. Succeeds only when a stop is requested. If writer is
  // null, opens it once the source has sent a valid record that the log lacks, so that a wrong
  // source fences nobody. Resets writer if it fails.
  Task<Status> follow_once(SystemRuntime& runtime, Database& database,
                           std::unique_ptr<Writer>& writer) {
    if (writer == nullptr) {
      CO_ASSIGN_OR_RETURN(const LogStatus log, co_await database.get_log_status());
      start_at(log.cursor);
    }
    CO_ASSIGN_OR_RETURN(const auto receiver,
                        co_await run_offloaded(runtime, [source = source_, cursor = cursor_] {
                          return WalReceiver::open(source, cursor);
                        }));
    has_streamed_ = true;
    log_info("streaming_started",
             {{"lsn", cursor_.end_lsn}, {"slot", uses_no_slot_ ? "none" : source_.slot_name}});
    receiver->report_flushed(acknowledged_lsn_);
    Chunks chunks;
    while (chunks.empty()) {
      if (is_stop_requested()) co_return {};
      CO_ASSIGN_OR_RETURN(chunks, co_await read_chunks(runtime, receiver));
    }
    if (writer == nullptr) CO_RETURN_IF_ERROR(co_await open_writer(database, writer));
    last_warning_.clear();
    ProgressReporter progress("Following", ProgressReporter::Unit::kBytes);
    AppendPipeline pipeline(runtime, *writer);
    const Status source_status =
        co_await append_stream(runtime, receiver, std::move(chunks), pipeline, progress);
    if (const Status status = co_await pipeline.wait_until_idle(); !status) {
      // Only a new writer learns which of the unacknowledged appends were saved.
      writer.reset();
      co_return status;
    }
    co_return source_status;
  }

  void start_at(const postgres::WalCursor& cursor) {
    cursor_ = cursor;
    acknowledged_lsn_ = cursor.end_lsn;
  }

  // Returns kUnavailable if the log no longer ends at cursor_, where the source was checked.
  Task<Status> open_writer(Database& database, std::unique_ptr<Writer>& writer) {
    const Failure has_advanced = make_error(
        ErrorCode::kUnavailable, "another writer has advanced the log; checking the source again");
    CO_ASSIGN_OR_RETURN(const LogStatus log, co_await database.get_log_status());
    if (log.cursor != cursor_) co_return has_advanced;
    CO_ASSIGN_OR_RETURN(writer, co_await database.open_writer());
    if (writer->get_initial_cursor() == cursor_) co_return {};
    start_at(writer->get_initial_cursor());
    co_return has_advanced;
  }

  // Starts with chunks, which have already been received.
  Task<Status> append_stream(SystemRuntime& runtime, std::shared_ptr<WalReceiver> receiver,
                             Chunks chunks, AppendPipeline& pipeline, ProgressReporter& progress) {
    while (true) {
      for (const postgres::WalChunk& chunk : std::exchange(chunks, {})) {
        cursor_ = chunk.end_cursor;
        const auto report = [this, &progress, receiver, end_lsn = cursor_.end_lsn,
                             size = chunk.bytes.size()] {
          acknowledged_lsn_ = end_lsn;
          receiver->report_flushed(end_lsn);
          progress.add_completed(size);
        };
        CO_RETURN_IF_ERROR(co_await pipeline.append(make_append_content(chunk), report));
      }
      if (is_stop_requested() || !pipeline.get_status()) co_return {};
      CO_ASSIGN_OR_RETURN(chunks, co_await read_chunks(runtime, receiver));
    }
  }

  WalReceiver::Options source_;
  std::optional<std::string> slot_name_;
  bool uses_no_slot_ = false;
  uint32_t startup_timeout_seconds_ = 30;

  postgres::WalCursor cursor_;  // After the last chunk that was sent.
  Lsn acknowledged_lsn_;
  bool has_streamed_ = false;
  std::string last_warning_;
};

const CommandRegistration<WalFollowCommand> kRegistration(
    "wal follow", "Append the WAL of a live PostgreSQL server until SIGTERM or SIGINT");

}  // namespace
}  // namespace pagestore
