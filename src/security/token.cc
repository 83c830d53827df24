#include "security/token.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/evp.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/error_reason.h"
#include "base/quote.h"

namespace pagestore {
namespace {

using nlohmann::json;

constexpr const char* kAlgorithm = "EdDSA";
constexpr const char* kAudience = "pagestore";
constexpr size_t kSignatureBytes = 64;

Status check_key_type(const Key& key) {
  if (EVP_PKEY_is_a(key.get(), "ED25519") == 1) return {};
  return make_error(ErrorCode::kInvalidArgument, "a token key has type {}, expected ED25519",
                    EVP_PKEY_get0_type_name(key.get()));
}

// Returns the first 8 bytes of the public key in hexadecimal.
std::string compute_key_id(const Key& key) {
  std::array<uint8_t, 32> public_key{};
  size_t byte_count = public_key.size();
  CHECK(EVP_PKEY_get_raw_public_key(key.get(), public_key.data(), &byte_count) == 1);
  return fmt::format("{:02x}", fmt::join(std::span(public_key).first(8), ""));
}

Status check_database_claims(const Identity& identity) {
  const bool has_database = identity.database_id != 0 && !identity.database_name.empty();
  const bool is_valid =
      identity.scopes.intersects({Scope::kMonitor, Scope::kClusterAdmin, Scope::kNode})
          ? identity.database_id == 0 && !identity.scopes.intersects(kDatabaseScopes)
          : has_database && identity.scopes.intersects(kDatabaseScopes);
  if (is_valid) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a token has either a database and scopes among read, write and admin, or no "
                    "database and other scopes: scope=\"{}\" database={}",
                    identity.scopes, quote_text(identity.database_name));
}

std::string encode_part(const json& part) {
  return absl::WebSafeBase64Escape(part.dump(-1, ' ', false, json::error_handler_t::replace));
}

// Returns an empty string if text is not base64url.
std::string decode_part(absl::string_view text) {
  std::string bytes;
  return absl::WebSafeBase64Unescape(text, &bytes) ? bytes : std::string();
}

bool is_signature_valid(const Key& key, ByteSpan message, ByteSpan signature) {
  const OpenSslPtr<EVP_MD_CTX> context(EVP_MD_CTX_new());
  const bool is_valid =
      EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
      EVP_DigestVerify(context.get(), signature.data(), signature.size(), message.data(),
                       message.size()) == 1;
  ERR_clear_error();
  return is_valid;
}

bool has_audience(const json& audience) {
  if (!audience.is_array()) return audience == kAudience;
  return std::ranges::any_of(audience, [](const json& element) { return element == kAudience; });
}

// A NumericDate of RFC 7519 can be negative or fractional. Returns a value that gmtime accepts.
Result<double> parse_time_claim(const json& claims, const std::string& name) {
  constexpr double kMaxUnixSeconds = 253'402'300'799;  // The end of the year 9999.
  const json& value = claims.at(name);
  if (value.is_number()) return std::clamp(value.get<double>(), 0.0, kMaxUnixSeconds);
  return make_error(ErrorCode::kInvalidArgument, "{} is a {}, expected a Unix time", name,
                    value.type_name());
}

std::string format_unix_time(uint64_t unix_seconds) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(static_cast<time_t>(unix_seconds)));
}

// Throws json::exception. Times are rounded so that the token is valid for less time, never more.
Result<Identity> parse_claims(const json& claims, uint64_t unix_seconds) {
  if (!has_audience(claims.at("aud"))) {
    return make_error(ErrorCode::kInvalidArgument, "aud must be or contain \"{}\"", kAudience);
  }
  if (claims.contains("nbf")) {
    ASSIGN_OR_RETURN(const double start_time, parse_time_claim(claims, "nbf"));
    if (const auto start = static_cast<uint64_t>(std::ceil(start_time)); unix_seconds < start) {
      return make_error(ErrorCode::kInvalidArgument, ErrorReason::kOutsideTokenValidity,
                        "nbf is {}, which is in the future", format_unix_time(start));
    }
  }
  ASSIGN_OR_RETURN(const double expiry_time, parse_time_claim(claims, "exp"));
  if (claims.contains("database_id") && !claims.at("database_id").is_number_unsigned()) {
    return make_error(ErrorCode::kInvalidArgument, "database_id must be an unsigned integer");
  }
  Identity identity{.subject = claims.value("sub", ""),
                    .database_id = claims.value("database_id", uint64_t{0}),
                    .database_name = claims.value("database", ""),
                    .expiry_unix_seconds = static_cast<uint64_t>(expiry_time)};
  if (claims.contains("database_base64")) {
    identity.database_name = decode_part(claims.at("database_base64").get<std::string>());
  }
  const std::vector<std::string> names = absl::StrSplit(claims.at("scope").get<std::string>(), ' ');
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const Scope scope, parse_scope(name));
    identity.scopes.add(scope);
  }
  RETURN_IF_ERROR(check_database_claims(identity));
  return identity;
}

Failure make_token_error(std::string_view cause, ErrorReason reason = ErrorReason::kNone) {
  return make_error(ErrorCode::kUnauthenticated, reason, "the token {}", cause);
}

Failure make_unknown_key_error() {
  return make_token_error("is signed by the key of another cluster, or by a retired key");
}

}  // namespace

TokenSigner TokenSigner::generate() {
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), OpenSslDeleter());
  CHECK(key != nullptr, "{}", take_openssl_error());
  return TokenSigner(std::move(key));
}

Result<TokenSigner> TokenSigner::parse(std::string_view private_key_pem) {
  ASSIGN_OR_RETURN(Key key, parse_private_key(private_key_pem));
  RETURN_IF_ERROR(check_key_type(key));
  return TokenSigner(std::move(key));
}

Result<std::string> TokenSigner::sign(const Identity& identity) const {
  RETURN_IF_ERROR(check_database_claims(identity));
  json claims{{"aud", kAudience},
              {"sub", identity.subject},
              {"scope", to_string(identity.scopes)},
              {"exp", identity.expiry_unix_seconds}};
  if (identity.database_id != 0) {
    claims["database_id"] = identity.database_id;
    claims["database"] = identity.database_name;
    // JSON cannot represent a name that is not UTF-8.
    if (json::parse(decode_part(encode_part(claims["database"]))) != claims["database"]) {
      claims["database_base64"] = absl::WebSafeBase64Escape(identity.database_name);
    }
  }
  const json header{{"alg", kAlgorithm}, {"typ", "JWT"}, {"kid", compute_key_id(key_)}};
  std::string token = encode_part(header) + "." + encode_part(claims);
  std::array<uint8_t, kSignatureBytes> signature{};
  size_t byte_count = signature.size();
  const OpenSslPtr<EVP_MD_CTX> context(EVP_MD_CTX_new());
  CHECK(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key_.get()) == 1 &&
            EVP_DigestSign(context.get(), signature.data(), &byte_count, to_bytes(token).data(),
                           token.size()) == 1,
        "{}", take_openssl_error());
  token += "." + absl::WebSafeBase64Escape(std::string(to_text(signature)));
  if (token.size() > kMaxTokenBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the token is too long: byte_count={} limit={}",
                      token.size(), kMaxTokenBytes);
  }
  return token;
}

Result<TokenVerifier> TokenVerifier::parse(std::string_view public_keys_pem) {
  ASSIGN_OR_RETURN(const std::vector<Key> keys, parse_public_keys(public_keys_pem));
  TokenVerifier verifier;
  for (const Key& key : keys) {
    RETURN_IF_ERROR(check_key_type(key));
    verifier.keys_by_id_.emplace(compute_key_id(key), key);
  }
  return verifier;
}

Result<Identity> TokenVerifier::verify(std::string_view token, uint64_t unix_seconds) const try {
  if (token.empty()) return make_token_error("is missing");
  if (token.size() > kMaxTokenBytes) return make_token_error("is too long");
  const std::vector<std::string> parts = absl::StrSplit(std::string(token), '.');
  if (parts.size() != 3) return make_token_error("is not a JSON Web Token");
  const json header = json::parse(decode_part(parts[0]));
  if (header.at("alg") != kAlgorithm) return make_token_error("is not signed with EdDSA");
  const auto key = keys_by_id_.find(header.at("kid").get<std::string>());
  if (key == keys_by_id_.end()) return make_unknown_key_error();
  if (!is_signature_valid(key->second, to_bytes(token.substr(0, token.rfind('.'))),
                          to_bytes(decode_part(parts[2])))) {
    return make_token_error("has an invalid signature");
  }
  // RFC 7515 requires this of a verifier that implements no extension.
  if (header.contains("crit")) return make_token_error("has the unsupported header parameter crit");
  Result<Identity> identity = parse_claims(json::parse(decode_part(parts[1])), unix_seconds);
  if (!identity) {
    return make_token_error("has invalid claims: " + identity.error().message,
                            identity.error().reason);
  }
  identity->key_id = key->first;
  RETURN_IF_ERROR(check_validity(*identity, unix_seconds));
  return identity;
} catch (const json::exception&) {
  return make_token_error("is not a JSON Web Token with the required fields");
}

Status TokenVerifier::check_validity(const Identity& identity, uint64_t unix_seconds) const {
  if (!keys_by_id_.contains(identity.key_id)) return make_unknown_key_error();
  if (unix_seconds < identity.expiry_unix_seconds) return {};
  return make_token_error("expired at " + format_unix_time(identity.expiry_unix_seconds),
                          ErrorReason::kOutsideTokenValidity);
}

bool is_clock_disagreement(const Error& error, std::string_view token, uint64_t unix_seconds) try {
  const std::vector<std::string> parts = absl::StrSplit(std::string(token), '.');
  return error.reason == ErrorReason::kOutsideTokenValidity && parts.size() == 3 &&
         unix_seconds < parse_claims(json::parse(decode_part(parts[1])), unix_seconds)
                            .value_or(Identity())
                            .expiry_unix_seconds;
} catch (const json::exception&) {
  return false;
}

}  // namespace pagestore
