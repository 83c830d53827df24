#include "wal_server/scram.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>

#include "base/bytes.h"

namespace pagestore::wal_server {
namespace {

constexpr int kIterationCount = 4096;

using Digest = std::array<uint8_t, SHA256_DIGEST_LENGTH>;

std::string compute_hmac(std::string_view key, std::string_view text) {
  Digest digest{};
  CHECK(HMAC(EVP_sha256(), key.data(), key.size(), to_bytes(text).data(), text.size(),
             digest.data(), nullptr) != nullptr);
  return std::string(to_text(digest));
}

std::string compute_sha256(std::string_view text) {
  Digest digest{};
  CHECK(SHA256(to_bytes(text).data(), text.size(), digest.data()) != nullptr);
  return std::string(to_text(digest));
}

}  // namespace

std::string generate_nonce() {
  std::array<uint8_t, 18> bytes{};
  CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1);
  return absl::WebSafeBase64Escape(std::string(to_text(bytes)));
}

Result<ScramVerifier> ScramVerifier::derive_keys(std::string_view password, std::string salt) {
  if (password.empty() || !std::ranges::all_of(password, absl::ascii_isprint)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the password must be one nonempty line of printable ASCII characters");
  }
  Digest key{};
  CHECK(PKCS5_PBKDF2_HMAC(password.data(), password.size(), to_bytes(salt).data(), salt.size(),
                          kIterationCount, EVP_sha256(), key.size(), key.data()) == 1);
  return ScramVerifier{std::move(salt), compute_sha256(compute_hmac(to_text(key), "Client Key")),
                       compute_hmac(to_text(key), "Server Key")};
}

Result<std::string> ScramExchange::answer_first_message(std::string_view message,
                                                        std::string_view server_nonce) {
  constexpr size_t kHeaderSize = 3;
  const size_t nonce_offset = message.find(",r=");
  if ((!message.starts_with("n,,n=") && !message.starts_with("y,,n=")) ||
      nonce_offset == std::string_view::npos) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the first SCRAM message is malformed, or requests channel binding");
  }
  const std::string_view rest = message.substr(nonce_offset + 1);
  const std::string nonce = fmt::format("{}{}", rest.substr(0, rest.find(',')), server_nonce);
  std::string answer =
      fmt::format("{},s={},i={}", nonce, absl::Base64Escape(verifier_.salt), kIterationCount);
  first_messages_ = fmt::format("{},{},", message.substr(kHeaderSize), answer);
  final_message_prefix_ = fmt::format(
      "c={},{}", absl::Base64Escape(std::string(message.substr(0, kHeaderSize))), nonce);
  return answer;
}

Result<std::string> ScramExchange::answer_final_message(std::string_view message) const {
  CHECK(!first_messages_.empty());
  const std::string prefix = final_message_prefix_ + ",p=";
  const std::string signed_text = first_messages_ + final_message_prefix_;
  std::string key = compute_hmac(verifier_.stored_key, signed_text);
  if (std::string proof; message.starts_with(prefix) &&
                         absl::Base64Unescape(std::string(message.substr(prefix.size())), &proof) &&
                         proof.size() == key.size()) {
    std::ranges::transform(key, proof, key.begin(), std::bit_xor<char>());
    if (CRYPTO_memcmp(compute_sha256(key).data(), verifier_.stored_key.data(), key.size()) == 0)
      return "v=" + absl::Base64Escape(compute_hmac(verifier_.server_key, signed_text));
  }
  return make_error(ErrorCode::kUnauthenticated, "password authentication failed");
}

}  // namespace pagestore::wal_server
