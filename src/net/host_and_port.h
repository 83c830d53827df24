#pragma once

#include <string>

#include "base/result.h"

namespace pagestore {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

Result<HostAndPort> parse_address(const std::string& address);

}  // namespace pagestore
