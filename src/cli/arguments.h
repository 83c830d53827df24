// Declaration of the arguments of a command, for the command line and for configuration files. It
// keeps CLI11, which compiles slowly, in one source file.
#pragma once

#include <charconv>
#include <chrono>
#include <concepts>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/compression.h"
#include "base/log.h"
#include "base/lsn.h"
#include "base/page_key.h"
#include "base/result.h"

namespace pagestore {

// The parse_argument overloads define the supported argument types.
Status parse_argument(std::string_view text, std::string& value);
Status parse_argument(std::string_view text, double& value);
Status parse_argument(std::string_view text, Lsn& value);
Status parse_argument(std::string_view text, Compression& value);
Status parse_argument(std::string_view text, Fork& value);
Status parse_argument(std::string_view text, RelationId& value);
Status parse_argument(std::string_view text, LogFormat& value);
Status parse_argument(std::string_view text, LogLevel& value);

template <std::unsigned_integral T>
Status parse_argument(std::string_view text, T& value) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end()) return {};
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not an integer between 0 and {}", text,
                    std::numeric_limits<T>::max());
}

template <typename T>
Status parse_argument(std::string_view text, std::optional<T>& value) {
  return parse_argument(text, value.emplace());
}

// Appends the elements of a comma-separated list.
Status parse_argument(std::string_view text, std::vector<std::string>& values);

// The type of an option's value in a configuration file.
enum class ValueType : uint8_t { kString, kInteger, kNumber, kBoolean, kList };

template <typename T>
inline constexpr ValueType kValueType = std::is_integral_v<T>         ? ValueType::kInteger
                                        : std::is_floating_point_v<T> ? ValueType::kNumber
                                                                      : ValueType::kString;
template <typename T>
inline constexpr ValueType kValueType<std::optional<T>> = kValueType<T>;
template <typename T>
inline constexpr ValueType kValueType<std::vector<T>> = ValueType::kList;

struct Argument {
  std::string name;        // "--block" for an option, "NAME" for a positional argument.
  std::string value_name;  // For the help text; empty for a flag or a positional argument.
  std::string description;
  bool is_required = false;
  std::function<Status(std::string_view)> parse;  // Called for each occurrence.
  ValueType type = ValueType::kString;            // kBoolean for a flag.
  bool is_configurable = true;                    // A configuration file may set it.
  bool is_trailing = false;                       // It takes all remaining positional arguments.
};

// Each value must outlive the list. A value keeps its content if its option is not given.
class ArgumentList {
 public:
  template <typename T>
  void add_positional(std::string name, T& value, std::string description) {
    add_required_option(std::move(name), "", value, std::move(description));
  }

  template <typename T>
  void add_option(std::string name, std::string value_name, T& value, std::string description) {
    if constexpr (std::is_arithmetic_v<T>) description += fmt::format(" (default {})", value);
    add_value(std::move(name), std::move(value_name), value, std::move(description), false);
  }

  template <typename T>
  void add_required_option(std::string name, std::string value_name, T& value,
                           std::string description) {
    add_value(std::move(name), std::move(value_name), value, std::move(description), true);
  }

  // The value is given in seconds, with an optional fraction.
  void add_duration(std::string name, std::chrono::nanoseconds& value, std::string description);
  void add_flag(std::string name, bool& value, std::string description);
  // The arguments after `--`, unchanged. Must follow every add_positional.
  void add_trailing_arguments(std::string name, std::vector<std::string>& values,
                              std::string description);

  // These apply to the argument that was added last. check runs after each value is parsed.
  void add_check(std::function<Status()> check);
  void require_minimum(double minimum);
  void require_range(double minimum, double maximum);
  // A number of seconds may also be an integer with the unit s, m, min, h or d.
  void accept_time_units();
  void exclude_from_config_file() { arguments_.back().is_configurable = false; }

  // Adds the arguments of other.
  void append(const ArgumentList& other);

  [[nodiscard]] const std::vector<Argument>& get_arguments() const { return arguments_; }

 private:
  template <typename T>
  void add_value(std::string name, std::string value_name, T& value, std::string description,
                 bool is_required) {
    arguments_.push_back(
        {std::move(name), std::move(value_name), std::move(description), is_required,
         [&value](std::string_view text) { return parse_argument(text, value); }, kValueType<T>});
    const std::string_view kind = arguments_.back().value_name;
    if (kind.starts_with("DIR") || kind == "FILE" || kind == "LOCATION") refuse_unexpanded_home();
  }
  void refuse_unexpanded_home();

  std::vector<Argument> arguments_;
};

}  // namespace pagestore
