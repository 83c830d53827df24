// An asynchronous HTTP client on libcurl.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/future.h"
#include "security/credentials.h"

namespace pagestore {

// Credentials for AWS Signature Version 4.
struct AwsSigning {
  std::string access_key_id;
  std::string secret_access_key;
  std::string region;
  std::string service;
};

// One connection outside the shared pool, for one request at a time. It is opened by its first
// request, and closed with its last reference.
class HttpConnection;
[[nodiscard]] std::shared_ptr<HttpConnection> create_http_connection();

struct HttpRequest {
  std::string method = "GET";
  std::string url;                   // http or https, already percent-encoded.
  std::vector<std::string> headers;  // Each is "Name: value".
  Buffer body;
  std::string body_path;  // If not empty, the body is streamed from this file instead.
  uint64_t body_offset = 0;
  uint64_t body_byte_count = 0;  // Of that file. A shorter one is kIoError.
  Duration timeout = 5s;         // For the whole transfer.
  size_t max_response_bytes = kGiB;
  std::optional<AwsSigning> signing;
  TlsFiles tls;  // For https, which always verifies the server and its name.
  std::shared_ptr<HttpConnection> connection;  // Null selects the shared pool.
  // Fails with kConflict instead of connecting, so the server is that of the previous request.
  bool requires_open_connection = false;
};

struct HttpResponse {
  int status_code = 0;
  Buffer body;
  bool closes_connection = false;  // The server accepts no further request on this connection.
  // libcurl sends a request again if a reused connection closes before any byte of the response.
  // The server may then have executed both.
  bool is_repetition = false;
  std::map<std::string, std::string> headers;  // By lower-case name.
};

// Belongs to one event loop, which it never blocks: transfers run on a few threads that all clients
// of the process share, and reuse connections. Uses no proxy and follows no redirect. Must be
// destroyed before its scheduler; destruction abandons its transfers.
class HttpClient {
 public:
  // Returns kInvalidArgument unless scheduler is a SystemRuntime.
  static Result<std::unique_ptr<HttpClient>> create(Scheduler& scheduler);
  virtual ~HttpClient() = default;

  // Makes one attempt. Every HTTP status is a success. Fails with kTimeout, kUnavailable,
  // kInvalidArgument (URL, certificate or response size), or kNotFound or kIoError (body_path).
  virtual Future<Result<HttpResponse>> send(HttpRequest request) = 0;
};

// Refuses a URL with a user, a password or a query, which logs and process arguments would show.
Status check_url_has_no_secret(std::string_view url);
// Accepts a query, but requires the scheme http or https, and a valid host and port. Resolves no
// name.
Status check_http_url(const std::string& url);

// Encodes every byte other than A-Z, a-z, 0-9, '-', '.', '_' and '~'.
[[nodiscard]] std::string percent_encode(std::string_view text);

}  // namespace pagestore
