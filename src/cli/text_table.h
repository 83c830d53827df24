#pragma once

#include <string>
#include <vector>

#include "cli/command.h"

namespace pagestore {

// Returns aligned columns with a heading line. rows is an array of objects, and column_names are
// the keys to show. Null appears as "-", and an array as a comma-separated list.
[[nodiscard]] std::string format_table(const Json& rows,
                                       const std::vector<std::string>& column_names);

}  // namespace pagestore
