#include "object_store/s3_messages.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include <sstream>

#include "base/error_reason.h"
#include "base/quote.h"

namespace pagestore {
namespace {

// Encodes each component and keeps the slashes.
std::string encode_path(std::string_view path) {
  const size_t slash_index = path.find('/');
  if (slash_index == std::string_view::npos) return percent_encode(path);
  return percent_encode(path.substr(0, slash_index)) + "/" +
         encode_path(path.substr(slash_index + 1));
}

// Some of these come with status 400. MinIO has SlowDownRead and SlowDownWrite.
bool is_throttling_code(std::string_view s3_code) {
  return s3_code.starts_with("SlowDown") || s3_code.find("Throttl") != std::string_view::npos ||
         s3_code == "RequestLimitExceeded" || s3_code == "BandwidthLimitExceeded";
}

}  // namespace

std::string S3Address::make_object_url(const std::string& name) const {
  return bucket_url + "/" + encode_path(key_prefix + name);
}

std::string S3Address::make_bucket_url(std::string_view query) const {
  return fmt::format("{}{}?{}", bucket_url, is_virtual_hosted ? "/" : "", query);
}

std::string S3Address::make_copy_source(const std::string& name) const {
  return "/" + bucket_name + "/" + encode_path(key_prefix + name);
}

Result<S3Address> parse_s3_url(const std::string& location, bool is_virtual_hosted) {
  RETURN_IF_ERROR(check_url_has_no_secret(location));
  const std::string url = location.ends_with('/') ? location : location + "/";
  const size_t host_index = url.find("://") + 3;
  const size_t bucket_index = url.find('/', host_index) + 1;
  const size_t bucket_end_index = url.find('/', bucket_index);
  if ((!url.starts_with("http://") && !url.starts_with("https://")) ||
      bucket_index <= host_index + 1 || bucket_end_index == std::string::npos ||
      !validate_object_name(url.substr(bucket_index, bucket_end_index - bucket_index))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an object store URL must be s3://BUCKET[/PREFIX] or "
                      "http(s)://HOST[:PORT]/BUCKET[/PREFIX]: url={}",
                      location);
  }
  // A server or libcurl drops these components, after which no listed key has the prefix.
  for (const std::string_view component : {"//", "/./", "/../"}) {
    if (url.find(component, bucket_end_index) == std::string::npos) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the PREFIX after the BUCKET must not contain {}: url={}",
                      quote_text(component), location);
  }
  RETURN_IF_ERROR(check_http_url(url.substr(0, bucket_index)));
  S3Address address{url.substr(0, bucket_end_index),
                    url.substr(bucket_index, bucket_end_index - bucket_index),
                    url.substr(bucket_end_index + 1), is_virtual_hosted};
  if (is_virtual_hosted) {
    address.bucket_url = url.substr(0, host_index) + address.bucket_name + "." +
                         url.substr(host_index, bucket_index - 1 - host_index);
    RETURN_IF_ERROR(check_http_url(address.bucket_url));
  }
  return address;
}

std::string get_header(const HttpResponse& response, const char* name) {
  const auto header = response.headers.find(name);
  return header == response.headers.end() ? "" : header->second;
}

Failure make_response_error(const HttpRequest& request, const HttpResponse& response) {
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  const std::string_view s3_code = document.child("Error").child_value("Code");
  const int status = response.status_code;
  ErrorCode code = ErrorCode::kInvalidArgument;
  if (status == kNotFound && (s3_code == "NoSuchKey" || request.method == "HEAD" ||
                              (s3_code == "NoSuchUpload" && request.method == "DELETE"))) {
    code = ErrorCode::kNotFound;
  } else if (status == kTooManyRequests || is_throttling_code(s3_code)) {
    code = ErrorCode::kOverloaded;
  } else if (status < kMultipleChoices ||
             (status >= kInternalServerError && status != kNotImplemented) ||
             status == kRequestTimeout || status == kConflict || s3_code == "RequestTimeout" ||
             s3_code == "IncompleteBody" || s3_code == "TemporaryRedirect" ||
             s3_code == "BadDigest" || s3_code == "XAmzContentChecksumMismatch" ||
             s3_code == "RequestTimeTooSkewed") {
    code = ErrorCode::kUnavailable;
  }
  ErrorReason reason = ErrorReason::kS3Refusal;
  if (status == kInsufficientStorage || s3_code.ends_with("QuotaExceeded")) {
    code = ErrorCode::kUnavailable;
    reason = ErrorReason::kNoSpace;
  } else if (code == ErrorCode::kNotFound || code == ErrorCode::kOverloaded ||
             (status >= kInternalServerError && status != kNotImplemented) ||
             s3_code == "NoSuchBucket") {
    reason = ErrorReason::kNone;
  }
  return make_error(code, reason, "{} {}: status_code={} {}: {}", request.method, request.url,
                    status, s3_code, document.child("Error").child_value("Message"));
}

Result<ListingPage> parse_listing(const Buffer& body, const std::string& key_prefix) {
  pugi::xml_document document;
  const bool is_parsed = document.load_buffer(body.data(), body.size());
  const pugi::xml_node listing = document.child("ListBucketResult");
  const bool is_truncated = listing.child("IsTruncated").text().as_bool();
  std::string token = is_truncated ? listing.child_value("NextContinuationToken") : "";
  if (!is_parsed || !listing || (is_truncated && token.empty())) {
    return make_error(ErrorCode::kUnavailable, "malformed S3 listing: byte_count={}", body.size());
  }
  ListingPage page{.continuation_token = std::move(token)};
  for (const pugi::xml_node entry : listing.children("Contents")) {
    const std::string key = entry.child_value("Key");
    if (!key.starts_with(key_prefix)) continue;
    const std::string name = key.substr(key_prefix.size());
    page.objects.push_back({name, entry.child("Size").text().as_ullong()});
    if (absl::Time time;
        name.find(std::string(kListingReceiptInfix) + kReceiptSeparator) != std::string::npos &&
        absl::ParseTime(absl::RFC3339_full, entry.child_value("LastModified"), &time, nullptr)) {
      page.receipt_times[name] = time;
    }
  }
  return page;
}

Buffer serialize_xml(const pugi::xml_document& document) {
  std::ostringstream stream;
  document.save(stream, "", pugi::format_raw);
  return Buffer::copy_from(to_bytes(stream.view()));
}

HttpRequest make_removal_request(const S3Address& address, std::span<const std::string> names) {
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("Delete");
  root.append_attribute("xmlns") = "http://s3.amazonaws.com/doc/2006-03-01/";
  root.append_child("Quiet").text() = true;
  for (const std::string& name : names) {
    root.append_child("Object").append_child("Key").text() = (address.key_prefix + name).c_str();
  }
  const Buffer body = serialize_xml(document);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned digest_bytes = 0;
  // Without MD5, as in FIPS mode, the server refuses the empty digest.
  EVP_Digest(body.data(), body.size(), digest.data(), &digest_bytes, EVP_md5(), nullptr);
  return {.method = "POST",
          .url = address.make_bucket_url("delete="),
          .headers = {"Content-MD5: " + absl::Base64Escape(
                                            {reinterpret_cast<char*>(digest.data()), digest_bytes}),
                      "Content-Type: application/xml"},
          .body = body};
}

bool has_removed_all_objects(const HttpResponse& response) {
  pugi::xml_document document;
  const bool is_parsed = document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node result = document.child("DeleteResult");
  return is_parsed && result && !result.child("Error");
}

}  // namespace pagestore
