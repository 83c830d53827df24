#include "config/table_reader.h"

#include <algorithm>

#include "base/blocking_file.h"

namespace pagestore {
namespace {

constexpr uint64_t kMaxFileBytes = 16 * kMiB;

}  // namespace

Result<toml::table> parse_toml(std::string_view text, const std::string& source_name) {
  if (text.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: contains NUL bytes, as UTF-16 does; save it as UTF-8", source_name);
  }
  try {
    return toml::parse(text, source_name);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", source_name,
                      error.source().begin.line, error.description());
  }
}

Result<toml::table> load_toml_file(const std::string& path) {
  ASSIGN_OR_RETURN(const BlockingFile file, BlockingFile::open(path));
  ASSIGN_OR_RETURN(const uint64_t byte_count, file.get_size());
  if (byte_count > kMaxFileBytes) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} bytes; the limit is {}", path,
                      byte_count, kMaxFileBytes);
  }
  ASSIGN_OR_RETURN(const Bytes content, read_whole_file(path));
  return parse_toml(to_text(content), path);
}

TableReader::~TableReader() {
  for (const auto& [key, node] : table_) {
    if (std::ranges::find(known_keys_, key.str()) != known_keys_.end()) continue;
    report_error(key.str(),
                 fmt::format("is unknown; the keys here are {}", fmt::join(known_keys_, ", ")));
  }
}

const toml::node* TableReader::find_node(std::string_view key) {
  if (std::ranges::find(known_keys_, key) == known_keys_.end()) known_keys_.push_back(key);
  return table_.get(key);
}

std::optional<double> TableReader::find_number(std::string_view key, bool is_integer,
                                               double minimum, double maximum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return std::nullopt;
  const bool has_type = is_integer ? node->is_integer() : node->is_number();
  const std::optional<double> number = has_type ? node->value<double>() : std::nullopt;
  if (number && *number >= minimum && *number <= maximum) return number;
  report_error(key,
               fmt::format("must be {} between {} and {}{}", is_integer ? "an integer" : "a number",
                           minimum, maximum, number ? fmt::format(", but is {}", *number) : ""));
  return std::nullopt;
}

std::optional<bool> TableReader::find_boolean(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return std::nullopt;
  if (!node->is_boolean()) report_error(key, "must be true or false");
  return node->value<bool>();
}

void TableReader::read_string(std::string_view key, std::string& value) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  value = node->value_or(std::string());
  if (value.empty()) report_error(key, "must be a non-empty string");
}

std::optional<size_t> TableReader::find_choice(std::string_view key,
                                               std::span<const std::string_view> choices) {
  std::string value;
  read_string(key, value);
  if (value.empty()) return std::nullopt;
  const auto found = std::ranges::find(choices, value);
  if (found != choices.end()) return found - choices.begin();
  report_error(key, fmt::format("is '{}', but must be one of {}", value, fmt::join(choices, ", ")));
  return std::nullopt;
}

TableReader TableReader::open_table(std::string_view key) {
  static const toml::table empty_table;
  const toml::node* node = find_node(key);
  const toml::table* table = node != nullptr ? node->as_table() : nullptr;
  if (node != nullptr && table == nullptr) report_error(key, "must be a table");
  return {table != nullptr ? *table : empty_table, fmt::format("{}{}.", key_prefix_, key), status_};
}

void TableReader::require_key(std::string_view key) {
  if (!table_.contains(key)) report_error(key, "is required");
}

void TableReader::report_error(std::string_view key, std::string_view problem) {
  if (!status_) return;
  const toml::node* node = table_.get(key);
  const toml::source_region& source = node != nullptr ? node->source() : table_.source();
  status_ =
      make_error(ErrorCode::kInvalidArgument, "{}:{}: {}{} {}", source.path ? *source.path : "",
                 source.begin.line, key_prefix_, key, problem);
}

}  // namespace pagestore
