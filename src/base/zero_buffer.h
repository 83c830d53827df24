#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace pagestore {

[[nodiscard]] inline Buffer make_zero_buffer(size_t byte_count) {
  Bytes bytes(byte_count);
  std::fill_n(bytes.data(), byte_count, 0);
  return Buffer(std::move(bytes));
}

}  // namespace pagestore
