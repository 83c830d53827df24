#include "wal_server/wal_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/log.h"
#include "base/parse_number.h"
#include "postgres/wal_files.h"
#include "wal_server/timelines.h"
#include "wal_server/wal_stream.h"

namespace pagestore::wal_server {
namespace {

constexpr size_t kMaxConnectionCount = 256;
constexpr Duration kAuthenticationTimeout = 10s;
constexpr Duration kAcceptRetryDelay = 100ms;

using Words = std::vector<std::string>;  // Of a command, in upper case.

struct Column {
  std::string_view name;
  std::optional<std::string> value;
};

Message make_error_message(std::string_view severity, const Error& error) {
  const char* sql_state = "58000";
  if (error.code == ErrorCode::kUnauthenticated) sql_state = "28P01";
  if (error.code == ErrorCode::kPermissionDenied) sql_state = "28000";
  if (error.code == ErrorCode::kInvalidArgument) sql_state = "0A000";
  Message message{'E'};
  message.add_integer('S').add_string(severity).add_integer('V').add_string(severity);
  message.add_integer('C').add_string(sql_state).add_integer('M').add_string(error.message);
  return std::move(message.add_integer('\0'));
}

class Session {
 public:
  Session(SystemRuntime& runtime, Database& database, Descriptor socket,
          const ServerOptions& options)
      : runtime_(runtime),
        database_(database),
        options_(options),
        connection_(runtime, std::move(socket)) {}

  Task<> serve_client() {
    connection_.set_deadline(runtime_.get_time() + kAuthenticationTimeout);
    Status status = co_await authenticate_client(connection_, options_.access);
    if (status) status = co_await serve_commands();
    if (status) co_return;
    log_info("replication_connection_ended", {{"cause", status.error()}});
    std::ignore = co_await connection_.write_message(make_error_message("FATAL", status.error()));
  }

 private:
  Task<Result<postgres::WalCursor>> read_log_end() {
    CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database_.get_log_status());
    if (status.cursor.end_lsn != Lsn{}) co_return status.cursor;
    co_return make_error(ErrorCode::kNotFound, "the database has no WAL yet");
  }

  Task<Status> send_parameter(std::string_view name, std::string_view value) {
    return connection_.write_message(Message{'S'}.add_string(name).add_string(value));
  }

  Task<Status> serve_commands() {
    CO_ASSIGN_OR_RETURN(const auto log_end, co_await read_log_end());
    CO_RETURN_IF_ERROR(
        co_await send_parameter("server_version", fmt::format("{}.0", log_end.major_version)));
    CO_RETURN_IF_ERROR(co_await send_parameter("client_encoding", "UTF8"));
    CO_RETURN_IF_ERROR(co_await send_parameter("integer_datetimes", "on"));
    CO_RETURN_IF_ERROR(co_await send_parameter("standard_conforming_strings", "on"));
    while (true) {
      connection_.set_deadline(runtime_.get_time() + kClientTimeout);
      CO_RETURN_IF_ERROR(co_await connection_.write_message(Message{'Z'}.add_integer('I')));
      CO_ASSIGN_OR_RETURN(const Message message, co_await connection_.read_message());
      if (message.type == 'X') co_return {};
      if (message.type != 'Q')
        co_return make_error(ErrorCode::kInvalidArgument, "only simple queries are supported");
      const std::string_view text = to_text(message.body);
      const Words words =
          absl::StrSplit(absl::AsciiStrToUpper(std::string(text.substr(0, text.find('\0')))),
                         absl::ByAnyChar(" \t\r\n;"), absl::SkipEmpty());
      const Status status = co_await execute_command(words);
      if (!status && is_transient(status.error().code)) co_return status;
      if (!status) log_warning("replication_command_failed", {{"error", status.error()}});
      const Message reply = status ? Message{'C'}.add_string(words.front())
                                   : make_error_message("ERROR", status.error());
      CO_RETURN_IF_ERROR(co_await connection_.write_message(reply));
    }
  }

  Task<Status> execute_command(Words words) {
    CO_ASSIGN_OR_RETURN(const auto log_end, co_await read_log_end());
    const std::string timeline = std::to_string(log_end.timeline);
    std::vector<Column> row;
    if (words == Words{"IDENTIFY_SYSTEM"}) {
      row = {{"systemid", std::to_string(log_end.system_identifier)},
             {"timeline", timeline},
             {"xlogpos", to_string(log_end.end_lsn)},
             {"dbname"}};
    } else if (words == Words{"SHOW", "WAL_SEGMENT_SIZE"}) {
      is_standby_ = false;
      row = {{"wal_segment_size", fmt::format("{}MB", log_end.segment_size / kMiB)}};
    } else if (words == Words{"SHOW", "DATA_DIRECTORY_MODE"}) {
      row = {{"data_directory_mode", "0700"}};
    } else if (words.size() == 2 && words[0] == "TIMELINE_HISTORY") {
      const uint32_t requested_timeline = parse_number<uint32_t>(words[1]).value_or(0);
      CO_ASSIGN_OR_RETURN(std::string content, co_await read_history_file(requested_timeline));
      row = {{"filename", postgres::get_history_file_name(requested_timeline)},
             {"content", std::move(content)}};
    } else {
      co_return co_await start_replication(std::move(words), log_end);
    }
    co_return co_await send_row(std::move(row));
  }

  // A standby stores the file for good, and cannot restart unless the file lists its timeline.
  // Other clients request it only for the timeline that they stream.
  Task<Result<std::string>> read_history_file(uint32_t timeline) {
    CO_ASSIGN_OR_RETURN(const auto history, co_await read_timeline_history(database_));
    const auto range = std::ranges::find(history, timeline, &postgres::TimelineRange::timeline);
    if (range == history.end() ||
        (range == history.begin() && is_standby_ && !follows_unused_timeline(timeline))) {
      co_return make_error(ErrorCode::kNotFound,
                           "the log is on timeline={}, and has no switch to timeline={}; a standby "
                           "on another timeline needs a new base backup with its WAL",
                           history.back().timeline, timeline);
    }
    std::string content;
    if (const uint32_t first_timeline = history.front().timeline; first_timeline > 1)
      content = fmt::format("# The log starts on timeline {}.\n", first_timeline);
    for (const postgres::TimelineRange& ancestor : std::span(history.begin(), range))
      content += fmt::format("{}\t{}\tpagestore\n", ancestor.timeline, ancestor.end_lsn);
    co_return content;
  }

  Task<Status> start_replication(Words words, postgres::WalCursor log_end) {
    if (words.size() > 1 && words[1] == "PHYSICAL") words.erase(words.begin() + 1);
    if (words.size() == 4 && words[2] == "TIMELINE" &&
        parse_number<uint32_t>(words[3]) == log_end.timeline) {
      words.resize(2);
    }
    if (words.size() != 2 || words[0] != "START_REPLICATION") {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "unsupported command; this server streams only the WAL of timeline={}, "
                           "without replication slots or base backups. An archive or a standby on "
                           "another timeline needs a new base backup",
                           log_end.timeline);
    }
    CO_ASSIGN_OR_RETURN(const Lsn lsn, parse_lsn(words[1]));
    log_info("replication_started", {{"lsn", lsn}});
    co_return co_await stream_wal(runtime_, database_, connection_, options_, log_end, lsn);
  }

  Task<Status> send_row(std::vector<Column> columns) {
    constexpr uint32_t kTextTypeOid = 25;
    Message description{'T'};
    Message row{'D'};
    description.add_integer<uint16_t>(columns.size());
    row.add_integer<uint16_t>(columns.size());
    for (const auto& [name, value] : columns) {
      // No table and column; a type of variable size without a modifier; the text format.
      description.add_string(name).add_integer<uint32_t>(0).add_integer<uint16_t>(0);
      description.add_integer(kTextTypeOid).add_integer<int16_t>(-1).add_integer<int32_t>(-1);
      description.add_integer<uint16_t>(0);
      row.add_integer(value ? static_cast<int32_t>(value->size()) : -1);
      if (value) row.add_bytes(to_bytes(*value));
    }
    CO_RETURN_IF_ERROR(co_await connection_.write_message(description));
    co_return co_await connection_.write_message(row);
  }

  SystemRuntime& runtime_;
  Database& database_;
  const ServerOptions& options_;
  Connection connection_;
  bool is_standby_ = true;  // Every other client requests wal_segment_size first.
};

Task<> serve_connection(SystemRuntime& runtime, Database& database, Descriptor socket,
                        const ServerOptions& options) {
  constexpr int kEnabled = 1;
  // Fails for a Unix socket, which has no such delay.
  std::ignore =
      ::setsockopt(socket.get_number(), IPPROTO_TCP, TCP_NODELAY, &kEnabled, sizeof(kEnabled));
  Session session(runtime, database, std::move(socket), options);
  co_await session.serve_client();
}

}  // namespace

Task<> serve_wal(SystemRuntime& runtime, Database& database, Descriptor listener,
                 ServerOptions options) {
  TaskGroup connections;
  while (true) {
    Signal readable(runtime);
    auto watch = runtime.watch_descriptor(listener.get_number(), [&] { readable.notify_all(); });
    co_await readable.wait();
    watch = nullptr;
    Descriptor socket(
        ::accept4(listener.get_number(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) {
      co_await sleep_for(runtime, kAcceptRetryDelay);
    } else if (connections.get_task_count() < kMaxConnectionCount) {
      connections.spawn(serve_connection(runtime, database, std::move(socket), options));
    } else {
      log_warning("replication_connection_refused", {{"connection_count", kMaxConnectionCount}});
    }
  }
}

}  // namespace pagestore::wal_server
