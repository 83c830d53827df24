#pragma once

#include <charconv>
#include <optional>
#include <string_view>

namespace pagestore {

// Returns nullopt unless all of text is the digits of a number that fits in T.
template <typename T>
[[nodiscard]] std::optional<T> parse_number(std::string_view text, int base = 10) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

}  // namespace pagestore
