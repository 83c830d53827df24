// Fields that a message or a stored format has gained. One sequence of version numbers covers the
// wire protocol and all stored formats, so a struct can be part of several.
#pragma once

#include <cstdint>
#include <utility>

#include "base/version.h"

namespace pagestore {

// A field that only the encodings of kVersion and later contain. In earlier data it is T{}.
template <uint32_t kVersion, typename T>
class Since {
 public:
  static_assert(kVersion <= kCurrentVersion);
  static constexpr uint32_t kFirstVersion = kVersion;
  using value_type = T;  // NOLINT(readability-identifier-naming): as in std::optional.

  Since() = default;
  Since(T value) : value_(std::move(value)) {}

  T& operator*() { return value_; }
  const T& operator*() const { return value_; }
  T* operator->() { return &value_; }
  const T* operator->() const { return &value_; }

  friend bool operator==(const Since&, const Since&) = default;

 private:
  T value_{};
};

}  // namespace pagestore
