// Bearer tokens: JSON Web Tokens signed with Ed25519. src/security/connections.md lists the claims.
#pragma once

#include <map>

#include "security/identity.h"
#include "security/openssl.h"
#include "security/token_clock.h"

namespace pagestore {

constexpr size_t kMaxTokenBytes = 2048;

class TokenSigner {
 public:
  [[nodiscard]] static TokenSigner generate();
  static Result<TokenSigner> parse(std::string_view private_key_pem);

  // Ignores identity.key_id. Returns kInvalidArgument for an identity that no verifier accepts.
  Result<std::string> sign(const Identity& identity) const;
  [[nodiscard]] const Key& get_key() const { return key_; }

 private:
  explicit TokenSigner(Key key) : key_(std::move(key)) {}

  Key key_;
};

// Immutable; safe for concurrent use. The default value accepts no token.
class TokenVerifier {
 public:
  // Accepts the tokens of each of the public keys.
  static Result<TokenVerifier> parse(std::string_view public_keys_pem);

  // Returns kUnauthenticated with the cause, which never quotes token. Takes about 0.1 ms.
  Result<Identity> verify(std::string_view token, uint64_t unix_seconds) const;
  // Fails if an identity that was verified earlier has expired, or its key is not accepted here.
  Status check_validity(const Identity& identity, uint64_t unix_seconds) const;

 private:
  std::map<std::string, Key, std::less<>> keys_by_id_;
};

// Returns true if a node's error refuses token for its nbf or exp, although unix_seconds is within
// both. The signature is not verified.
[[nodiscard]] bool is_clock_disagreement(const Error& error, std::string_view token,
                                         uint64_t unix_seconds);

}  // namespace pagestore
