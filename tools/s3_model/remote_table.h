// The protocol between a gateway and a backend: POST /_backend/METHOD?ARGUMENT=VALUE&..., with the
// methods and arguments of ObjectTable.
#pragma once

#include "http/http_message.h"
#include "tools/s3_model/object_table.h"

namespace pagestore::s3_model {

// address is the HOST:PORT of a server that calls serve_table_request.
Result<std::unique_ptr<ObjectTable>> make_remote_table(const std::string& address);

[[nodiscard]] HttpServerResponse serve_table_request(ObjectTable& table, HttpServerRequest request);

}  // namespace pagestore::s3_model
