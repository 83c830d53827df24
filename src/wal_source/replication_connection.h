// A physical replication connection through libpq.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/lsn.h"

struct pg_conn;
struct pg_result;

namespace pagestore::wal_source {

// conninfo is a libpq connection string or URI, which may be malformed.
[[nodiscard]] inline bool may_contain_password(std::string_view conninfo) {
  return conninfo.find("pass") != std::string_view::npos ||
         conninfo.find('@') != std::string_view::npos;
}

// Returns true if conninfo is valid, and sets an option that libpq marks as secret, such as
// password or sslpassword, to a value that is not empty.
[[nodiscard]] bool has_secret(const std::string& conninfo);

// Every wait is bounded. An error that another connection may not repeat is kUnavailable. One
// thread calls the methods, except that any thread may call send_status.
class ReplicationConnection {
 public:
  using Row = std::vector<std::string>;
  // Is called several times a second during a wait, which fails with its error.
  using WaitCheck = std::function<Status()>;

  struct Message {
    Lsn start_lsn;
    Lsn source_end_lsn;  // The end of the server's WAL; 0 in a keepalive message.
    Buffer wal;          // Empty in a keepalive message.
    bool requests_reply = false;
  };

  // One of the servers that a connection string can reach.
  struct Endpoint {
    std::string host;
    std::string address;  // Empty for a Unix-domain socket.
    std::string port;

    bool operator==(const Endpoint&) const = default;
  };

  // Returns kInvalidArgument if conninfo is malformed. application_name defaults to "pagestore".
  // The fields of endpoint that are not empty override conninfo.
  static Result<std::unique_ptr<ReplicationConnection>> connect(const std::string& conninfo,
                                                                const Endpoint& endpoint = {});

  explicit ReplicationConnection(pg_conn* connection) : connection_(connection) {}
  ReplicationConnection(const ReplicationConnection&) = delete;
  ~ReplicationConnection();

  // Runs a command and returns the first column_count values of its first row. Returns
  // kAlreadyExists for a duplicate object. After START_REPLICATION, call read_message.
  Result<Row> run_command(const std::string& command, int column_count = 0);

  // Runs a command that sends rows and then a COPY stream. Returns the first value of the rows.
  Result<std::string> start_copy(const std::string& command, const WaitCheck& check_wait);
  // Returns the next message of that stream, or an empty buffer once the command has succeeded.
  Result<Buffer> read_copy_data(const WaitCheck& check_wait);

  // Returns a parameter that the server reports, such as "server_version"; empty if it is unknown.
  [[nodiscard]] std::string get_parameter(const char* name) const;

  [[nodiscard]] int get_socket() const;
  [[nodiscard]] int get_process_id() const;  // Of the WAL sender.
  [[nodiscard]] Endpoint get_endpoint() const;

  // Returns nullopt if no message arrives within timeout, kUnavailable at the end of the stream,
  // and kInvalidWal if the server has removed the requested WAL.
  Result<std::optional<Message>> read_message(std::chrono::milliseconds timeout);

  // Discards the rest of the stream, also after its end or an error, so that a command can follow.
  Status end_stream();

  // Reports flushed_lsn, which may be 0 for none, as flushed and applied. Never blocks;
  // read_message reports a failure.
  void send_status(Lsn written_lsn, Lsn flushed_lsn, bool requests_reply);
  // Likewise sends the 64-bit transaction IDs of hot_standby_feedback, of which 0 is none.
  void send_feedback(uint64_t xmin, uint64_t catalog_xmin);

 private:
  using Clock = std::chrono::steady_clock;
  using Lock = std::unique_lock<std::mutex>;
  using QueryResult = std::unique_ptr<pg_result, void (*)(pg_result*)>;

  Status receive_input(Lock& lock, Clock::time_point deadline);
  Result<QueryResult> wait_for_result(Lock& lock);
  Result<QueryResult> wait_for_success(Lock& lock, const WaitCheck& check_wait);
  void send_copy_data(char type, std::initializer_list<uint64_t> fields, ByteSpan suffix = {});
  Status discard_copy_data(Lock& lock);
  Status receive_answer(Lock& lock, Clock::time_point deadline);
  [[nodiscard]] Failure make_connection_error() const;

  std::mutex mutex_;
  pg_conn* connection_;
};

}  // namespace pagestore::wal_source
