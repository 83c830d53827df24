// An S3 server with the latency, bandwidth and rate limits of the cloud service; see README.md.
#pragma once

#include <condition_variable>
#include <mutex>

#include "runtime/scheduler.h"
#include "tools/s3_model/blocking_http.h"
#include "tools/s3_model/s3_api.h"

namespace pagestore::s3_model {

struct ModelSettings {
  // Multiplies all delays. 0 also removes the limits of bandwidth and request rates.
  double latency_factor = 1;
  double connection_mb_per_s = 90;
  double max_writes_per_s = 3500;
  double max_reads_per_s = 5500;
  bool is_failing = false;       // Every request gets status 503.
  bool is_unresponsive = false;  // Requests wait until this is false again.
};

struct RequestCounts {
  uint64_t request_count = 0;
  uint64_t refused_count = 0;  // Those with status 503.
  uint64_t uploaded_bytes = 0;
  uint64_t downloaded_bytes = 0;
};
// By cause, which is the kind of the object, and then by the name of the operation.
using CountsByCause = std::map<std::string, std::map<std::string, RequestCounts>>;

class S3Model {
 public:
  static Result<std::unique_ptr<S3Model>> start(const std::string& listen_address,
                                                std::unique_ptr<ObjectTable> table,
                                                const ModelSettings& settings);
  ~S3Model();

  [[nodiscard]] std::string get_address() const { return server_->get_address(); }
  [[nodiscard]] CountsByCause get_counts() const;

 private:
  struct TokenBucket {
    bool take_token(double tokens_per_second);

    double token_count = 0;
    TimePoint update_time;
  };

  S3Model(std::unique_ptr<ObjectTable> table, const ModelSettings& settings)
      : table_(std::move(table)), settings_(settings) {}

  HttpServerResponse serve_request(HttpServerRequest request);
  HttpServerResponse serve_s3_request(S3Request request);
  Result<HttpServerResponse> serve_control_request(const HttpServerRequest& request);

  const std::unique_ptr<ObjectTable> table_;
  mutable std::mutex mutex_;
  std::condition_variable settings_change_;
  ModelSettings settings_;
  TokenBucket read_tokens_;
  TokenBucket write_tokens_;
  CountsByCause counts_;
  std::unique_ptr<BlockingHttpServer> server_;
};

}  // namespace pagestore::s3_model
