#pragma once

#include <compare>
#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "base/result.h"

namespace pagestore {

// A byte position in a PostgreSQL WAL stream. A change is identified by the end LSN of its record.
struct Lsn {
  uint64_t value = 0;

  friend constexpr auto operator<=>(Lsn, Lsn) = default;
  friend constexpr Lsn operator+(Lsn lsn, uint64_t byte_count) { return {lsn.value + byte_count}; }
  friend constexpr Lsn operator-(Lsn lsn, uint64_t byte_count) { return {lsn.value - byte_count}; }
  friend constexpr uint64_t operator-(Lsn left, Lsn right) { return left.value - right.value; }
};

constexpr Lsn kMaxLsn{std::numeric_limits<uint64_t>::max()};

// Returns PostgreSQL's notation, for example "0/16B3748".
[[nodiscard]] std::string to_string(Lsn lsn);

// Parses PostgreSQL's notation in either letter case.
Result<Lsn> parse_lsn(std::string_view text);

}  // namespace pagestore

PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::Lsn);
