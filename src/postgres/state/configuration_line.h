// The syntax of PostgreSQL's configuration files.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace pagestore::postgres {

struct ConfigurationLine {
  std::string_view text;        // With its line break.
  std::string name;             // In lower case. Empty for a comment or a blank line.
  std::string value;            // Without quotes. A backslash escape becomes its second character.
  std::string_view assignment;  // The part of text from the name to the end of the value.
};

[[nodiscard]] std::vector<ConfigurationLine> parse_configuration_lines(std::string_view content);

}  // namespace pagestore::postgres
