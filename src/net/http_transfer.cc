#include "net/http_transfer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "net/aws_signature.h"
#include "net/file_handle.h"

namespace pagestore {

namespace {

constexpr long kConnectTimeoutMs = 3000;
// A transfer fails if it moves less than kMinBytesPerSecond for this long.
constexpr long kStallSeconds = 15;
constexpr long kMinBytesPerSecond = 1024;
// Each idle connection whose packets are lost would otherwise cost a later request its timeout.
constexpr long kKeepaliveIntervalSeconds = 3;
constexpr int kKeepaliveProbeCount = 3;
constexpr long kTransferBufferBytes = 128 * kKiB;

ErrorCode get_error_code(CURLcode code) {
  switch (code) {
    case CURLE_OPERATION_TIMEDOUT:
      return ErrorCode::kTimeout;
    case CURLE_UNSUPPORTED_PROTOCOL:
    case CURLE_URL_MALFORMAT:
    case CURLE_PEER_FAILED_VERIFICATION:
    case CURLE_SSL_CACERT_BADFILE:
    case CURLE_WRITE_ERROR:
      return ErrorCode::kInvalidArgument;
    case CURLE_READ_ERROR:
      return ErrorCode::kIoError;
    default:
      return ErrorCode::kUnavailable;
  }
}

bool has_default_ca_file() {
  const char* path = curl_version_info(CURLVERSION_NOW)->cainfo;
  return path != nullptr && ::access(path, R_OK) == 0;
}

// By the rules of RFC 9112, section 9.3.
bool is_connection_closing(CURL* handle) {
  curl_header* header = nullptr;
  const bool has_header =
      curl_easy_header(handle, "Connection", 0, CURLH_HEADER, -1, &header) == CURLHE_OK;
  const char* option = has_header ? header->value : "";
  long version = 0;
  curl_easy_getinfo(handle, CURLINFO_HTTP_VERSION, &version);
  return version == CURL_HTTP_VERSION_1_0 ? !absl::EqualsIgnoreCase(option, "keep-alive")
                                          : absl::EqualsIgnoreCase(option, "close");
}

std::map<std::string, std::string> read_headers(CURL* handle) {
  std::map<std::string, std::string> headers;
  curl_header* header = nullptr;
  while ((header = curl_easy_nextheader(handle, CURLH_HEADER, -1, header)) != nullptr) {
    headers[absl::AsciiStrToLower(header->name)] = header->value;
  }
  return headers;
}

}  // namespace

std::shared_ptr<HttpConnection> create_http_connection() {
  static std::atomic<size_t> connection_count;
  return std::make_shared<HttpConnection>(connection_count++);
}

CURLSH* HttpConnection::get_cache() {
  if (cache_ == nullptr) {
    cache_.reset(curl_share_init());
    CHECK(curl_share_setopt(cache_.get(), CURLSHOPT_SHARE, CURL_LOCK_DATA_CONNECT) == CURLSHE_OK);
  }
  return cache_.get();
}

CURL* HttpTransfer::prepare() {
  handle_.reset(curl_easy_init());
  CHECK(handle_ != nullptr);
  set_connection_options();
  set_tls_options();
  set_headers();
  set_option(CURLOPT_ERRORBUFFER, error_text_.data());
  set_option(CURLOPT_WRITEDATA, this);
  set_option(CURLOPT_WRITEFUNCTION, append_response_bytes);
  set_option(CURLOPT_NOPROGRESS, 0L);
  set_option(CURLOPT_XFERINFODATA, this);
  set_option(
      CURLOPT_XFERINFOFUNCTION, +[](void* self, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
        return static_cast<int>(static_cast<HttpTransfer*>(self)->is_abandoned_());
      });
  set_option(CURLOPT_PREREQDATA, &send_count_);
  set_option(
      CURLOPT_PREREQFUNCTION, +[](void* send_count, char*, char*, int, int) {
        ++*static_cast<int*>(send_count);
        return int{CURL_PREREQFUNC_OK};
      });
  Status status = set_body();
  if (status) return handle_.get();
  on_response_(Failure(std::move(status.error())));
  return nullptr;
}

void HttpTransfer::set_connection_options() {
  set_option(CURLOPT_URL, request_.url.c_str());
  set_option(CURLOPT_PROTOCOLS_STR, "http,https");
  set_option(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  set_option(CURLOPT_PROXY, "");
  set_option(CURLOPT_NOSIGNAL, 1L);
  // Otherwise a timeout during name resolution joins the resolver's thread, and so blocks all
  // transfers of the process. A detached resolver thread frees its own state.
  set_option(CURLOPT_QUICK_EXIT, 1L);
  set_option(CURLOPT_TIMEOUT_MS, std::max<long>(request_.timeout / 1ms, 1));
  set_option(CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeoutMs);
  set_option(CURLOPT_LOW_SPEED_TIME, kStallSeconds);
  set_option(CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
  set_option(CURLOPT_TCP_KEEPALIVE, 1L);
  set_option(CURLOPT_TCP_KEEPIDLE, kKeepaliveIntervalSeconds);
  set_option(CURLOPT_TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(CURLOPT_BUFFERSIZE, kTransferBufferBytes);
  set_option(CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
  set_option(
      CURLOPT_SOCKOPTFUNCTION, +[](void* /*data*/, curl_socket_t descriptor, curlsocktype) {
        ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
        // libcurl has this option only from version 8.9.
        ::setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPCNT, &kKeepaliveProbeCount, sizeof(int));
        return int{CURL_SOCKOPT_OK};
      });
  if (request_.connection != nullptr) set_option(CURLOPT_SHARE, request_.connection->get_cache());
  if (!request_.requires_open_connection) return;
  set_option(CURLOPT_OPENSOCKETDATA, &has_refused_connect_);
  set_option(
      CURLOPT_OPENSOCKETFUNCTION, +[](void* has_refused_connect, curlsocktype, curl_sockaddr*) {
        *static_cast<bool*>(has_refused_connect) = true;
        return curl_socket_t{CURL_SOCKET_BAD};
      });
}

void HttpTransfer::set_tls_options() {
  // etcd 3.4.23, which Debian 12 has, stops at TLS 1.2.
  set_option(CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_2});
  const TlsFiles& tls = request_.tls;
  if (!tls.ca_file.empty()) set_option(CURLOPT_CAINFO, tls.ca_file.c_str());
  const auto set_blob = [this](CURLoption option, const std::string& text) {
    curl_blob blob{const_cast<char*>(text.data()), text.size(), CURL_BLOB_COPY};
    set_option(option, &blob);
  };
  // libcurl keeps a parsed CA file for later connections only if no CA directory is set.
  static const bool kHasDefaultCaFile = has_default_ca_file();
  if (!tls.ca_file.empty() || !tls.ca_pem.empty() || kHasDefaultCaFile) {
    set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  }
  if (tls.ca_pem.empty()) return;
  set_option(CURLOPT_CAINFO, static_cast<const char*>(nullptr));
  set_blob(CURLOPT_CAINFO_BLOB, tls.ca_pem);
  // The cache has one entry, which the cluster's small CA file must not take from the system's.
  set_option(CURLOPT_CA_CACHE_TIMEOUT, 0L);
  if (tls.certificate_pem.empty()) return;
  set_blob(CURLOPT_SSLCERT_BLOB, tls.certificate_pem);
  set_blob(CURLOPT_SSLKEY_BLOB, tls.key_pem);
}

void HttpTransfer::set_headers() {
  set_option(CURLOPT_CUSTOMREQUEST, request_.method.c_str());
  if (request_.signing) {
    std::ranges::move(make_signature_headers(request_, *request_.signing, std::time(nullptr)),
                      std::back_inserter(request_.headers));
  }
  for (const std::string& header : request_.headers) {
    headers_.reset(curl_slist_append(headers_.release(), header.c_str()));
  }
  set_option(CURLOPT_HTTPHEADER, headers_.get());
  if (request_.method == "HEAD") set_option(CURLOPT_NOBODY, 1L);
}

Status HttpTransfer::set_body() {
  if (!request_.body_path.empty()) {
    body_file_.reset(std::fopen(request_.body_path.c_str(), "rbe"));
    if (body_file_ == nullptr) return make_io_error("open", request_.body_path, errno);
    set_option(CURLOPT_UPLOAD, 1L);
    set_option(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request_.body_byte_count));
    set_option(CURLOPT_READDATA, this);
    set_option(CURLOPT_READFUNCTION, read_body_bytes);
    set_option(CURLOPT_SEEKDATA, &sent_body_bytes_);
    set_option(
        CURLOPT_SEEKFUNCTION, +[](void* sent_body_bytes, curl_off_t offset, int /*origin*/) {
          *static_cast<uint64_t*>(sent_body_bytes) = offset;
          return int{CURL_SEEKFUNC_OK};
        });
  } else if (request_.method == "POST" || request_.method == "PUT") {
    set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request_.body.size()));
    set_option(CURLOPT_POSTFIELDS, request_.body.empty() ? "" : to_text(request_.body).data());
  }
  return {};
}

size_t HttpTransfer::read_body_bytes(char* bytes, size_t size, size_t count, HttpTransfer* self) {
  const HttpRequest& request = self->request_;
  const size_t max_bytes = std::min(size * count, request.body_byte_count - self->sent_body_bytes_);
  if (max_bytes == 0) return 0;
  const ssize_t byte_count = ::pread(fileno(self->body_file_.get()), bytes, max_bytes,
                                     request.body_offset + self->sent_body_bytes_);
  self->has_read_error_ = byte_count <= 0;
  if (self->has_read_error_) return CURL_READFUNC_ABORT;
  self->sent_body_bytes_ += byte_count;
  return byte_count;
}

size_t HttpTransfer::append_response_bytes(char* bytes, size_t size, size_t count,
                                           HttpTransfer* self) {
  const size_t byte_count = size * count;
  if (self->response_body_.size() + byte_count > self->request_.max_response_bytes) return 0;
  self->response_body_.append(to_bytes({bytes, byte_count}));
  return byte_count;
}

void HttpTransfer::finish(CURLcode code) {
  if (code == CURLE_OK) {
    long status_code = 0;
    curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &status_code);
    return on_response_(HttpResponse{static_cast<int>(status_code), std::move(response_body_),
                                     is_connection_closing(handle_.get()), send_count_ > 1,
                                     read_headers(handle_.get())});
  }
  if (has_read_error_) {
    return on_response_(make_error(ErrorCode::kIoError, "cannot read path={} at offset={}",
                                   request_.body_path, request_.body_offset + sent_body_bytes_));
  }
  if (has_refused_connect_) {
    return on_response_(make_error(ErrorCode::kConflict, "{} {}: the connection has been closed",
                                   request_.method, request_.url));
  }
  std::string reason = error_text_[0] != '\0' ? error_text_.data() : curl_easy_strerror(code);
  if (code == CURLE_WRITE_ERROR) {
    reason = fmt::format("the response exceeds max_response_bytes={}", request_.max_response_bytes);
  }
  on_response_(
      make_error(get_error_code(code), "{} {}: {}", request_.method, request_.url, reason));
}

}  // namespace pagestore
