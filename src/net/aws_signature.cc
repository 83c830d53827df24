#include "net/aws_signature.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

namespace pagestore {
namespace {

using TextPair = std::pair<std::string, std::string>;

std::string compute_hmac(const std::string& key, const std::string& text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), to_bytes(text).data(),
             text.size(), reinterpret_cast<uint8_t*>(digest.data()), nullptr) != nullptr);
  return digest;
}

std::string compute_sha256(const std::string& text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(to_bytes(text).data(), text.size(), reinterpret_cast<uint8_t*>(digest.data()));
  return digest;
}

TextPair split_at_first(const std::string& text, char separator) {
  return absl::StrSplit(text, absl::MaxSplits(separator, 1));
}

}  // namespace

std::vector<std::string> make_signature_headers(const HttpRequest& request,
                                                const AwsSigning& signing, std::time_t time) {
  const auto [resource, query] = split_at_first(request.url, '?');
  const auto [host, path] = split_at_first(resource.substr(resource.find("://") + 3), '/');
  const std::string timestamp = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(time));
  std::map<std::string, std::string> headers{{"host", host}, {"x-amz-date", timestamp}};
  for (const std::string& header : request.headers) {
    auto [name, value] = split_at_first(header, ':');
    absl::RemoveExtraAsciiWhitespace(&value);
    headers[absl::AsciiStrToLower(name)] = std::move(value);
  }
  std::string header_lines;
  std::string header_names;
  for (const auto& [name, value] : headers) {
    header_lines += fmt::format("{}:{}\n", name, value);
    header_names += (header_names.empty() ? "" : ";") + name;
  }
  const std::string canonical_request =
      fmt::format("{}\n/{}\n{}\n{}\n{}\nUNSIGNED-PAYLOAD", request.method, path, query,
                  header_lines, header_names);

  std::string key = "AWS4" + signing.secret_access_key;
  std::string scope;
  for (const std::string& part : {timestamp.substr(0, timestamp.find('T')), signing.region,
                                  signing.service, std::string("aws4_request")}) {
    key = compute_hmac(key, part);
    scope += (scope.empty() ? "" : "/") + part;
  }
  const std::string signature =
      compute_hmac(key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, scope,
                                    absl::BytesToHexString(compute_sha256(canonical_request))));
  return {"Host: " + host, "x-amz-date: " + timestamp,
          fmt::format(
              "Authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
              signing.access_key_id, scope, header_names, absl::BytesToHexString(signature))};
}

}  // namespace pagestore
