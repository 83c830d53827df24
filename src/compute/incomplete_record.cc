#include "compute/incomplete_record.h"

#include <fmt/format.h>

#include <sstream>

namespace pagestore::compute {

std::optional<IncompleteRecord> IncompleteRecord::parse_text(std::string_view text) {
  IncompleteRecord record;
  std::istringstream stream{std::string(text)};
  stream >> record.previous_end_lsn.value >> record.segment_end_lsn.value >> record.missing_size;
  return stream ? std::optional(record) : std::nullopt;
}

std::string IncompleteRecord::format_text() const {
  return fmt::format("{} {} {}\n", previous_end_lsn.value, segment_end_lsn.value, missing_size);
}

}  // namespace pagestore::compute
