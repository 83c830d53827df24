// Recognizes a token in the place of another value, so that no error message quotes it.
#pragma once

#include <string_view>

namespace pagestore {

// Returns true if text starts with the base64url form of `{"`, as the header of a token does.
[[nodiscard]] inline bool has_token_prefix(std::string_view text) {
  return text.starts_with("eyJ");
}

}  // namespace pagestore
