#include "http/http_message.h"

#include <absl/strings/str_split.h>
#include <curl/curl.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/quote.h"

namespace pagestore {
namespace {

std::string decode_percent(const std::string& text) {
  int length = 0;
  const std::unique_ptr<char, decltype(&curl_free)> decoded(
      curl_easy_unescape(nullptr, text.c_str(), static_cast<int>(text.size()), &length), curl_free);
  CHECK(decoded != nullptr);
  return {decoded.get(), static_cast<size_t>(length)};
}

unsigned get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return 400;
    case ErrorCode::kUnauthenticated:
      return 401;
    case ErrorCode::kPermissionDenied:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kAlreadyExists:
    case ErrorCode::kConflict:
    case ErrorCode::kLsnTooOld:
      return 409;
    case ErrorCode::kTimeout:
      return 504;
    default:
      return is_transient(code) ? 503 : 500;
  }
}

}  // namespace

Status HttpServerRequest::set_target(std::string_view text) {
  if (!text.starts_with('/')) {
    return make_error(ErrorCode::kInvalidArgument, "the request target does not start with /");
  }
  target = text;
  const std::pair<std::string, std::string> parts = absl::StrSplit(target, absl::MaxSplits('?', 1));
  path = parts.first;
  segments = absl::StrSplit(path.substr(1), '/');
  for (std::string& segment : segments) segment = decode_percent(segment);
  std::vector<std::string> parameters = absl::StrSplit(parts.second, '&', absl::SkipEmpty());
  for (std::string& parameter : parameters) {
    std::ranges::replace(parameter, '+', ' ');
    const std::pair<std::string, std::string> pair =
        absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    if (!query.emplace(decode_percent(pair.first), decode_percent(pair.second)).second) {
      return make_error(ErrorCode::kInvalidArgument, "the parameter {} is repeated",
                        quote_text(pair.first));
    }
  }
  return {};
}

std::string HttpServerRequest::get_header(const std::string& name) const {
  const auto header = headers.find(name);
  return header != headers.end() ? header->second : "";
}

HttpServerResponse make_error_response(const Error& error) {
  return make_error_response(error, get_http_status(error.code));
}

HttpServerResponse make_error_response(const Error& error, unsigned status) {
  const Json details{{"code", get_error_name(error.code)}, {"message", error.message}};
  HttpServerResponse response = make_json_response({{"error", details}}, status);
  if (status == 401) response.headers["WWW-Authenticate"] = "Bearer";
  if (status == 503) response.headers["Retry-After"] = "1";
  return response;
}

HttpServerResponse make_json_response(const Json& document, unsigned status) {
  return {status, "application/json",
          document.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"};
}

}  // namespace pagestore
