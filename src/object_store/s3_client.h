// Sends all S3 requests of one worker: by priority, signed, paced and with retries.
#pragma once

#include "object_store/request_pacer.h"
#include "object_store/s3_credential_cache.h"
#include "object_store/s3_messages.h"
#include "object_store/s3_store.h"
#include "object_store/stall_detector.h"
#include "object_store/verified_connection_pool.h"
#include "runtime/io_scheduler.h"

namespace pagestore {

// HttpClient also ends a transfer that stalls, so the long timeout rarely matters.
constexpr Duration kSmallRequestTimeout = 5s;
constexpr Duration kLargeRequestTimeout = 10min;

[[nodiscard]] inline Duration get_request_timeout(size_t byte_count) {
  return byte_count <= kMiB ? kSmallRequestTimeout : kLargeRequestTimeout;
}

struct ByteRange {
  uint64_t first_offset = 0;
  uint64_t last_offset = 0;
};

// The default suits a request without content: publications and releases of log wait for those.
struct S3Transfer {
  IoClass io_class = IoClass::kCommit;
  size_t byte_count = 0;
  std::optional<ByteRange> read_range;  // Only for the read of an object.
};

class S3Client {
 public:
  S3Client(Runtime& runtime, std::unique_ptr<HttpClient> http_client, S3Options options,
           S3Address address);

  // Returns a response with a status of 2xx or 416.
  Task<Result<HttpResponse>> send_request(HttpRequest request, S3Transfer transfer = {});

  // From now on, each connection first reads the object identity_name.
  void require_identity(const std::string& identity_name) {
    identity_url_ = address_.make_object_url(identity_name);
  }
  // Returns true once a response has had a version ID.
  [[nodiscard]] bool is_versioned() const { return is_versioned_; }

 private:
  [[nodiscard]] HttpRequest add_credentials(HttpRequest request) const;
  Task<Result<HttpResponse>> fetch_identity(std::shared_ptr<HttpConnection> connection);
  Task<Result<HttpResponse>> send_attempt(HttpRequest request);
  Task<Result<HttpResponse>> send_read_attempt(HttpRequest request, size_t byte_count);
  Task<bool> is_unreadable(std::string url, ByteRange range);
  Task<Status> check_readable(std::string url, ByteRange range);

  Runtime& runtime_;
  const std::unique_ptr<HttpClient> http_client_;
  const S3Options options_;
  const S3Address address_;
  S3CredentialCache credential_cache_{runtime_, *http_client_, options_.credentials};
  IoScheduler io_scheduler_;
  RequestPacer read_pacer_{runtime_};
  RequestPacer write_pacer_{runtime_};
  StallDetector stall_detector_;
  std::string identity_url_;  // Empty if any server is accepted.
  bool is_versioned_ = false;
  VerifiedConnectionPool connections_{*http_client_,
                                      std::bind_front(&S3Client::fetch_identity, this)};
};

}  // namespace pagestore
