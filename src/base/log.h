// Structured log lines: an event name, and fields with values of any type that fmt can format.
//
//   log_warning("archive_failed", {{"database_id", id}, {"error", status.error()}});
//
// Lines go through spdlog's default logger. A value is formatted only if its level is enabled.
#pragma once

#include <fmt/format.h>

#include <initializer_list>
#include <string>
#include <string_view>

namespace pagestore {

enum class LogLevel : uint8_t { kDebug, kInfo, kWarning, kError };
enum class LogFormat : uint8_t { kText, kJson };

// Refers to its value, so it is valid only within the call that it is an argument of.
class LogField {
 public:
  struct Value {
    std::string text;
    bool is_literal = false;  // text is a JSON number or Boolean.
  };

  template <typename T>
  LogField(std::string_view name, const T& value)
      : name_(name), value_(static_cast<const void*>(&value)), format_(&format_as<T>) {}

  [[nodiscard]] std::string_view get_name() const { return name_; }
  [[nodiscard]] Value format_value() const { return format_(value_); }

 private:
  template <typename T>
  static Value format_as(const void* value) {
    std::string text = fmt::format("{}", *static_cast<const T*>(value));
    const auto is_digit = [](char character) { return character >= '0' && character <= '9'; };
    // IDs are enumerations that format as numbers. "inf" and "nan" are not JSON numbers.
    const bool is_number =
        (std::is_arithmetic_v<T> || std::is_enum_v<T>) && !text.empty() && is_digit(text.back());
    return {std::move(text), is_number || std::is_same_v<T, bool>};
  }

  std::string_view name_;
  const void* value_;
  Value (*format_)(const void*);
};

using LogFields = std::initializer_list<LogField>;

// event is a snake_case literal.
void log_event(LogLevel level, const char* event, LogFields fields);

inline void log_debug(const char* event, LogFields fields = {}) {
  log_event(LogLevel::kDebug, event, fields);
}
inline void log_info(const char* event, LogFields fields = {}) {
  log_event(LogLevel::kInfo, event, fields);
}
inline void log_warning(const char* event, LogFields fields = {}) {
  log_event(LogLevel::kWarning, event, fields);
}
inline void log_error(const char* event, LogFields fields = {}) {
  log_event(LogLevel::kError, event, fields);
}

// Makes each line of the default logger one JSON object with the keys time, level, node, event and
// fields. Call before other threads exist. Until then, a line has the form `event name=value ...`.
void enable_json_log(const std::string& node_name);
void set_log_level(LogLevel level);

}  // namespace pagestore
