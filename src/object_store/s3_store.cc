#include "object_store/s3_store.h"

#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <endian.h>

#include <algorithm>
#include <pugixml.hpp>

#include "base/error_reason.h"
#include "base/log.h"
#include "base/metrics.h"
#include "base/quote.h"
#include "object_store/request_pacer.h"
#include "object_store/s3_credential_cache.h"
#include "object_store/verified_connection_pool.h"
#include "runtime/concurrency.h"
#include "runtime/retry.h"
#include "runtime/synchronization.h"

namespace pagestore {

namespace {

Counter& throttled_count =
    get_counter("object_store_throttled_requests_total",
                "Requests that the S3 server refused because of their rate.");

// Ranged reads have their own limit, so that a backlog of them cannot stop publication.
constexpr size_t kMaxConcurrentRangeCount = 64;
constexpr size_t kMaxConcurrentRequestCount = 32;
// HttpClient also ends a transfer that stalls, so the long timeout rarely matters.
constexpr Duration kSmallRequestTimeout = 5s;
constexpr Duration kLargeRequestTimeout = 10min;
constexpr size_t kMaxSmallRequestBytes = kMiB;
constexpr int kBrokenTransfersBeforeProbe = 2;
constexpr int kUnreadableByteConfirmationCount = 3;
// The loop is held for the checksum of at most this much.
constexpr size_t kChecksumStepBytes = kMiB;

// A receipt is named NAME~RANDOM. No object name has this character.
constexpr char kReceiptSeparator = '~';
// The receipt of a listing is named START--~RANDOM, so that it is the first key after START.
constexpr const char* kListingReceiptInfix = "--";
// An older receipt is from an interrupted listing. If that is still running, it repeats its page.
constexpr absl::Duration kMaxListingReceiptAge = absl::Seconds(30);
constexpr const char* kCopySourceHeader = "x-amz-copy-source: ";
// Only responses from a bucket that has or had versioning contain it.
constexpr const char* kVersionHeader = "x-amz-version-id";
// Repetitions of a request can store several versions of one object.
constexpr int kMaxPurgedVersionCount = 4;
constexpr Duration kRefusedPurgeInterval = 1h;
// Of a read or a listing whose negative result may have come from a foreign server.
constexpr int kConfirmationAttemptCount = 4;

enum HttpStatus : int {
  kPartialContent = 206,
  kMultipleChoices = 300,
  kNotFound = 404,
  kRequestTimeout = 408,
  kConflict = 409,
  kRangeNotSatisfiable = 416,
  kTooManyRequests = 429,
  kInternalServerError = 500,
  kInsufficientStorage = 507,
};

std::string make_receipt_name(std::string_view name, uint64_t random_id) {
  return fmt::format("{}{}{:016x}", name, kReceiptSeparator, random_id);
}

bool has_object(const std::vector<ObjectInfo>& objects, const std::string& name) {
  return std::ranges::count(objects, name, &ObjectInfo::name) != 0;
}

bool has_invalid_name(const ObjectInfo& object) { return !validate_object_name(object.name); }

struct ByteRange {
  uint64_t first_offset = 0;
  uint64_t last_offset = 0;
};

Duration get_timeout(size_t byte_count) {
  return byte_count <= kMaxSmallRequestBytes ? kSmallRequestTimeout : kLargeRequestTimeout;
}

std::string get_header(const HttpResponse& response, const char* name) {
  const auto header = response.headers.find(name);
  return header == response.headers.end() ? "" : header->second;
}

bool is_permanent_refusal(const Result<HttpResponse>& response) {
  return !response && response.error().code == ErrorCode::kInvalidArgument &&
         is_s3_refusal(response.error());
}

bool is_broken_transfer(const Result<HttpResponse>& response) {
  return !response && response.error().code == ErrorCode::kUnavailable;
}

// Without a Range header, MinIO gives this code if the object's first block fails its checksum.
bool may_report_unreadable_object(const Result<HttpResponse>& response) {
  return response && response->status_code >= kInternalServerError &&
         to_text(response->body).find("<Code>SlowDownRead</Code>") != std::string_view::npos;
}

// CopyObject sends status 200 before it copies, and reports a later error in the body.
bool is_error_response(const HttpRequest& request, const HttpResponse& response) {
  if (response.status_code >= kMultipleChoices) return response.status_code != kRangeNotSatisfiable;
  return !request.headers.empty() && request.headers.front().starts_with(kCopySourceHeader) &&
         to_text(response.body).find("<CopyObjectResult") == std::string_view::npos;
}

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

Failure make_response_error(const HttpRequest& request, const HttpResponse& response) {
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  const std::string_view s3_code = document.child("Error").child_value("Code");
  const int status = response.status_code;
  ErrorCode code = ErrorCode::kInvalidArgument;
  if (status == kNotFound && (s3_code == "NoSuchKey" || request.method == "HEAD")) {
    code = ErrorCode::kNotFound;
  } else if (status == kTooManyRequests || is_throttling_code(s3_code)) {
    code = ErrorCode::kOverloaded;
  } else if (status < kMultipleChoices || status >= kInternalServerError ||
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
  } else if (code == ErrorCode::kNotFound || s3_code == "NoSuchBucket") {
    reason = ErrorReason::kNone;
  }
  return make_error(code, reason, "{} {}: status_code={} {}: {}", request.method, request.url,
                    status, s3_code, document.child("Error").child_value("Message"));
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

Task<Result<uint32_t>> compute_file_crc(Disk& disk, std::string path) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, co_await disk.open(path, {}));
  CO_ASSIGN_OR_RETURN(const uint64_t byte_count, co_await file->get_size());
  uint32_t crc = 0;
  for (uint64_t offset = 0; offset < byte_count; offset += kChecksumStepBytes) {
    CO_ASSIGN_OR_RETURN(const Buffer chunk, co_await file->read(offset, kChecksumStepBytes));
    crc = compute_crc32c(chunk, crc);
  }
  co_return crc;
}

class S3Store final : public ObjectStore {
 public:
  S3Store(Runtime& runtime, std::unique_ptr<HttpClient> client, S3Options options,
          std::string bucket_url, std::string key_prefix)
      : runtime_(runtime),
        client_(std::move(client)),
        options_(std::move(options)),
        bucket_url_(std::move(bucket_url)),
        key_prefix_(std::move(key_prefix)),
        range_permits_(runtime, kMaxConcurrentRangeCount),
        request_permits_(runtime, kMaxConcurrentRequestCount) {}

  Task<Status> put(std::string name, Buffer content) override {
    if (content.empty()) return put_unconfirmed(std::move(name), {});
    return put_and_confirm(std::move(name), {.content = std::move(content)});
  }

  Task<Status> put_file(std::string name, std::string path) override {
    return put_and_confirm(std::move(name), {.path = std::move(path)});
  }

  Task<Status> put_unconfirmed(std::string name, UploadSource source) override {
    if (!source.path.empty()) {
      CO_ASSIGN_OR_RETURN(const uint32_t crc,
                          co_await compute_file_crc(runtime_.get_disk(), source.path));
      co_return co_await upload(
          std::move(name), {.body_path = std::move(source.path), .timeout = kLargeRequestTimeout},
          crc);
    }
    const Buffer& content = source.content;
    if (content.empty() && !identity_url_.empty()) {
      CO_RETURN_IF_ERROR(validate_object_name(name));
      CO_RETURN_IF_ERROR(co_await copy_identity(std::move(name)));
      co_return {};
    }
    uint32_t crc = 0;
    if (content.size() <= kChecksumStepBytes) {
      crc = compute_crc32c(content);
    } else {
      crc = co_await run_offloaded(runtime_, [content] { return compute_crc32c(content); });
    }
    co_return co_await upload(std::move(name),
                              {.body = content, .timeout = get_timeout(content.size())}, crc);
  }

  Task<std::vector<Status>> confirm_uploads(std::vector<std::string> names) override {
    if (identity_url_.empty()) co_return std::vector<Status>(names.size());
    std::map<std::string, Status> outcomes;
    std::map<std::string, std::vector<std::string>> directories;
    for (const std::string& name : names) outcomes.try_emplace(name);
    for (const auto& [name, status] : outcomes) {
      directories[name.substr(0, name.rfind('/') + 1)].push_back(name);
    }
    std::vector<Task<Status>> confirmations;
    confirmations.reserve(directories.size());
    for (const auto& [directory, neighbors] : directories) {
      confirmations.push_back(confirm_neighbors(neighbors, outcomes));
    }
    co_await wait_for_all(runtime_, std::move(confirmations));
    std::vector<Status> statuses;
    statuses.reserve(names.size());
    for (const std::string& name : names) statuses.push_back(outcomes.at(name));
    co_return statuses;
  }

  Task<Result<Buffer>> get(std::string name) override {
    CO_ASSIGN_OR_RETURN(
        const HttpResponse response,
        co_await read_object(name, {.timeout = kLargeRequestTimeout}, ByteRange{0, kGiB}));
    co_return response.body;
  }

  Task<Result<Buffer>> get_range(std::string name, uint64_t offset, size_t byte_count) override {
    constexpr uint64_t kMaxOffset = uint64_t{1} << 60;
    offset = std::min(offset, kMaxOffset);
    const uint64_t last_offset = offset + std::clamp<uint64_t>(byte_count, 1, kMaxOffset) - 1;
    const HttpRequest request{.headers = {fmt::format("Range: bytes={}-{}", offset, last_offset)},
                              .timeout = get_timeout(byte_count)};
    CO_ASSIGN_OR_RETURN(const HttpResponse response,
                        co_await read_object(name, request, ByteRange{offset, last_offset}));
    if (response.status_code == kRangeNotSatisfiable) co_return Buffer();
    // HTTP allows a server to ignore the range.
    const Buffer& body = response.body;
    const size_t start =
        response.status_code == kPartialContent ? 0 : std::min(offset, body.size());
    co_return body.get_slice(start, std::min(byte_count, body.size() - start));
  }

  Task<Result<std::vector<ObjectInfo>>> list(std::string prefix) override {
    CO_RETURN_IF_ERROR(validate_object_prefix(prefix));
    CO_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, co_await list_confirmed_keys(prefix));
    // An interrupted upload can leave its receipt, which goes after the object.
    for (const ObjectInfo& object : objects) {
      const std::string name = object.name.substr(0, object.name.find(kReceiptSeparator));
      if (object.name.size() == make_receipt_name(name, 0).size() &&
          !name.ends_with(kListingReceiptInfix) &&
          !std::ranges::binary_search(objects, name, {}, &ObjectInfo::name)) {
        std::ignore = co_await remove_key(object.name);
      }
    }
    std::erase_if(objects, has_invalid_name);
    co_return objects;
  }

  Task<Result<std::vector<ObjectInfo>>> list_unconfirmed(std::string prefix) override {
    CO_RETURN_IF_ERROR(validate_object_prefix(prefix));
    CO_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, co_await list_keys(prefix));
    std::erase_if(objects, has_invalid_name);
    co_return objects;
  }

  // A ranged read would wait behind the reads of pages.
  Task<Status> check_object_exists(std::string name) override {
    CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, co_await list_keys(name));
    if (has_object(objects, name)) co_return {};
    co_return make_error(ErrorCode::kUnavailable, "object={} is not listed", name);
  }

  Task<Status> remove(std::string name) override {
    CO_RETURN_IF_ERROR(validate_object_name(name));
    co_return co_await remove_key(std::move(name));
  }

  Task<Status> remove_objects(std::vector<std::string> names) override {
    co_return co_await run_concurrently(runtime_, names.size(), kMaxConcurrentRequestCount / 2,
                                        [&](size_t index) { return remove(names[index]); });
  }

  void require_identity(const std::string& identity_name) override {
    identity_url_ = make_object_url(identity_name);
  }

 private:
  [[nodiscard]] std::string make_object_url(const std::string& name) const {
    return bucket_url_ + "/" + encode_path(key_prefix_ + name);
  }

  [[nodiscard]] HttpRequest add_credentials(HttpRequest request) const {
    const S3Credentials& credentials = credential_cache_.get_credentials();
    request.tls.ca_file = options_.ca_file;
    request.signing = {credentials.access_key_id, credentials.secret_access_key, options_.region,
                       "s3"};
    request.headers.emplace_back("x-amz-content-sha256: UNSIGNED-PAYLOAD");
    if (!credentials.session_token.empty()) {
      request.headers.push_back("x-amz-security-token: " + credentials.session_token);
    }
    return request;
  }

  Task<Result<HttpResponse>> fetch_identity(std::shared_ptr<HttpConnection> connection) {
    const HttpRequest request = add_credentials({.url = identity_url_,
                                                 .timeout = kSmallRequestTimeout,
                                                 .connection = std::move(connection)});
    CO_ASSIGN_OR_RETURN(HttpResponse response, co_await client_->send(request));
    if (response.status_code >= kMultipleChoices) co_return make_response_error(request, response);
    co_return response;
  }

  Task<Result<HttpResponse>> send_attempt(HttpRequest request) {
    request = add_credentials(std::move(request));
    if (identity_url_.empty()) co_return co_await client_->send(std::move(request));
    Result<HttpResponse> response = co_await connections_.send_request(request);
    if (!response && response.error().code == ErrorCode::kNotFound &&
        request.url != identity_url_) {
      response.error().code = ErrorCode::kUnavailable;
    }
    co_return response;
  }

  // token and start_name, which is exclusive, can be empty.
  Task<Result<ListingPage>> list_page(std::string prefix, std::string token,
                                      std::string start_name) {
    // libcurl signs the query as it is written, so the parameters are in sorted order.
    const std::string url = fmt::format(
        "{}?{}list-type=2&prefix={}{}", bucket_url_,
        token.empty() ? "" : "continuation-token=" + percent_encode(token) + "&",
        percent_encode(key_prefix_ + prefix),
        start_name.empty() ? "" : "&start-after=" + percent_encode(key_prefix_ + start_name));
    Result<HttpResponse> response =
        co_await send_with_retries({.url = url, .timeout = kLargeRequestTimeout});
    // The failure of a listing says nothing about an object.
    if (!response && response.error().code == ErrorCode::kNotFound) {
      response.error().code = ErrorCode::kUnavailable;
    }
    CO_RETURN_IF_ERROR(response);
    co_return parse_listing(response->body, key_prefix_);
  }

  // Follows the continuation tokens, and returns all pages as one, sorted by name.
  Task<Result<ListingPage>> list_all_pages(std::string prefix, std::string start_name) {
    ListingPage listing;
    do {
      const std::string& token = listing.continuation_token;
      CO_ASSIGN_OR_RETURN(ListingPage page, co_await list_page(prefix, token, start_name));
      std::ranges::move(page.objects, std::back_inserter(listing.objects));
      listing.receipt_times.merge(page.receipt_times);
      listing.continuation_token = std::move(page.continuation_token);
    } while (!listing.continuation_token.empty());
    std::ranges::sort(listing.objects, {}, &ObjectInfo::name);
    co_return listing;
  }

  // Unlike list, accepts any prefix, and includes receipts.
  Task<Result<std::vector<ObjectInfo>>> list_keys(std::string prefix) {
    CO_ASSIGN_OR_RETURN(ListingPage listing, co_await list_all_pages(std::move(prefix), ""));
    co_return std::move(listing.objects);
  }

  Task<Status> send_delete(std::string url) {
    Result<HttpResponse> response = co_await send_with_retries(
        {.method = "DELETE", .url = std::move(url), .timeout = kSmallRequestTimeout});
    if (response || response.error().code == ErrorCode::kNotFound) co_return Status();
    co_return Failure(std::move(response.error()));
  }

  Task<Status> remove_version(const std::string& name, const std::string& version_id) {
    return send_delete(make_object_url(name) + "?versionId=" + percent_encode(version_id));
  }

  // Removes the newest versions of an object for as long as they are empty. Returns true if the
  // object no longer exists.
  Task<Result<bool>> purge_empty_versions(std::string name) {
    for (int count = 0; count < kMaxPurgedVersionCount; ++count) {
      const Result<HttpResponse> response = co_await send_with_retries(
          {.method = "HEAD", .url = make_object_url(name), .timeout = kSmallRequestTimeout});
      if (!response && response.error().code == ErrorCode::kNotFound) co_return true;
      CO_RETURN_IF_ERROR(response);
      const std::string version_id = get_header(*response, kVersionHeader);
      if (version_id.empty() || get_header(*response, "content-length") != "0") break;
      CO_RETURN_IF_ERROR(co_await remove_version(name, version_id));
    }
    co_return false;
  }

  // In a versioned bucket, a DELETE keeps the object and adds a delete marker, both of which every
  // later listing of the prefix must skip. So empty objects, which come and go with each upload,
  // are removed by version. An object with data keeps its version. receipt_version_id saves the
  // lookup; the next listing removes a further version of that receipt.
  Task<Status> remove_key(std::string name, std::string receipt_version_id = "") {
    Result<bool> is_purged = false;
    if (is_versioned_ && runtime_.get_time() >= min_purge_time_) {
      if (receipt_version_id.empty()) {
        is_purged = co_await purge_empty_versions(name);
      } else {
        is_purged =
            (co_await remove_version(name, receipt_version_id)).transform([] { return true; });
      }
      if (is_purged.value_or(false)) co_return {};
    }
    CO_RETURN_IF_ERROR(co_await send_delete(make_object_url(name)));
    // A policy or an object lock can forbid the removal of versions.
    if (!is_purged && is_s3_refusal(is_purged.error()) && runtime_.get_time() >= min_purge_time_) {
      min_purge_time_ = runtime_.get_time() + kRefusedPurgeInterval;
      log_warning("s3_version_removal_refused", {{"error", is_purged.error().message}});
    }
    co_return {};
  }

  // An HTTP load balancer can send each request of a connection to another server. Only a server
  // with the identity object can copy it to a receipt, so a response that lists the receipt is from
  // the cluster's store.
  [[nodiscard]] HttpRequest make_receipt_request(const std::string& receipt_name) const {
    return {.method = "PUT",
            .url = make_object_url(receipt_name),
            .headers = {kCopySourceHeader + identity_url_.substr(bucket_url_.rfind('/')),
                        "Content-Type: application/octet-stream"},
            .timeout = kSmallRequestTimeout};
  }

  // Creates an empty object, which needs no receipt. Returns its version ID, if it has one.
  Task<Result<std::string>> copy_identity(std::string name) {
    const Result<HttpResponse> copy = co_await send_with_retries(make_receipt_request(name));
    if (!copy)
      co_return Failure(Error{ErrorCode::kUnavailable, copy.error().message, copy.error().reason});
    co_return get_header(*copy, kVersionHeader);
  }

  Task<Status> put_and_confirm(std::string name, UploadSource source) {
    CO_RETURN_IF_ERROR(co_await put_unconfirmed(name, std::move(source)));
    co_return (co_await confirm_uploads({std::move(name)})).front();
  }

  Task<> remove_receipt(std::string name, std::string version_id) {
    std::ignore = co_await remove_key(std::move(name), std::move(version_id));
  }

  // Returns a listing that starts at or just before the first of the sorted names, with a new
  // receipt that follows that name. It is truncated only if there are several names.
  Task<Result<ListingPage>> list_from_first_name(std::span<const std::string> names,
                                                 std::string receipt_name) {
    CO_ASSIGN_OR_RETURN(std::string version_id, co_await copy_identity(receipt_name));
    const std::string& first_name = names.front();
    const std::string prefix(first_name.begin(),
                             std::ranges::mismatch(first_name, names.back()).in1);
    Result<ListingPage> page = co_await (
        names.size() == 1 ? list_all_pages(first_name, "")
                          : list_page(prefix, "", first_name.substr(0, first_name.size() - 1)));
    receipt_removals_.spawn(remove_receipt(std::move(receipt_name), std::move(version_id)));
    co_return page;
  }

  // Sets the outcome of each of the sorted names. One receipt confirms all that its page shows.
  Task<Status> confirm_neighbors(std::span<const std::string> names,
                                 std::map<std::string, Status>& outcomes) {
    const std::string receipt_name = make_receipt_name(names.front(), runtime_.get_random());
    const Result<ListingPage> page = co_await list_from_first_name(names, receipt_name);
    if (!page) {
      for (const std::string& name : names) outcomes.at(name) = Failure(page.error());
      co_return {};
    }
    const bool has_receipt = has_object(page->objects, receipt_name);
    const bool is_truncated = !page->continuation_token.empty();
    for (; !names.empty(); names = names.subspan(1)) {
      if (has_receipt && has_object(page->objects, names.front())) continue;
      if (is_truncated && (!has_receipt || names.front() > page->objects.back().name)) break;
      outcomes.at(names.front()) =
          make_error(ErrorCode::kUnavailable, "object={} is not listed by a server that has {}",
                     names.front(), identity_url_);
    }
    // The rest can span any number of pages, which are not listed one after another.
    std::vector<Task<Status>> halves;
    for (const auto half : {names.first(names.size() / 2), names.subspan(names.size() / 2)}) {
      if (!half.empty()) halves.push_back(confirm_neighbors(half, outcomes));
    }
    co_await wait_for_all(runtime_, std::move(halves));
    co_return {};
  }

  // Stores a receipt whose name starts with receipt_prefix, and returns a result of list_once that
  // has that receipt or that needs_token. Fails if the store accepts no receipt.
  Task<Result<ListingPage>> list_with_receipt(
      std::string receipt_prefix, std::function<Task<Result<ListingPage>>()> list_once) {
    Retrier retrier(runtime_, {20ms, 1s, runtime_.get_time() + options_.retry_duration});
    do {
      const std::string receipt_name =
          make_receipt_name(receipt_prefix + kListingReceiptInfix, runtime_.get_random());
      const Result<HttpResponse> copy =
          co_await send_with_retries(make_receipt_request(receipt_name));
      if (!copy && copy.error().code == ErrorCode::kNotFound) continue;  // A foreign server.
      if (!copy) {
        co_return make_error(ErrorCode::kUnavailable, copy.error().reason,
                             "cannot confirm a listing: {}", copy.error().message);
      }
      Result<ListingPage> page = co_await list_once();
      std::ignore = co_await remove_key(receipt_name, get_header(*copy, kVersionHeader));
      CO_RETURN_IF_ERROR(page);
      if (page->needs_token()) co_return page;
      if (!has_object(page->objects, receipt_name)) continue;
      const absl::Time min_time = page->receipt_times[receipt_name] - kMaxListingReceiptAge;
      for (const auto& [name, time] : page->receipt_times) {
        if (time < min_time) std::ignore = co_await remove_key(name);
      }
      co_return page;
    } while (co_await retrier.wait_for_next_attempt());
    co_return make_error(ErrorCode::kUnavailable, "prefix={} is not listed by a server that has {}",
                         receipt_prefix, identity_url_);
  }

  // Like list_keys, but confirms each page. It avoids continuation tokens, with which a server can
  // answer from a cache that lacks the page's receipt. Where only a token can continue, one receipt
  // after the last name confirms the remaining pages.
  Task<Result<std::vector<ObjectInfo>>> list_confirmed_keys(std::string prefix) {
    if (identity_url_.empty()) co_return co_await list_keys(std::move(prefix));
    std::vector<ObjectInfo> objects;
    for (bool is_truncated = true; is_truncated;) {
      const std::string start_name = objects.empty() ? "" : objects.back().name;
      const auto list_next_page = [&] { return list_page(prefix, "", start_name); };
      const auto list_remaining_pages = [&] { return list_all_pages(prefix, start_name); };
      const std::string& receipt_prefix = start_name.empty() ? prefix : start_name;
      CO_ASSIGN_OR_RETURN(ListingPage page,
                          co_await list_with_receipt(receipt_prefix, list_next_page));
      if (page.needs_token()) {
        // start_name is the greater one only if it is a receipt.
        const std::string end_name = std::max(prefix + kReceiptSeparator, start_name);
        CO_ASSIGN_OR_RETURN(page, co_await list_with_receipt(end_name, list_remaining_pages));
      }
      is_truncated = !page.continuation_token.empty();
      std::ranges::move(page.objects, std::back_inserter(objects));
    }
    std::ranges::sort(objects, {}, &ObjectInfo::name);
    co_return objects;
  }

  // Returns kNotFound only if the cluster's store does not list the object either.
  Task<Result<HttpResponse>> read_object(std::string name, HttpRequest request, ByteRange range) {
    for (int attempt = 0; attempt < kConfirmationAttemptCount; ++attempt) {
      Result<HttpResponse> response = co_await send_object_request(name, request, range);
      if (response || response.error().code != ErrorCode::kNotFound || identity_url_.empty() ||
          make_object_url(name) == identity_url_) {
        co_return response;
      }
      CO_ASSIGN_OR_RETURN(const auto objects, co_await list_confirmed_keys(name));
      if (!has_object(objects, name)) co_return response;
    }
    co_return make_error(
        ErrorCode::kUnavailable,
        "object={} is listed, but its reads get NoSuchKey; check that all requests "
        "reach one S3 store",
        name);
  }

  // The server refuses a body that differs from crc, and the upload is then repeated.
  Task<Status> upload(std::string name, HttpRequest request, uint32_t crc) {
    const uint32_t big_endian_crc = htobe32(crc);
    request.headers.push_back(
        "x-amz-checksum-crc32c: " +
        absl::Base64Escape({reinterpret_cast<const char*>(&big_endian_crc), sizeof(crc)}));
    request.method = "PUT";
    request.headers.emplace_back("Content-Type: application/octet-stream");
    CO_RETURN_IF_ERROR(co_await send_object_request(name, std::move(request)));
    co_return {};
  }

  Task<Result<HttpResponse>> send_object_request(std::string name, HttpRequest request,
                                                 std::optional<ByteRange> read_range = {}) {
    CO_RETURN_IF_ERROR(validate_object_name(name));
    request.url = make_object_url(name);
    co_return co_await send_with_retries(std::move(request), read_range);
  }

  // Returns true if the transfer of range breaks although the server returns the identity object.
  Task<bool> is_unreadable(std::string url, ByteRange range) {
    const HttpRequest request{
        .url = std::move(url),
        .headers = {fmt::format("Range: bytes={}-{}", range.first_offset, range.last_offset)},
        .timeout = kSmallRequestTimeout};
    if (!is_broken_transfer(co_await send_attempt(request))) co_return false;
    if (!identity_url_.empty()) co_return (co_await fetch_identity(nullptr)).has_value();
    // A recovery reads the cluster's backup before it knows the identity.
    HttpRequest listing{
        .url = bucket_url_ + "?list-type=2&max-keys=1&prefix=" + percent_encode(key_prefix_),
        .timeout = kSmallRequestTimeout};
    const Result<HttpResponse> response = co_await send_attempt(std::move(listing));
    co_return response.has_value() && response->status_code < kMultipleChoices;
  }

  // MinIO closes the connection at a block that fails its own checksum. Returns kCorruption if a
  // bisection of range ends at one such byte, which no limit of a proxy or link explains.
  Task<Status> check_readable(std::string url, ByteRange range) {
    if (!co_await is_unreadable(url, range)) co_return {};
    for (uint64_t middle_offset = range.first_offset; range.first_offset < range.last_offset;
         middle_offset = (range.first_offset + range.last_offset) / 2) {
      if (co_await is_unreadable(url, {range.first_offset, middle_offset})) {
        range.last_offset = middle_offset;
      } else {
        range.first_offset = middle_offset + 1;
        if (!co_await is_unreadable(url, range)) co_return {};
      }
    }
    for (int count = 0; count < kUnreadableByteConfirmationCount; ++count) {
      if (!co_await is_unreadable(url, range)) co_return {};
    }
    co_return make_error(ErrorCode::kCorruption, "the S3 server cannot read object={} at offset={}",
                         url.substr(bucket_url_.size() + 1), range.first_offset);
  }

  // Returns a response with a status of 2xx or 416.
  Task<Result<HttpResponse>> send_with_retries(HttpRequest request,
                                               std::optional<ByteRange> read_range = {}) {
    const bool is_ranged = !request.headers.empty() && request.headers[0].starts_with("Range:");
    const TimePoint deadline = runtime_.get_time() + options_.retry_duration;
    const Semaphore::Permit permit =
        co_await (is_ranged ? range_permits_ : request_permits_).acquire();
    // S3 limits reads and writes separately.
    RequestPacer& pacer =
        request.method == "GET" || request.method == "HEAD" ? read_pacer_ : write_pacer_;
    Retrier retrier(runtime_, {20ms, 1s, deadline});
    Result<HttpResponse> response = make_error(
        ErrorCode::kTimeout, "{} {}: too many concurrent requests", request.method, request.url);
    int broken_transfer_count = 0;
    bool has_probed = false;
    bool has_replaced_credentials = false;
    while (co_await pacer.wait_for_slot(deadline)) {
      // A failure of the source must not count as a broken transfer.
      if (const Status status = co_await credential_cache_.ensure_valid_credentials(); !status) {
        response = Failure(status.error());
        if (co_await retrier.wait_for_retry(status.error().code)) continue;
        break;
      }
      const S3Credentials credentials = credential_cache_.get_credentials();
      const TimePoint send_time = runtime_.get_time();
      response = co_await send_attempt(request);
      if (read_range && !identity_url_.empty() && is_broken_transfer(response) &&
          ++broken_transfer_count == kBrokenTransfersBeforeProbe) {
        CO_RETURN_IF_ERROR(co_await check_readable(request.url, *read_range));
      }
      if (read_range && may_report_unreadable_object(response) &&
          !std::exchange(has_probed, true)) {
        CO_RETURN_IF_ERROR(co_await check_readable(request.url, *read_range));
      }
      if (response && is_error_response(request, *response)) {
        response = make_response_error(request, *response);
      }
      // Servers differ in their codes for expired and revoked credentials.
      if (is_permanent_refusal(response) && !std::exchange(has_replaced_credentials, true) &&
          co_await credential_cache_.replace_refused_credentials(credentials)) {
        continue;
      }
      if (response) {
        pacer.record_success();
        is_versioned_ |= response->headers.contains(kVersionHeader);
      } else if (response.error().code == ErrorCode::kOverloaded) {
        throttled_count.Increment();
        pacer.record_throttling(send_time);
        response.error().code = ErrorCode::kUnavailable;
      }
      if (response || is_store_full(response.error()) ||
          !co_await retrier.wait_for_retry(response.error().code))
        break;
    }
    // For a member of a cluster, a refused key, certificate or bucket is an outage.
    if (!response && response.error().code == ErrorCode::kInvalidArgument &&
        !identity_url_.empty()) {
      response.error().code = ErrorCode::kUnavailable;
    }
    co_return response;
  }

  Runtime& runtime_;
  const std::unique_ptr<HttpClient> client_;
  const S3Options options_;
  const std::string bucket_url_;
  const std::string key_prefix_;  // Empty, or ends in '/'.
  S3CredentialCache credential_cache_{runtime_, *client_, options_.credentials};
  Semaphore range_permits_;
  Semaphore request_permits_;
  RequestPacer read_pacer_{runtime_};
  RequestPacer write_pacer_{runtime_};
  std::string identity_url_;  // Empty if any server is accepted.
  bool is_versioned_ = false;
  TimePoint min_purge_time_;
  VerifiedConnectionPool connections_{*client_, std::bind_front(&S3Store::fetch_identity, this)};
  TaskGroup receipt_removals_;
};

}  // namespace

namespace {

struct S3Url {
  std::string bucket_url;
  std::string key_prefix;
};

Result<S3Url> parse_s3_url(const std::string& location) {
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
  return S3Url{url.substr(0, bucket_end_index), url.substr(bucket_end_index + 1)};
}

}  // namespace

bool is_s3_refusal(const Error& error) { return error.reason == ErrorReason::kS3Refusal; }

Status check_s3_url(const std::string& url) {
  RETURN_IF_ERROR(parse_s3_url(url));
  return {};
}

Result<std::unique_ptr<ObjectStore>> open_s3_store(Runtime& runtime, S3Options options) {
  ASSIGN_OR_RETURN(S3Url url, parse_s3_url(options.url));
  ASSIGN_OR_RETURN(std::unique_ptr<HttpClient> client, HttpClient::create(runtime));
  return std::make_unique<S3Store>(runtime, std::move(client), std::move(options),
                                   std::move(url.bucket_url), std::move(url.key_prefix));
}

}  // namespace pagestore
