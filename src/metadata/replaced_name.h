// The name that `metadata recover --from-archive` gives to a database that it replaces. The
// database takes no commits while it has that name, and a rename puts it back in use.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "metadata/records.h"

namespace pagestore {

[[nodiscard]] inline std::string make_replaced_suffix(DatabaseId database_id) {
  return fmt::format("-lost-{}", database_id);
}

[[nodiscard]] inline bool is_replaced_name(std::string_view name, DatabaseId database_id) {
  return name.ends_with(make_replaced_suffix(database_id));
}

}  // namespace pagestore
