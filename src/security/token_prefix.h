// Recognizes a token in the place of another value, so that no error message quotes it.
#pragma once

#include <string_view>

namespace pagestore {

// The base64url form of `{"`, with which the header of a token starts.
constexpr std::string_view kTokenPrefix = "eyJ";

[[nodiscard]] inline bool has_token_prefix(std::string_view text) {
  return text.starts_with(kTokenPrefix);
}

}  // namespace pagestore
