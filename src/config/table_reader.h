#pragma once

#include <toml++/toml.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace pagestore {

// Both accept CRLF line ends and a UTF-8 byte order mark. An error names the source and the line.
Result<toml::table> parse_toml(std::string_view text, const std::string& source_name);
Result<toml::table> load_toml_file(const std::string& path);

// Reads typed values from a TOML table. A missing key leaves its value unchanged. All readers of
// one document share a Status, which keeps the first error, with the file, the line and the key.
class TableReader {
 public:
  TableReader(const toml::table& table, std::string key_prefix, Status& status)
      : table_(table), key_prefix_(std::move(key_prefix)), status_(status) {}
  TableReader(const TableReader&) = delete;
  // Reports a key that no call has asked for.
  ~TableReader();

  // Returns nullptr for a missing key.
  const toml::node* find_node(std::string_view key);

  template <typename T>
  void read_number(std::string_view key, T& value, double minimum, double maximum) {
    if (const auto number = find_number(key, std::is_integral_v<T>, minimum, maximum)) {
      value = static_cast<T>(*number);
    }
  }
  template <typename T>
  void read_number(std::string_view key, std::optional<T>& value, double minimum, double maximum) {
    if (table_.contains(key)) value.emplace();
    T ignored_value{};
    read_number(key, value ? *value : ignored_value, minimum, maximum);
  }
  std::optional<double> find_number(std::string_view key, bool is_integer, double minimum,
                                    double maximum);
  std::optional<bool> find_boolean(std::string_view key);
  void read_string(std::string_view key, std::string& value);
  // Returns the index of the key's value in choices.
  std::optional<size_t> find_choice(std::string_view key,
                                    std::span<const std::string_view> choices);

  // Returns a reader of an empty table for a missing key.
  TableReader open_table(std::string_view key);
  // Calls read_element with a reader for each table of an array.
  template <typename Function>
  void read_tables(std::string_view key, Function read_element) {
    const toml::node* node = find_node(key);
    if (node == nullptr) return;
    if (!node->is_array_of_tables()) return report_error(key, fmt::format("must be [[{}]]", key));
    for (const toml::node& element : *node->as_array()) {
      TableReader reader(*element.as_table(), fmt::format("{}{}.", key_prefix_, key), status_);
      read_element(reader);
    }
  }

  void require_key(std::string_view key);
  void report_error(std::string_view key, std::string_view problem);

 private:
  const toml::table& table_;
  std::string key_prefix_;
  Status& status_;
  std::vector<std::string_view> known_keys_;
};

}  // namespace pagestore
