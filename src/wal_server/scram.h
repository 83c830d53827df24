// The server's side of SCRAM-SHA-256 (RFC 5802, RFC 7677), without channel binding.
#pragma once

#include <string>

#include "base/result.h"

namespace pagestore::wal_server {

constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";

// Returns 24 unpredictable characters of base64url.
[[nodiscard]] std::string generate_nonce();

struct ScramVerifier {
  // password must be printable ASCII, which SASLprep does not change.
  static Result<ScramVerifier> derive_keys(std::string_view password,
                                           std::string salt = generate_nonce());

  std::string salt;
  std::string stored_key;
  std::string server_key;
};

// Errors are kUnauthenticated, and quote no message.
class ScramExchange {
 public:
  explicit ScramExchange(const ScramVerifier& verifier) : verifier_(verifier) {}

  Result<std::string> answer_first_message(std::string_view message,
                                           std::string_view server_nonce = generate_nonce());
  // Succeeds only if the client has proved that it knows the password.
  [[nodiscard]] Result<std::string> answer_final_message(std::string_view message) const;

 private:
  const ScramVerifier& verifier_;
  std::string first_messages_;
  std::string final_message_prefix_;
};

}  // namespace pagestore::wal_server
