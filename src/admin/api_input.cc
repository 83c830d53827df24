#include "admin/api_input.h"

#include <absl/strings/match.h>

#include "base/parse_number.h"
#include "base/quote.h"

namespace pagestore {

Result<ApiInput> ApiInput::parse(const HttpServerRequest& request) {
  ApiInput input;
  if (request.method != "POST") {
    input.is_query_ = true;
    input.values_.insert(request.query.begin(), request.query.end());
    return input;
  }
  // A page of another origin cannot send this type without a preflight request, which fails.
  if (!absl::StartsWithIgnoreCase(request.get_header("content-type"), "application/json")) {
    return make_error(ErrorCode::kInvalidArgument, "POST needs Content-Type: application/json");
  }
  if (!request.query.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "POST takes a JSON body, and no query parameter");
  }
  try {
    Json body =
        request.body.empty()
            ? Json::object()
            : Json::parse(request.body, [](int depth, Json::parse_event_t, Json&) {
                return depth <=
                       1;  // No value is nested, and copying deep ones would exhaust the stack.
              });
    if (!body.is_object()) {
      return make_error(ErrorCode::kInvalidArgument, "the body is not a JSON object");
    }
    for (auto& [key, value] : body.items()) input.values_[key] = std::move(value);
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "the body is not JSON: {}", error.what());
  }
  return input;
}

void ApiInput::require(const std::string& key) {
  if (!values_.contains(key)) report_error(key, "is required");
}

void ApiInput::read_text(const std::string& key, std::string& value) {
  value = take_text(key).value_or(value);
}

Status ApiInput::finish() {
  if (!values_.empty()) report_error(values_.begin()->first, "is unknown");
  return status_;
}

std::optional<Json> ApiInput::take_value(const std::string& key) {
  auto entry = values_.extract(key);
  if (entry.empty()) return std::nullopt;
  return std::optional<Json>(std::in_place, std::move(entry.mapped()));
}

std::optional<std::string> ApiInput::take_text(const std::string& key) {
  const std::optional<Json> value = take_value(key);
  if (value && value->is_string()) return value->get<std::string>();
  if (value) report_error(key, "must be a string");
  return std::nullopt;
}

std::optional<uint64_t> ApiInput::take_integer(const std::string& key, uint64_t minimum,
                                               uint64_t maximum) {
  const std::optional<Json> value = take_value(key);
  if (!value) return std::nullopt;
  std::optional<uint64_t> number;
  if (is_query_) number = parse_number<uint64_t>(value->get<std::string>());
  if (value->is_number_unsigned()) number = value->get<uint64_t>();
  if (number && *number >= minimum && *number <= maximum) return number;
  report_error(key, fmt::format("must be an integer from {} to {}", minimum, maximum));
  return std::nullopt;
}

void ApiInput::report_error(const std::string& key, const std::string& problem) {
  if (!status_) return;
  status_ = make_error(ErrorCode::kInvalidArgument, "the {} {} {}",
                       is_query_ ? "parameter" : "member", quote_text(key), problem);
}

}  // namespace pagestore
