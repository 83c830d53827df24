
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "cli/append_pipeline.h"
#include "cli/database_command.h"
#include "cli/progress.h"
#include "wal_source/wal_receiver.h"

namespace pagestore {
namespace {

using wal_source::WalReceiver;

// Bounds the time until a stop request or a failed append is noticed.
constexpr auto kReceiveTimeout = 100ms;

std::atomic<bool> is_stop_requested = false;

// A second signal has its default effect.
void install_stop_handlers() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) { is_stop_requested = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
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
    Runtime& runtime = context.runtime;
    install_stop_handlers();
    const TimePoint deadline = runtime.get_time() + startup_timeout_seconds_ * 1s;
    Backoff backoff(runtime, 10ms, 500ms);
    std::unique_ptr<Writer> writer;
    while (!is_stop_requested) {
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
  // Streams over one source connection. Succeeds only when a stop is requested. Opens writer
  // if it is null, and resets it if it fails.
  Task<Status> follow_once(Runtime& runtime, Database& database, std::unique_ptr<Writer>& writer) {
    if (writer == nullptr) {
      CO_ASSIGN_OR_RETURN(writer, co_await database.open_writer());
      cursor_ = writer->get_initial_cursor();
      acknowledged_lsn_ = cursor_.end_lsn;
    }
    CO_ASSIGN_OR_RETURN(const auto receiver,
                        co_await run_offloaded(runtime, [source = source_, cursor = cursor_] {
                          return WalReceiver::open(source, cursor);
                        }));
    has_streamed_ = true;
    last_warning_.clear();
    log_info("streaming_started",
             {{"lsn", cursor_.end_lsn}, {"slot", uses_no_slot_ ? "none" : source_.slot_name}});
    receiver->report_flushed(acknowledged_lsn_);
    ProgressReporter progress("Following", ProgressReporter::Unit::kBytes);
    AppendPipeline pipeline(runtime, *writer);
    const Status source_status = co_await append_stream(runtime, receiver, pipeline, progress);
    if (const Status status = co_await pipeline.wait_until_idle(); !status) {
      // Only a new writer learns which of the unacknowledged appends were saved.
      writer.reset();
      co_return status;
    }
    co_return source_status;
  }

  Task<Status> append_stream(Runtime& runtime, std::shared_ptr<WalReceiver> receiver,
                             AppendPipeline& pipeline, ProgressReporter& progress) {
    while (!is_stop_requested && pipeline.get_status()) {
      CO_ASSIGN_OR_RETURN(const auto chunks, co_await run_offloaded(runtime, [receiver] {
                            return receiver->read_chunks(kReceiveTimeout);
                          }));
      for (const postgres::WalChunk& chunk : chunks) {
        cursor_ = chunk.end_cursor;
        const auto report = [this, &progress, receiver, end_lsn = cursor_.end_lsn,
                             size = chunk.bytes.size()] {
          acknowledged_lsn_ = end_lsn;
          receiver->report_flushed(end_lsn);
          progress.add_completed(size);
        };
        CO_RETURN_IF_ERROR(co_await pipeline.append(make_append_content(chunk), report));
      }
    }
    co_return {};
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
