// The syntax of --object-store.
#pragma once

#include <string>

#include "base/result.h"

namespace pagestore {

[[nodiscard]] bool is_store_url(std::string_view location);

// Replaces the scheme of s3://BUCKET[/PREFIX] by the endpoint in AWS_ENDPOINT_URL_S3 or
// AWS_ENDPOINT_URL, which has no default. Returns any other location unchanged.
Result<std::string> resolve_store_url(const std::string& location);

// Accepts an S3 URL, and a path that cannot be a mistyped one: it starts with "/", "./" or "../",
// or already has a store. Contacts no server.
Status check_store_location(const std::string& location);

}  // namespace pagestore
