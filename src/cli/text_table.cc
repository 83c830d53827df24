#include "cli/text_table.h"

#include <absl/strings/ascii.h>

#include <nlohmann/json.hpp>

namespace pagestore {
namespace {

std::string format_cell(const Json& value) {
  if (value.is_array() && !value.empty()) {
    std::vector<std::string> elements;
    for (const Json& element : value) elements.push_back(format_cell(element));
    return fmt::format("{}", fmt::join(elements, ","));
  }
  const std::string text = value.is_string()
                               ? value.get<std::string>()
                               : value.dump(-1, ' ', false, Json::error_handler_t::replace);
  return value.empty() || text.empty() ? "-" : text;
}

}  // namespace

std::string format_table(const Json& rows, const std::vector<std::string>& column_names) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const std::string& name : column_names) {
    std::vector<std::string> cells{absl::AsciiStrToUpper(name)};
    for (const Json& row : rows) cells.push_back(format_cell(row.at(name)));
    const size_t width = std::ranges::max(cells, {}, &std::string::size).size();
    for (size_t index = 0; index < cells.size(); ++index) {
      lines[index] +=
          name == column_names.back() ? cells[index] : fmt::format("{:{}}  ", cells[index], width);
    }
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

}  // namespace pagestore
