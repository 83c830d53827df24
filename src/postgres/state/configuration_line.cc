#include "postgres/state/configuration_line.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace pagestore::postgres {
namespace {

// Removes the value from the start of text.
std::string take_value(std::string_view& text) {
  if (!text.starts_with('\'')) {
    std::string value(text.substr(0, text.find_first_of(" \t\r\n#")));
    text.remove_prefix(value.size());
    return value;
  }
  std::string value;
  for (text.remove_prefix(1); !text.empty(); text.remove_prefix(1)) {
    if (text.starts_with("''") || (text.size() > 1 && text.front() == '\\')) {
      text.remove_prefix(1);
    } else if (text.front() == '\'') {
      text.remove_prefix(1);
      break;
    }
    value += text.front();
  }
  return value;
}

ConfigurationLine parse_line(std::string_view text) {
  const size_t name_start = std::min(text.find_first_not_of(" \t\r"), text.size());
  const size_t name_end = std::min(text.find_first_of(" \t\r\n#='", name_start), text.size());
  const size_t value_start = std::min(text.find_first_not_of(" \t\r=", name_end), text.size());
  std::string_view remainder = text.substr(value_start);
  std::string value = take_value(remainder);
  return {text, absl::AsciiStrToLower(std::string(text.substr(name_start, name_end - name_start))),
          std::move(value), text.substr(name_start, text.size() - remainder.size() - name_start)};
}

}  // namespace

std::vector<ConfigurationLine> parse_configuration_lines(std::string_view content) {
  std::vector<ConfigurationLine> lines;
  while (!content.empty()) {
    const size_t size = std::min(content.find('\n'), content.size() - 1) + 1;
    lines.push_back(parse_line(content.substr(0, size)));
    content.remove_prefix(size);
  }
  return lines;
}

}  // namespace pagestore::postgres
