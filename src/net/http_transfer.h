#pragma once

#include <curl/curl.h>

#include <array>
#include <cstdio>

#include "net/http_client.h"

namespace pagestore {

class HttpConnection {
 public:
  explicit HttpConnection(size_t number) : number_(number) {}

  // Counts the connections of the process.
  [[nodiscard]] size_t get_number() const { return number_; }
  // Returns a libcurl connection cache of its own. For its transfer thread only.
  CURLSH* get_cache();

 private:
  const size_t number_;
  std::unique_ptr<CURLSH, decltype(&curl_share_cleanup)> cache_{nullptr, curl_share_cleanup};
};

// One request and its libcurl handle. After construction it is used by the transfer thread only.
class HttpTransfer {
 public:
  using ResponseHandler = absl::AnyInvocable<void(Result<HttpResponse>)>;

  // The transfer is aborted within about a second after is_abandoned returns true.
  HttpTransfer(HttpRequest request, absl::AnyInvocable<bool()> is_abandoned,
               ResponseHandler on_response)
      : request_(std::move(request)),
        is_abandoned_(std::move(is_abandoned)),
        on_response_(std::move(on_response)) {}

  // Returns the configured handle, or null after reporting a failure to on_response.
  CURL* prepare();
  // Calls on_response.
  void finish(CURLcode code);

 private:
  template <auto kFunction>
  struct Deleter {
    void operator()(auto* pointer) const { kFunction(pointer); }
  };

  template <typename T>
  void set_option(CURLoption option, T value) {
    curl_easy_setopt(handle_.get(), option, value);
  }
  void set_connection_options();
  void set_tls_options();
  void set_headers();
  Status set_body();
  static size_t read_body_bytes(char* bytes, size_t size, size_t count, HttpTransfer* self);
  static size_t append_response_bytes(char* bytes, size_t size, size_t count, HttpTransfer* self);

  HttpRequest request_;
  absl::AnyInvocable<bool()> is_abandoned_;
  ResponseHandler on_response_;
  bool has_refused_connect_ = false;
  bool has_read_error_ = false;
  uint64_t sent_body_bytes_ = 0;
  int send_count_ = 0;
  Bytes response_body_;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  std::unique_ptr<std::FILE, Deleter<std::fclose>> body_file_;
  std::unique_ptr<curl_slist, Deleter<curl_slist_free_all>> headers_;
  std::unique_ptr<CURL, Deleter<curl_easy_cleanup>> handle_;
};

}  // namespace pagestore
