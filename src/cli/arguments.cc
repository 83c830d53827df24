#include "cli/arguments.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>
#include <filesystem>

#include "net/http_client.h"

namespace pagestore {
namespace {

// names are in the order of the enumerators.
template <typename Enumeration>
Status parse_choice(std::string_view text, std::initializer_list<std::string_view> names,
                    Enumeration& value) {
  const auto* name = std::ranges::find(names, absl::AsciiStrToLower(std::string(text)));
  if (name == names.end()) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not one of {}", text,
                      fmt::join(names, ", "));
  }
  value = static_cast<Enumeration>(name - names.begin());
  return {};
}

// Returns the number of seconds if text is an integer with a unit of time.
std::optional<std::string> convert_time_unit(std::string_view text) {
  static constexpr std::array<std::pair<std::string_view, uint64_t>, 5> kUnits{
      {{"s", 1}, {"m", 60}, {"min", 60}, {"h", 3600}, {"d", 24 * 3600}}};
  for (const auto& [unit, seconds] : kUnits) {
    uint32_t count = 0;
    if (text.ends_with(unit) && parse_argument(text.substr(0, text.size() - unit.size()), count))
      return std::to_string(count * seconds);
  }
  return std::nullopt;
}

}  // namespace

Status parse_argument(std::string_view text, std::string& value) {
  value = text;
  return {};
}

Status parse_argument(std::string_view text, double& value) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end() && std::isfinite(value)) return {};
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not a number", text);
}

Status parse_argument(std::string_view text, Lsn& value) {
  ASSIGN_OR_RETURN(value, parse_lsn(text));
  return {};
}

Status parse_argument(std::string_view text, Fork& value) {
  ASSIGN_OR_RETURN(value, parse_fork(absl::AsciiStrToLower(std::string(text))));
  return {};
}

Status parse_argument(std::string_view text, RelationId& value) {
  ASSIGN_OR_RETURN(value, parse_relation(text));
  return {};
}

Status parse_argument(std::string_view text, Compression& value) {
  return parse_choice(text, {"none", "lz4", "zstd"}, value);
}

Status parse_argument(std::string_view text, LogFormat& value) {
  return parse_choice(text, {"text", "json"}, value);
}

Status parse_argument(std::string_view text, LogLevel& value) {
  if (absl::AsciiStrToLower(std::string(text)) == "warn") text = "warning";
  return parse_choice(text, {"debug", "info", "warning", "error"}, value);
}

Status parse_argument(std::string_view text, std::vector<std::string>& values) {
  // A comma can split a password, after which an element is not recognized as a secret.
  // A URL of etcd needs no scheme, so USER:PASSWORD@HOST counts too, unlike a path or KEY=VALUE.
  const bool has_password =
      text.find(':') < text.find_first_of("=/@") && text.find('@') != std::string_view::npos;
  if (has_password || text.find("://") != std::string_view::npos)
    RETURN_IF_ERROR(check_url_has_no_secret(text));
  for (size_t start = 0; start <= text.size();) {
    const size_t end = std::min(text.find(',', start), text.size());
    if (end == start) {
      return make_error(ErrorCode::kInvalidArgument, "the list '{}' has an empty element", text);
    }
    values.emplace_back(text.substr(start, end - start));
    start = end + 1;
  }
  return {};
}

void ArgumentList::add_duration(std::string name, std::chrono::nanoseconds& value,
                                std::string description) {
  using Seconds = std::chrono::duration<double>;
  static constexpr double kMaxSeconds = 1e8;
  const auto parse = [&value](std::string_view text) -> Status {
    double seconds = 0;
    if (!parse_argument(text, seconds) || seconds < 0 || seconds > kMaxSeconds) {
      return make_error(ErrorCode::kInvalidArgument, "'{}' is not a number of seconds from 0 to {}",
                        text, kMaxSeconds);
    }
    value = std::chrono::duration_cast<std::chrono::nanoseconds>(Seconds(seconds));
    return {};
  };
  description += fmt::format(" (default {})", Seconds(value).count());
  arguments_.push_back(
      {std::move(name), "SECONDS", std::move(description), false, parse, ValueType::kNumber});
  accept_time_units();
}

void ArgumentList::add_flag(std::string name, bool& value, std::string description) {
  const auto set_value = [&value](std::string_view /*text*/) -> Status {
    value = true;
    return {};
  };
  arguments_.push_back({.name = std::move(name),
                        .description = std::move(description),
                        .parse = set_value,
                        .type = ValueType::kBoolean});
}

void ArgumentList::add_trailing_arguments(std::string name, std::vector<std::string>& values,
                                          std::string description) {
  const auto append_value = [&values](std::string_view text) -> Status {
    values.emplace_back(text);
    return {};
  };
  arguments_.push_back({.name = std::move(name),
                        .description = std::move(description),
                        .parse = append_value,
                        .is_configurable = false,
                        .is_trailing = true});
}

void ArgumentList::add_check(std::function<Status()> check) {
  Argument& argument = arguments_.back();
  argument.parse = [parse = argument.parse, check = std::move(check)](std::string_view text) {
    const Status status = parse(text);
    return status ? check() : status;
  };
}

void ArgumentList::accept_time_units() {
  Argument& argument = arguments_.back();
  argument.parse = [parse = argument.parse](std::string_view text) {
    if (const auto seconds = convert_time_unit(text)) return parse(*seconds);
    Status status = parse(text);
    if (!status) status.error().message += "; an integer can have the unit s, m, min, h or d";
    return status;
  };
}

void ArgumentList::refuse_unexpanded_home() {
  Argument& argument = arguments_.back();
  argument.parse = [parse = argument.parse](std::string_view text) -> Status {
    // An earlier release can have created that directory.
    if (std::error_code error; text.starts_with("~/") && !std::filesystem::exists("~", error)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "'~' is not expanded in '{}'; give the whole path", text);
    }
    return parse(text);
  };
}

void ArgumentList::require_minimum(double minimum) { require_range(minimum, HUGE_VAL); }

void ArgumentList::require_range(double minimum, double maximum) {
  Argument& argument = arguments_.back();
  argument.parse = [parse = argument.parse, minimum, maximum](std::string_view text) -> Status {
    RETURN_IF_ERROR(parse(text));
    double number = 0;
    RETURN_IF_ERROR(parse_argument(convert_time_unit(text).value_or(std::string(text)), number));
    if (number >= minimum && number <= maximum) return {};
    return make_error(ErrorCode::kInvalidArgument, "{} is {}", text,
                      number < minimum ? fmt::format("below the minimum of {}", minimum)
                                       : fmt::format("above the maximum of {}", maximum));
  };
}

void ArgumentList::append(const ArgumentList& other) {
  arguments_.insert(arguments_.end(), other.arguments_.begin(), other.arguments_.end());
}

}  // namespace pagestore
