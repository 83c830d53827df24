#include "wal_server/authentication.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <map>

namespace pagestore::wal_server {
namespace {

using Parameters = std::map<std::string, std::string>;

constexpr uint32_t kProtocolVersion = 3 << 16;
constexpr uint32_t kTlsRequestCode = 80877103;
constexpr uint32_t kGssRequestCode = 80877104;

enum AuthenticationStep : uint8_t { kSucceeded = 0, kSasl = 10, kSaslContinue, kSaslFinal };

Task<Status> send_step(Connection& connection, AuthenticationStep step, std::string_view data) {
  return connection.write_message(
      Message{'R'}.add_integer<uint32_t>(step).add_bytes(to_bytes(data)));
}

// Tells the client of a later minor version that its version and extensions are unsupported.
Task<Status> negotiate_version(Connection& connection, const Parameters& parameters) {
  const auto first = parameters.lower_bound("_pq_.");
  const auto end = parameters.lower_bound("_pq_/");
  Message message{'v'};
  message.add_integer(kProtocolVersion).add_integer<uint32_t>(std::distance(first, end));
  for (auto entry = first; entry != end; ++entry) message.add_string(entry->first);
  return connection.write_message(message);
}

Task<Result<Parameters>> read_startup_message(Connection& connection, SSL_CTX* tls_context) {
  for (int request_count = 0;; ++request_count) {
    CO_ASSIGN_OR_RETURN(const Bytes packet, co_await connection.read_packet());
    ByteReader reader(packet);
    const auto code = read_integer<uint32_t>(reader);
    if (code >> 16 == kProtocolVersion >> 16) {
      const Parameters parameters =
          absl::StrSplit(std::string(to_text(reader.get_remaining())), '\0');
      if (code != kProtocolVersion)
        CO_RETURN_IF_ERROR(co_await negotiate_version(connection, parameters));
      co_return parameters;
    }
    if ((code != kTlsRequestCode && code != kGssRequestCode) || connection.has_tls() ||
        request_count == 2) {
      co_return make_error(ErrorCode::kInvalidArgument, "unsupported protocol_version={}", code);
    }
    const bool starts_tls = code == kTlsRequestCode && tls_context != nullptr;
    CO_RETURN_IF_ERROR(co_await connection.write_bytes(Bytes(to_bytes(starts_tls ? "S" : "N"))));
    if (starts_tls) CO_RETURN_IF_ERROR(co_await connection.start_tls(*tls_context));
  }
}

Task<Status> check_password(Connection& connection, const ScramVerifier& verifier) {
  const std::string mechanism = std::string(kScramMechanism) + '\0';
  const size_t prefix_size = mechanism.size() + sizeof(uint32_t);
  CO_RETURN_IF_ERROR(co_await send_step(connection, kSasl, mechanism + '\0'));
  CO_ASSIGN_OR_RETURN(Message message, co_await connection.read_message());
  if (message.type != 'p' || !to_text(message.body).starts_with(mechanism) ||
      message.body.size() < prefix_size) {
    co_return make_error(ErrorCode::kUnauthenticated, "the client must use {}", kScramMechanism);
  }
  ScramExchange exchange(verifier);
  CO_ASSIGN_OR_RETURN(std::string answer,
                      exchange.answer_first_message(to_text(message.body).substr(prefix_size)));
  CO_RETURN_IF_ERROR(co_await send_step(connection, kSaslContinue, answer));
  CO_ASSIGN_OR_RETURN(message, co_await connection.read_message());
  CO_ASSIGN_OR_RETURN(answer, exchange.answer_final_message(to_text(message.body)));
  co_return co_await send_step(connection, kSaslFinal, answer);
}

}  // namespace

Task<Status> authenticate_client(Connection& connection, const AccessPolicy& policy) {
  CO_ASSIGN_OR_RETURN(Parameters parameters,
                      co_await read_startup_message(connection, policy.tls_context));
  if (policy.tls_context != nullptr && !connection.has_tls())
    co_return make_error(ErrorCode::kPermissionDenied, "this server requires TLS");
  if (bool is_physical = parameters["replication"] == "on";
      !is_physical &&
      (!absl::SimpleAtob(parameters["replication"], &is_physical) || !is_physical)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "this server accepts only physical replication, with replication=true");
  }
  if (const auto* verifier = std::get_if<ScramVerifier>(&policy.identity)) {
    CO_RETURN_IF_ERROR(co_await check_password(connection, *verifier));
  } else if (connection.find_peer_user_id() != std::get<uid_t>(policy.identity)) {
    co_return make_error(ErrorCode::kPermissionDenied, "peer authentication failed");
  }
  co_return co_await send_step(connection, kSucceeded, "");
}

}  // namespace pagestore::wal_server
