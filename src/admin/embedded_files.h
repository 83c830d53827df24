#pragma once

#include <optional>

#include "http/http_message.h"

namespace pagestore {

// Returns a file of the status page, or the OpenAPI file. None contains data of the cluster.
[[nodiscard]] std::optional<HttpServerResponse> find_embedded_file(std::string_view path);

}  // namespace pagestore
