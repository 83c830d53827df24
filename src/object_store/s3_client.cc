#include "object_store/s3_client.h"

#include "base/metrics.h"
#include "runtime/concurrency.h"
#include "runtime/retry.h"

namespace pagestore {
namespace {

Counter& throttled_count =
    get_counter("object_store_throttled_requests_total",
                "Requests that the S3 server refused because of their rate.");
Counter& repeated_read_count =
    get_counter("object_store_repeated_reads_total",
                "Reads from the S3 server that were sent a second time because they had stalled.");

constexpr int kBrokenTransfersBeforeProbe = 2;
constexpr int kUnreadableByteConfirmationCount = 3;
// A connection carries about this much during one request's latency. A longer transfer counts as
// no more, and its duration is no sample of the latency.
constexpr size_t kMaxRequestBytes = 4 * kMiB;
// From 128 to 512 small requests, or from 16 to 64 long transfers.
constexpr IoWindowOptions kWindowOptions{.min_window_bytes = 64 * kMiB,
                                         .max_window_bytes = 256 * kMiB,
                                         .min_operation_bytes = 512 * kKiB,
                                         .max_queueing_delay = 50ms};

bool is_success(const Result<HttpResponse>& response) {
  return response && response->status_code < kMultipleChoices;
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

// CopyObject and CompleteMultipartUpload send status 200 first, and report a later error in the
// body.
bool is_error_response(const HttpRequest& request, const HttpResponse& response) {
  if (response.status_code >= kMultipleChoices) return response.status_code != kRangeNotSatisfiable;
  if (request.method == "POST" && request.url.find("?uploadId=") != std::string::npos) {
    return to_text(response.body).find("<CompleteMultipartUploadResult") == std::string_view::npos;
  }
  return !request.headers.empty() && request.headers.front().starts_with(kCopySourceHeader) &&
         to_text(response.body).find("<CopyObjectResult") == std::string_view::npos;
}

// The parts of an upload have a query.
bool creates_object(const HttpRequest& request) {
  return (request.method == "PUT" && request.url.find('?') == std::string::npos) ||
         request.url.ends_with(kCreateUploadQuery);
}

// A bucket's policy can require these of every write, also of the copy that makes a receipt.
void add_encryption_headers(HttpRequest& request, const S3Options& options) {
  if (!options.encryption.empty()) {
    request.headers.push_back("x-amz-server-side-encryption: " + options.encryption);
  }
  if (!options.kms_key_id.empty()) {
    request.headers.push_back("x-amz-server-side-encryption-aws-kms-key-id: " + options.kms_key_id);
  }
}

}  // namespace

S3Client::S3Client(Runtime& runtime, std::unique_ptr<HttpClient> http_client, S3Options options,
                   S3Address address)
    : runtime_(runtime),
      http_client_(std::move(http_client)),
      options_(std::move(options)),
      address_(std::move(address)),
      io_scheduler_(runtime, kWindowOptions) {}

HttpRequest S3Client::add_credentials(HttpRequest request) const {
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

Task<Result<HttpResponse>> S3Client::fetch_identity(std::shared_ptr<HttpConnection> connection) {
  const HttpRequest request = add_credentials(
      {.url = identity_url_, .timeout = kSmallRequestTimeout, .connection = std::move(connection)});
  CO_ASSIGN_OR_RETURN(HttpResponse response, co_await http_client_->send(request));
  if (response.status_code >= kMultipleChoices) co_return make_response_error(request, response);
  co_return response;
}

Task<Result<HttpResponse>> S3Client::send_attempt(HttpRequest request) {
  request = add_credentials(std::move(request));
  if (identity_url_.empty()) co_return co_await http_client_->send(std::move(request));
  Result<HttpResponse> response = co_await connections_.send_request(request);
  if (!response && response.error().code == ErrorCode::kNotFound && request.url != identity_url_) {
    response.error().code = ErrorCode::kUnavailable;
  }
  co_return response;
}

// Returns true if the transfer of range breaks although the server returns the identity object.
Task<bool> S3Client::is_unreadable(std::string url, ByteRange range) {
  const HttpRequest request{
      .url = std::move(url),
      .headers = {fmt::format("Range: bytes={}-{}", range.first_offset, range.last_offset)},
      .timeout = kSmallRequestTimeout};
  if (!is_broken_transfer(co_await send_attempt(request))) co_return false;
  if (!identity_url_.empty()) co_return (co_await fetch_identity(nullptr)).has_value();
  // A recovery reads the cluster's backup before it knows the identity.
  HttpRequest listing{.url = address_.make_bucket_url("list-type=2&max-keys=1&prefix=" +
                                                      percent_encode(address_.key_prefix)),
                      .timeout = kSmallRequestTimeout};
  const Result<HttpResponse> response = co_await send_attempt(std::move(listing));
  co_return response.has_value() && response->status_code < kMultipleChoices;
}

// MinIO closes the connection at a block that fails its own checksum. Returns kCorruption if a
// bisection of range ends at one such byte, which no limit of a proxy or link explains.
Task<Status> S3Client::check_readable(std::string url, ByteRange range) {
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
                       url.substr(address_.bucket_url.size() + 1), range.first_offset);
}

// A stall is usually that of one connection or one of the server's machines, so the second request
// has another connection. Only its success is used, which keeps the errors those of one request.
Task<Result<HttpResponse>> S3Client::send_read_attempt(HttpRequest request, size_t byte_count) {
  const TimePoint start_time = runtime_.get_time();
  std::optional<Result<HttpResponse>> first;
  std::optional<Result<HttpResponse>> second;
  Signal finished(runtime_);
  TaskGroup tasks;
  tasks.spawn(store_result(send_attempt(request), first, finished));
  if (!first) co_await finished.wait_until(start_time + stall_detector_.get_timeout(byte_count));
  if (!first && stall_detector_.try_admit_repetition()) {
    repeated_read_count.Increment();
    tasks.spawn(store_result(send_attempt(std::move(request)), second, finished));
  }
  while (!first && !(second && is_success(*second))) co_await finished.wait();
  Result<HttpResponse> response = std::move(first ? *first : *second);
  if (is_success(response)) {
    stall_detector_.record_read(response->body.size(), runtime_.get_time() - start_time);
  }
  co_return response;
}

Task<Result<HttpResponse>> S3Client::send_request(HttpRequest request, S3Transfer transfer) {
  const std::optional<ByteRange>& read_range = transfer.read_range;
  const TimePoint deadline = runtime_.get_time() + options_.retry_duration;
  if (creates_object(request)) add_encryption_headers(request, options_);
  IoScheduler::Permit permit = co_await io_scheduler_.acquire_bytes(
      transfer.io_class, std::min(transfer.byte_count, kMaxRequestBytes));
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
    response = co_await (read_range ? send_read_attempt(request, transfer.byte_count)
                                    : send_attempt(request));
    if (read_range && !identity_url_.empty() && is_broken_transfer(response) &&
        ++broken_transfer_count == kBrokenTransfersBeforeProbe) {
      CO_RETURN_IF_ERROR(co_await check_readable(request.url, *read_range));
    }
    if (read_range && may_report_unreadable_object(response) && !std::exchange(has_probed, true)) {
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
      if (transfer.byte_count <= kMaxRequestBytes) permit.record_completion();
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
  if (!response && response.error().code == ErrorCode::kInvalidArgument && !identity_url_.empty()) {
    response.error().code = ErrorCode::kUnavailable;
  }
  co_return response;
}

}  // namespace pagestore
