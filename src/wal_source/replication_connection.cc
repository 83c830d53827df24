#include "wal_source/replication_connection.h"

#include <libpq-fe.h>
#include <poll.h>

#include <algorithm>
#include <array>

namespace pagestore::wal_source {
namespace {

using namespace std::chrono_literals;

constexpr auto kCommandTimeout = 10s;
constexpr auto kWaitCheckInterval = 200ms;
// The type, the start LSN, the server's end LSN and the time.
constexpr size_t kWalMessageHeaderSize = 25;
// The type, the server's end LSN, the time and the reply flag.
constexpr size_t kKeepaliveMessageSize = 18;
// From 1970 to 2000, the epoch of PostgreSQL's timestamps.
constexpr auto kEpochOffset = 946'684'800s;

uint64_t get_postgres_time() {
  return (std::chrono::system_clock::now().time_since_epoch() - kEpochOffset) / 1us;
}

std::string_view remove_newline(std::string_view message) {
  return message.substr(0, message.find_last_not_of('\n') + 1);
}

// Returns true if conninfo is valid, and sets an option for which predicate is true.
template <typename Predicate>
bool has_option(const std::string& conninfo, Predicate predicate) {
  const std::unique_ptr<PQconninfoOption, void (*)(PQconninfoOption*)> options(
      PQconninfoParse(conninfo.c_str(), nullptr), PQconninfoFree);
  for (const auto* option = options.get(); option != nullptr && option->keyword != nullptr;
       ++option) {
    if (option->val != nullptr && predicate(*option)) return true;
  }
  return false;
}

// Returns true if libpq may take a part of the password for another option, which errors quote.
// That happens after an empty value, and in a URI whose password has an unescaped "/" or "@".
bool has_misparsed_password(const std::string& conninfo) {
  const bool is_uri = conninfo.starts_with("postgres");
  return has_option(conninfo, [is_uri](const PQconninfoOption& option) {
    const std::string_view keyword = option.keyword;
    const std::string_view value = option.val;
    if (keyword.ends_with("password")) return false;
    return value.find("password=") != std::string_view::npos ||
           (is_uri && keyword != "user" && value.find('@') != std::string_view::npos);
  });
}

ErrorCode classify_sql_state(std::string_view state) {
  if (state == "42710") return ErrorCode::kAlreadyExists;
  if (state == "58P01") return ErrorCode::kInvalidWal;  // undefined_file
  // Class 42 has syntax and permission errors; 53400 is configuration_limit_exceeded.
  if (state.starts_with("42") || state == "53400") return ErrorCode::kInvalidArgument;
  return ErrorCode::kUnavailable;
}

Buffer take_copy_data(char* data, int size) {
  return {std::shared_ptr<const void>(data, PQfreemem),
          to_bytes({data, static_cast<size_t>(size)})};
}

Result<ReplicationConnection::Message> parse_message(const Buffer& bytes) {
  const uint8_t* data = bytes.data();
  if (data[0] == 'k' && bytes.size() == kKeepaliveMessageSize) {
    return ReplicationConnection::Message{.requests_reply = data[kKeepaliveMessageSize - 1] != 0};
  }
  if (data[0] != 'w' || bytes.size() < kWalMessageHeaderSize) {
    return make_error(ErrorCode::kCorruption, "unexpected replication message: type={} size={}",
                      data[0], bytes.size());
  }
  return ReplicationConnection::Message{
      .start_lsn = Lsn{__builtin_bswap64(load<uint64_t>(data + 1))},
      .source_end_lsn = Lsn{__builtin_bswap64(load<uint64_t>(data + 1 + sizeof(uint64_t)))},
      .wal = bytes.get_slice(kWalMessageHeaderSize, bytes.size() - kWalMessageHeaderSize)};
}

}  // namespace

bool has_secret(const std::string& conninfo) {
  return has_option(conninfo, [](const PQconninfoOption& option) {
    return option.dispchar[0] == '*' && option.val[0] != '\0';
  });
}

Result<std::unique_ptr<ReplicationConnection>> ReplicationConnection::connect(
    const std::string& conninfo, const Endpoint& endpoint) {
  char* syntax_error = nullptr;
  PQconninfoFree(PQconninfoParse(conninfo.c_str(), &syntax_error));
  if (const std::unique_ptr<char, void (*)(void*)> message(syntax_error, PQfreemem); message) {
    return make_error(ErrorCode::kInvalidArgument, "invalid connection string: {}",
                      may_contain_password(conninfo)
                          ? "the cause is not shown, because it can quote the password"
                          : remove_newline(message.get()));
  }
  // conninfo is expanded at the position of dbname, and later values override earlier ones.
  const std::array<const char*, 8> keywords{"connect_timeout",
                                            "fallback_application_name",
                                            "dbname",
                                            "replication",
                                            "host",
                                            "hostaddr",
                                            "port",
                                            nullptr};
  const std::array<const char*, 8> values{"5",
                                          "pagestore",
                                          conninfo.c_str(),
                                          "true",
                                          endpoint.host.c_str(),
                                          endpoint.address.c_str(),
                                          endpoint.port.c_str(),
                                          nullptr};
  auto connection = std::make_unique<ReplicationConnection>(
      PQconnectdbParams(keywords.data(), values.data(), /*expand_dbname=*/1));
  if (PQstatus(connection->connection_) != CONNECTION_OK ||
      PQsetnonblocking(connection->connection_, 1) != 0) {
    if (!has_misparsed_password(conninfo)) return connection->make_connection_error();
    return make_error(ErrorCode::kUnavailable,
                      "source: the connection failed; the cause is not shown, because it can quote "
                      "the password: look for an empty value, or an unescaped / or @ in a URI");
  }
  return connection;
}

ReplicationConnection::~ReplicationConnection() { PQfinish(connection_); }

Failure ReplicationConnection::make_connection_error() const {
  return make_error(ErrorCode::kUnavailable, "source: {}",
                    remove_newline(PQerrorMessage(connection_)));
}

Status ReplicationConnection::receive_input(Lock& lock, Clock::time_point deadline) {
  const int flush_result = PQflush(connection_);
  if (flush_result < 0) return make_connection_error();
  pollfd descriptor{.fd = PQsocket(connection_), .events = POLLIN};
  if (flush_result != 0) descriptor.events |= POLLOUT;
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  lock.unlock();
  ::poll(&descriptor, 1, static_cast<int>(std::max(timeout, 0ms).count()));
  lock.lock();
  if (PQconsumeInput(connection_) == 0) return make_connection_error();
  return {};
}

Status ReplicationConnection::receive_answer(Lock& lock, Clock::time_point deadline) {
  if (Clock::now() < deadline) return receive_input(lock, deadline);
  return make_error(ErrorCode::kUnavailable, "source: no answer within {} s",
                    kCommandTimeout.count());
}

Result<ReplicationConnection::QueryResult> ReplicationConnection::wait_for_result(Lock& lock) {
  const Clock::time_point deadline = Clock::now() + kCommandTimeout;
  while (PQisBusy(connection_) != 0) RETURN_IF_ERROR(receive_answer(lock, deadline));
  return QueryResult(PQgetResult(connection_), PQclear);
}

Result<ReplicationConnection::Row> ReplicationConnection::run_command(const std::string& command,
                                                                      int column_count) {
  Lock lock(mutex_);
  if (PQsendQuery(connection_, command.c_str()) == 0) return make_connection_error();
  Result<Row> row = make_error(ErrorCode::kUnavailable, "source: no result of {}", command);
  while (true) {
    ASSIGN_OR_RETURN(const QueryResult result, wait_for_result(lock));
    if (result == nullptr) return row;
    if (PQresultStatus(result.get()) == PGRES_COPY_BOTH) return Row();
    if (const char* state = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE)) {
      row = make_error(classify_sql_state(state), "source: {}: {}", command,
                       remove_newline(PQresultErrorMessage(result.get())));
    } else if (column_count == 0
                   ? PQresultStatus(result.get()) != PGRES_FATAL_ERROR
                   : PQntuples(result.get()) > 0 && PQnfields(result.get()) >= column_count) {
      row = Row();
      for (int column = 0; column < column_count; ++column) {
        row->emplace_back(PQgetvalue(result.get(), 0, column));
      }
    }
  }
}

// Returns null after the last result, and the server's error as a failure.
Result<ReplicationConnection::QueryResult> ReplicationConnection::wait_for_success(
    Lock& lock, const WaitCheck& check_wait) {
  while (PQisBusy(connection_) != 0) {
    RETURN_IF_ERROR(check_wait());
    RETURN_IF_ERROR(receive_input(lock, Clock::now() + kWaitCheckInterval));
  }
  QueryResult result(PQgetResult(connection_), PQclear);
  if (result == nullptr || PQresultStatus(result.get()) != PGRES_FATAL_ERROR) return result;
  const char* state = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE);
  return make_error(classify_sql_state(state != nullptr ? state : ""), "source: {}",
                    remove_newline(PQresultErrorMessage(result.get())));
}

Result<std::string> ReplicationConnection::start_copy(const std::string& command,
                                                      const WaitCheck& check_wait) {
  Lock lock(mutex_);
  if (PQsendQuery(connection_, command.c_str()) == 0) return make_connection_error();
  std::string first_value;
  while (true) {
    ASSIGN_OR_RETURN(const QueryResult result, wait_for_success(lock, check_wait));
    if (result == nullptr) {
      return make_error(ErrorCode::kUnavailable, "source: no COPY stream after {}", command);
    }
    if (PQresultStatus(result.get()) == PGRES_COPY_OUT) return first_value;
    if (first_value.empty() && PQntuples(result.get()) > 0 && PQnfields(result.get()) > 0) {
      first_value = PQgetvalue(result.get(), 0, 0);
    }
  }
}

Result<Buffer> ReplicationConnection::read_copy_data(const WaitCheck& check_wait) {
  Lock lock(mutex_);
  char* data = nullptr;
  int size = 0;
  while ((size = PQgetCopyData(connection_, &data, /*async=*/1)) == 0) {
    RETURN_IF_ERROR(check_wait());
    RETURN_IF_ERROR(receive_input(lock, Clock::now() + kWaitCheckInterval));
  }
  if (size > 0) return take_copy_data(data, size);
  if (size != -1) return make_connection_error();
  while (true) {
    ASSIGN_OR_RETURN(const QueryResult result, wait_for_success(lock, check_wait));
    if (result == nullptr) return Buffer();
  }
}

std::string ReplicationConnection::get_parameter(const char* name) const {
  const char* value = PQparameterStatus(connection_, name);
  return value != nullptr ? value : "";
}

int ReplicationConnection::get_socket() const { return PQsocket(connection_); }

int ReplicationConnection::get_process_id() const { return PQbackendPID(connection_); }

ReplicationConnection::Endpoint ReplicationConnection::get_endpoint() const {
  // An empty item in a list of ports selects the default port.
  const char* port = PQport(connection_);
  return {PQhost(connection_), PQhostaddr(connection_),
          port != nullptr && *port != 0 ? port : "5432"};
}

Result<std::optional<ReplicationConnection::Message>> ReplicationConnection::read_message(
    std::chrono::milliseconds timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  Lock lock(mutex_);
  char* data = nullptr;
  int size = PQgetCopyData(connection_, &data, /*async=*/1);
  for (bool has_expired = false; size == 0 && !has_expired;) {
    RETURN_IF_ERROR(receive_input(lock, deadline));
    size = PQgetCopyData(connection_, &data, /*async=*/1);
    has_expired = Clock::now() >= deadline;
  }
  if (size == 0) return std::nullopt;
  if (size > 0) return parse_message(take_copy_data(data, size));
  if (size != -1) return make_connection_error();
  ASSIGN_OR_RETURN(const QueryResult result, wait_for_result(lock));
  if (const char* state = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE)) {
    return make_error(classify_sql_state(state), "source: {}",
                      remove_newline(PQresultErrorMessage(result.get())));
  }
  return make_error(ErrorCode::kUnavailable,
                    "source: the stream ended with a shutdown or a timeline switch");
}

Status ReplicationConnection::discard_copy_data(Lock& lock) {
  for (Clock::time_point deadline = Clock::now() + kCommandTimeout;;) {
    char* data = nullptr;
    const int size = PQgetCopyData(connection_, &data, /*async=*/1);
    PQfreemem(data);
    if (size == -1) return {};
    if (size < 0) return make_connection_error();
    if (size == 0) RETURN_IF_ERROR(receive_answer(lock, deadline));
    if (size > 0) deadline = Clock::now() + kCommandTimeout;
  }
}

Status ReplicationConnection::end_stream() {
  Lock lock(mutex_);
  while (true) {
    ASSIGN_OR_RETURN(const QueryResult result, wait_for_result(lock));
    if (result == nullptr) return {};
    const ExecStatusType state = PQresultStatus(result.get());
    if (state == PGRES_COPY_OUT) RETURN_IF_ERROR(discard_copy_data(lock));
    const bool is_sending = state == PGRES_COPY_BOTH || state == PGRES_COPY_IN;
    if ((is_sending && PQputCopyEnd(connection_, nullptr) != 1) ||
        PQstatus(connection_) != CONNECTION_OK) {
      return make_connection_error();
    }
  }
}

void ReplicationConnection::send_status(Lsn written_lsn, Lsn flushed_lsn, bool requests_reply) {
  send_copy_data('r',
                 {written_lsn.value, flushed_lsn.value, flushed_lsn.value, get_postgres_time()},
                 std::array{static_cast<uint8_t>(requests_reply)});
}

// The lower half of each ID precedes its epoch.
void ReplicationConnection::send_feedback(uint64_t xmin, uint64_t catalog_xmin) {
  send_copy_data('h', {get_postgres_time(), std::rotl(xmin, 32), std::rotl(catalog_xmin, 32)});
}

void ReplicationConnection::send_copy_data(char type, std::initializer_list<uint64_t> fields,
                                           ByteSpan suffix) {
  Bytes message;
  message.push_back(type);
  for (const uint64_t field : fields)
    store(message.extend(sizeof(field)), __builtin_bswap64(field));
  message.append(suffix);
  const Lock lock(mutex_);
  if (PQputCopyData(connection_, reinterpret_cast<const char*>(message.data()),
                    static_cast<int>(message.size())) == 1) {
    PQflush(connection_);
  }
}

}  // namespace pagestore::wal_source
