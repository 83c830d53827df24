#include "base/log.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/quote.h"

namespace pagestore {
namespace {

constexpr std::array kSpdlogLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                   spdlog::level::err};

bool is_json_enabled = false;

bool needs_quotes(std::string_view text) {
  return text.empty() || std::ranges::any_of(text, [](unsigned char character) {
           return character <= ' ' || character > '~' || character == '"' || character == '=';
         });
}

std::string format_text_fields(LogFields fields) {
  std::string line;
  for (const LogField& field : fields) {
    const std::string text = field.format_value().text;
    line += fmt::format(" {}={}", field.get_name(), needs_quotes(text) ? quote_text(text) : text);
  }
  return line;
}

std::string format_json_fields(LogFields fields) {
  std::string members;
  for (const LogField& field : fields) {
    const auto [text, is_literal] = field.format_value();
    members += fmt::format(R"({}"{}":{})", members.empty() ? "" : ",", field.get_name(),
                           is_literal ? text : quote_text(text));
  }
  return members;
}

// Writes the keys node, event and fields. log_event passes the event as the function name; a line
// that was given to spdlog directly has none.
class EventFormatter final : public spdlog::custom_flag_formatter {
 public:
  explicit EventFormatter(std::string node_name) : node_name_(std::move(node_name)) {}

  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const std::string_view payload(message.payload.data(), message.payload.size());
    const char* event = message.source.funcname;
    fmt::format_to(std::back_inserter(output), R"("node":{},"event":"{}","fields":{{{}}})",
                   quote_text(node_name_), event != nullptr ? event : "message",
                   event != nullptr ? std::string(payload) : R"("text":)" + quote_text(payload));
  }

  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<EventFormatter>(node_name_);
  }

 private:
  std::string node_name_;
};

}  // namespace

void log_event(LogLevel level, const char* event, LogFields fields) {
  spdlog::logger& logger = *spdlog::default_logger_raw();
  const auto spdlog_level = kSpdlogLevels.at(static_cast<size_t>(level));
  if (!logger.should_log(spdlog_level)) return;
  const std::string payload =
      is_json_enabled ? format_json_fields(fields) : event + format_text_fields(fields);
  logger.log(spdlog::source_loc{"", 0, event}, spdlog_level, spdlog::string_view_t(payload));
}

void enable_json_log(const std::string& node_name) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<EventFormatter>('*', node_name)
      .set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l",%*})");
  spdlog::default_logger_raw()->set_formatter(std::move(formatter));
  is_json_enabled = true;
}

void set_log_level(LogLevel level) {
  spdlog::set_level(kSpdlogLevels.at(static_cast<size_t>(level)));
}

}  // namespace pagestore
