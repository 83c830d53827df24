// The syntax of --object-store.
#pragma once

#include <string>

#include "base/result.h"

namespace pagestore {

[[nodiscard]] bool is_store_url(std::string_view location);

// Accepts an S3 URL, and a path that cannot be a mistyped one: it starts with "/", "./" or "../",
// or already has a store. Contacts no server.
Status check_store_location(const std::string& location);

}  // namespace pagestore
