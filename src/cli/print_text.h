#pragma once

#include <fmt/format.h>

#include <cstdio>

namespace pagestore {

// As fmt::print, which throws if the disk is full or the terminal or pipe is closed. This only sets
// the error indicator of stream.
template <typename... Arguments>
void print_text(std::FILE* stream, fmt::format_string<Arguments...> format,
                Arguments&&... arguments) {
  const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
  std::fwrite(text.data(), 1, text.size(), stream);
}

}  // namespace pagestore
