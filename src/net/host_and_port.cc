#include "net/host_and_port.h"

#include <charconv>

namespace pagestore {

Result<HostAndPort> parse_address(const std::string& address) {
  const size_t colon_index = address.rfind(':');
  if (colon_index != std::string::npos && colon_index != 0) {
    HostAndPort parsed{.host = address.substr(0, colon_index)};
    if (parsed.host.starts_with('[') && parsed.host.ends_with(']')) {
      parsed.host = parsed.host.substr(1, parsed.host.size() - 2);
    }
    const char* end = address.data() + address.size();
    const auto result = std::from_chars(address.data() + colon_index + 1, end, parsed.port);
    if (result.ec == std::errc() && result.ptr == end) return parsed;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "address must be HOST:PORT with a port of at most 65535: address=\"{}\"",
                    address);
}

}  // namespace pagestore
