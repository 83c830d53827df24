#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "base/json.h"
#include "http/http_message.h"

namespace pagestore {

// The named values of a request: the members of a POST's JSON body, or else the query parameters.
// A missing one leaves its variable unchanged. The first error is kept for finish().
class ApiInput {
 public:
  static Result<ApiInput> parse(const HttpServerRequest& request);

  void require(const std::string& key);
  void read_text(const std::string& key, std::string& value);
  template <typename T>
  void read_integer(const std::string& key, T& value, uint64_t minimum = 0,
                    uint64_t maximum = std::numeric_limits<T>::max()) {
    if (const auto number = take_integer(key, minimum, maximum)) value = static_cast<T>(*number);
  }
  void read_optional_integer(const std::string& key, std::optional<uint64_t>& value) {
    value = take_integer(key, 0, UINT64_MAX);
  }
  // parse_text converts a string to a Result.
  template <typename T, typename Parser>
  void read_parsed(const std::string& key, T& value, Parser parse_text) {
    const std::optional<std::string> text = take_text(key);
    if (!text) return;
    const auto parsed = parse_text(*text);
    if (!parsed) return report_error(key, "is invalid: " + parsed.error().message);
    value = *parsed;
  }

  // Returns the first error, or one for a key that nothing has read.
  Status finish();

 private:
  std::optional<Json> take_value(const std::string& key);
  std::optional<std::string> take_text(const std::string& key);
  std::optional<uint64_t> take_integer(const std::string& key, uint64_t minimum, uint64_t maximum);
  void report_error(const std::string& key, const std::string& problem);

  std::map<std::string, Json> values_;
  bool is_query_ = false;
  Status status_;
};

}  // namespace pagestore
