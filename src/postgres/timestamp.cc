#include "postgres/timestamp.h"

#include <absl/time/time.h>

#include <algorithm>

namespace pagestore::postgres {
namespace {

constexpr absl::Time kEpoch = absl::FromUnixSeconds(946'684'800);

Timestamp convert_time(absl::Time time) { return {absl::ToInt64Microseconds(time - kEpoch)}; }

}  // namespace

Timestamp make_timestamp(int64_t unix_time) {
  return convert_time(absl::FromUnixSeconds(unix_time));
}

std::string to_string(Timestamp timestamp) {
  return absl::FormatTime("%Y-%m-%d %H:%M:%E*S+00",
                          kEpoch + absl::Microseconds(timestamp.microseconds), absl::UTCTimeZone());
}

Result<Timestamp> parse_timestamp(std::string_view text) {
  std::string normalized_text(text);
  std::ranges::replace(normalized_text, ',', '.');  // As `date -Ins` prints the fraction.
  // A space in a format matches any amount of white space.
  for (const char* format :
       {"%Y-%m-%d %H:%M:%E*S %Ez", "%Y-%m-%d%ET%H:%M:%E*S %Ez", "%Y-%m-%d %H:%M:%E*S UTC",
        "%Y-%m-%d %H:%M:%E*S GMT", "%Y-%m-%d %H:%M GMT", "%Y-%m-%d %H:%M %Ez",
        "%Y-%m-%d%ET%H:%M %Ez", "%Y-%m-%d %H:%M UTC"}) {
    if (absl::Time time; absl::ParseTime(format, normalized_text, &time, nullptr)) {
      return convert_time(time);
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' is not a timestamp with a UTC offset, such as '2027-01-06 08:19:24.5+01'",
                    text);
}

}  // namespace pagestore::postgres
