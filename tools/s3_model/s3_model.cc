#include "tools/s3_model/s3_model.h"

#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "tools/s3_model/remote_table.h"

namespace pagestore::s3_model {
namespace {

using Seconds = std::chrono::duration<double>;

// The time to the first byte: 20 to 50 ms, with 1% from 100 to 300 ms and 0.1% from 0.5 to 1 s.
Seconds draw_latency() {
  thread_local std::mt19937_64 random{std::random_device()()};
  const auto draw_between = [](double minimum, double maximum) {
    return Seconds(std::uniform_real_distribution(minimum, maximum)(random));
  };
  const double quantile = std::uniform_real_distribution()(random);
  if (quantile < 0.001) return draw_between(0.5, 1);
  return quantile < 0.011 ? draw_between(0.1, 0.3) : draw_between(0.02, 0.05);
}

// docs/formats.md has the names of the objects. The first match counts.
const char* find_cause(std::string_view key) {
  constexpr std::pair<std::string_view, const char*> kCausesByKeyPart[] = {
      {"~", "receipt"},          {"markers/", "marker"},  {"/log/", "archive"},
      {".manifest", "manifest"}, {".pointer", "pointer"}, {"/shards/", "layer"},
      {"metadata/", "metadata"}, {"/record/", "metadata"}};
  for (const auto& [key_part, cause] : kCausesByKeyPart) {
    if (key.find(key_part) != std::string_view::npos) return cause;
  }
  return "other";
}

std::string format_counts(const CountsByCause& counts_by_cause) {
  std::string text;
  for (const auto& [cause, counts_by_operation] : counts_by_cause) {
    for (const auto& [operation, counts] : counts_by_operation) {
      for (const auto& [name, value] : {std::pair{"requests", counts.request_count},
                                        {"refused_requests", counts.refused_count},
                                        {"uploaded_bytes", counts.uploaded_bytes},
                                        {"downloaded_bytes", counts.downloaded_bytes}}) {
        text += fmt::format("s3_{}_total{{cause=\"{}\",operation=\"{}\"}} {}\n", name, cause,
                            operation, value);
      }
    }
  }
  return text;
}

Status apply_changes(const Json& changes, ModelSettings& settings) {
  const std::map<std::string, double*> numbers{
      {"latency_factor", &settings.latency_factor},
      {"connection_mb_per_s", &settings.connection_mb_per_s},
      {"max_writes_per_s", &settings.max_writes_per_s},
      {"max_reads_per_s", &settings.max_reads_per_s}};
  const std::map<std::string, bool*> flags{{"is_failing", &settings.is_failing},
                                           {"is_unresponsive", &settings.is_unresponsive}};
  if (!changes.is_object()) {
    return make_error(ErrorCode::kInvalidArgument, "the body is not a JSON object");
  }
  for (const auto& [name, value] : changes.items()) {
    if (numbers.contains(name) && value.is_number() &&
        (value.get<double>() > 0 || (name == "latency_factor" && value.get<double>() == 0))) {
      *numbers.at(name) = value;
    } else if (flags.contains(name) && value.is_boolean()) {
      *flags.at(name) = value;
    } else {
      return make_error(ErrorCode::kInvalidArgument, "setting={} is unknown, or cannot be {}", name,
                        value.dump());
    }
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<S3Model>> S3Model::start(const std::string& listen_address,
                                                std::unique_ptr<ObjectTable> table,
                                                const ModelSettings& settings) {
  std::unique_ptr<S3Model> model(new S3Model(std::move(table), settings));
  ASSIGN_OR_RETURN(model->server_,
                   BlockingHttpServer::start(
                       listen_address, std::bind_front(&S3Model::serve_request, model.get())));
  return model;
}

S3Model::~S3Model() {
  const std::lock_guard lock(mutex_);
  settings_.is_unresponsive = false;
  settings_change_.notify_all();
}

CountsByCause S3Model::get_counts() const {
  const std::lock_guard lock(mutex_);
  return counts_;
}

// Allows a burst of one second's requests.
bool S3Model::TokenBucket::take_token(double tokens_per_second) {
  const TimePoint now = std::chrono::steady_clock::now();
  const Seconds elapsed = now - std::exchange(update_time, now);
  token_count = std::min(tokens_per_second, token_count + elapsed.count() * tokens_per_second);
  if (token_count < 1) return false;
  --token_count;
  return true;
}

HttpServerResponse S3Model::serve_request(HttpServerRequest request) {
  // No bucket name starts with an underscore.
  if (request.segments.front() == "_backend") {
    return serve_table_request(*table_, std::move(request));
  }
  if (request.segments.front() == "_control") {
    const Result<HttpServerResponse> response = serve_control_request(request);
    return response ? *response : make_error_response(response.error());
  }
  const bool is_head = request.method == "HEAD";
  HttpServerResponse response = serve_s3_request(S3Request(std::move(request)));
  if (is_head) response.body.clear();
  return response;
}

HttpServerResponse S3Model::serve_s3_request(S3Request request) {
  std::unique_lock lock(mutex_);
  RequestCounts& counts =
      counts_[find_cause(request.key)]
             [std::string(kOperationNames[static_cast<size_t>(request.operation)])];
  ++counts.request_count;
  counts.uploaded_bytes += request.http.body.size();
  settings_change_.wait(lock, [this] { return !settings_.is_unresponsive; });
  const ModelSettings settings = settings_;
  const bool is_read = request.http.method == "GET" || request.http.method == "HEAD";
  const bool is_admitted = settings.latency_factor == 0 ||
                           (is_read ? read_tokens_.take_token(settings.max_reads_per_s)
                                    : write_tokens_.take_token(settings.max_writes_per_s));
  counts.refused_count += settings.is_failing || !is_admitted ? 1 : 0;
  lock.unlock();

  const Seconds time_per_byte(settings.latency_factor == 0 ? 0
                                                           : 1e-6 / settings.connection_mb_per_s);
  std::this_thread::sleep_for(settings.latency_factor * draw_latency() +
                              request.http.body.size() * time_per_byte);
  if (settings.is_failing) return make_s3_error(503, "ServiceUnavailable", "is_failing is set");
  if (!is_admitted) return make_s3_error(503, "SlowDown", "the request rate is above the limit");
  const TimePoint start_time = std::chrono::steady_clock::now();
  HttpServerResponse response = run_operation(*table_, std::move(request));
  std::this_thread::sleep_until(start_time + response.body.size() * time_per_byte);
  lock.lock();
  counts.downloaded_bytes += response.body.size();
  return response;
}

Result<HttpServerResponse> S3Model::serve_control_request(const HttpServerRequest& request) {
  if (request.method == "GET" && request.path == "/_control/metrics") {
    return HttpServerResponse{.content_type = "text/plain", .body = format_counts(get_counts())};
  }
  if (request.method != "POST" || request.path != "/_control/settings") {
    return make_error(ErrorCode::kNotFound, "{} {} is unknown", request.method, request.path);
  }
  const std::lock_guard lock(mutex_);
  ModelSettings settings = settings_;
  RETURN_IF_ERROR(apply_changes(Json::parse(request.body, nullptr, false), settings));
  settings_ = settings;
  settings_change_.notify_all();
  return HttpServerResponse{.status = 204};
}

}  // namespace pagestore::s3_model
