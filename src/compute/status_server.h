#pragma once

#include "http/http_server.h"

namespace pagestore::compute {

// Serves /health and /metrics without TLS.
Result<std::unique_ptr<HttpServer>> start_status_server(const std::string& host, uint16_t port);

}  // namespace pagestore::compute
