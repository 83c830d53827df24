#include "base/lsn.h"

#include <charconv>

namespace pagestore {
namespace {

bool parse_half(std::string_view text, uint32_t& half) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), half, 16);
  return error == std::errc() && end == text.end();
}

}  // namespace

std::string to_string(Lsn lsn) {
  return fmt::format("{:X}/{:X}", lsn.value >> 32, static_cast<uint32_t>(lsn.value));
}

Result<Lsn> parse_lsn(std::string_view text) {
  const size_t separator = text.find('/');
  uint32_t high = 0;
  uint32_t low = 0;
  if (separator == std::string_view::npos || !parse_half(text.substr(0, separator), high) ||
      !parse_half(text.substr(separator + 1), low)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "LSN '{}' is not two hexadecimal 32-bit numbers such as 0/16B3748", text);
  }
  return Lsn{(static_cast<uint64_t>(high) << 32) | low};
}

}  // namespace pagestore
