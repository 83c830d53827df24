#pragma once

#include <string>
#include <string_view>

namespace pagestore {

// Returns any bytes as a JSON string, in which U+FFFD replaces invalid UTF-8.
//
// It replaces the debug presentation of fmt, which the lint refuses: the instance that libspdlog
// exports aborts on text that ends within a UTF-8 sequence.
[[nodiscard]] std::string quote_text(std::string_view text);

}  // namespace pagestore
