#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace pagestore {

// Starts to load the first cache lines of bytes. The CPU continues a longer sequence by itself.
inline void prefetch_bytes(ByteSpan bytes) {
  constexpr size_t kCacheLineBytes = 64;
  constexpr size_t kLineCount = 4;
  for (size_t index = 0; index < kLineCount; ++index) {
    __builtin_prefetch(bytes.data() + std::min(index * kCacheLineBytes, bytes.size()));
  }
}

}  // namespace pagestore
