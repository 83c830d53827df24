// The addresses, bodies and errors of the S3 API.
#pragma once

#include <absl/time/time.h>

#include <algorithm>
#include <pugixml.hpp>

#include "net/http_client.h"
#include "object_store/object_store.h"

namespace pagestore {

// A receipt is named NAME~RANDOM. No object name has this character.
constexpr char kReceiptSeparator = '~';
// The receipt of a listing is named START--~RANDOM, so that it is the first key after START.
constexpr const char* kListingReceiptInfix = "--";
constexpr const char* kCopySourceHeader = "x-amz-copy-source: ";
constexpr const char* kCreateUploadQuery = "?uploads=";
// Only responses from a bucket that has or had versioning contain it.
constexpr const char* kVersionHeader = "x-amz-version-id";

enum HttpStatus : int {
  kPartialContent = 206,
  kMultipleChoices = 300,
  kNotFound = 404,
  kRequestTimeout = 408,
  kConflict = 409,
  kRangeNotSatisfiable = 416,
  kTooManyRequests = 429,
  kInternalServerError = 500,
  kNotImplemented = 501,
  kInsufficientStorage = 507,
};

struct S3Address {
  [[nodiscard]] std::string make_object_url(const std::string& name) const;
  [[nodiscard]] std::string make_bucket_url(std::string_view query) const;
  // Returns the value of kCopySourceHeader.
  [[nodiscard]] std::string make_copy_source(const std::string& name) const;

  std::string bucket_url;  // Without a trailing slash.
  std::string bucket_name;
  std::string key_prefix;  // Empty, or ends in '/'.
  bool is_virtual_hosted = false;
};

// location is as S3Options::url.
Result<S3Address> parse_s3_url(const std::string& location, bool is_virtual_hosted);

// Returns an empty string for a missing header.
[[nodiscard]] std::string get_header(const HttpResponse& response, const char* name);
[[nodiscard]] Failure make_response_error(const HttpRequest& request, const HttpResponse& response);

[[nodiscard]] inline bool has_invalid_name(const ObjectInfo& object) {
  return !validate_object_name(object.name);
}

// One ListObjectsV2 response.
struct ListingPage {
  // The server has cut it before its first object, as it does after many delete markers.
  [[nodiscard]] bool needs_token() const {
    return !continuation_token.empty() && std::ranges::all_of(objects, has_invalid_name);
  }

  std::vector<ObjectInfo> objects;                  // In the server's order, with the receipts.
  std::map<std::string, absl::Time> receipt_times;  // Of listings, on the server's clock.
  std::string continuation_token;                   // Empty in the last page.
};

Result<ListingPage> parse_listing(const Buffer& body, const std::string& key_prefix);

[[nodiscard]] Buffer serialize_xml(const pugi::xml_document& document);

// Returns a DeleteObjects request, which takes up to 1,000 names.
[[nodiscard]] HttpRequest make_removal_request(const S3Address& address,
                                               std::span<const std::string> names);
// Returns true if the response to that request reports no failure.
[[nodiscard]] bool has_removed_all_objects(const HttpResponse& response);

}  // namespace pagestore
