// PostgreSQL's timestamp with time zone.
#pragma once

#include <chrono>
#include <compare>
#include <string>
#include <string_view>

#include "base/result.h"

namespace pagestore::postgres {

struct Timestamp {
  int64_t microseconds = 0;  // Since 2000-01-01 UTC.

  friend constexpr auto operator<=>(Timestamp, Timestamp) = default;
};

// A time in pg_control is too low by at most this: it is read from a coarse clock, and rounded down
// to seconds.
constexpr std::chrono::microseconds kMaxCheckpointTimeError{1'100'000};

[[nodiscard]] Timestamp make_timestamp(int64_t unix_time);

// Returns, for example, "2027-01-06 08:19:24.5+00".
[[nodiscard]] std::string to_string(Timestamp timestamp);

// Parses the ISO output of PostgreSQL, or RFC 3339. The UTC offset is required.
Result<Timestamp> parse_timestamp(std::string_view text);

}  // namespace pagestore::postgres

PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::postgres::Timestamp);
