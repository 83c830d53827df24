#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/json.h"
#include "base/result.h"

namespace pagestore {

struct HttpServerRequest {
  std::string method;
  std::string target;                          // As it was sent: "/a%2Fb?c=d".
  std::string path;                            // Not decoded: "/a%2Fb".
  std::vector<std::string> segments;           // Decoded: {"a/b"}.
  std::map<std::string, std::string> query;    // Decoded.
  std::map<std::string, std::string> headers;  // By lower-case name.
  std::string body;
  bool uses_tls = false;

  // Sets target, path, segments and query. Fails for a repeated parameter.
  Status set_target(std::string_view text);
  // Returns an empty string for a missing header.
  [[nodiscard]] std::string get_header(const std::string& name) const;
};

struct HttpServerResponse {
  unsigned status = 200;
  std::string content_type;
  std::string body;
  std::map<std::string, std::string> headers;
};

// The body is {"error": {"code", "message"}}. By default, the error's code selects the status.
[[nodiscard]] HttpServerResponse make_error_response(const Error& error);
[[nodiscard]] HttpServerResponse make_error_response(const Error& error, unsigned status);
[[nodiscard]] HttpServerResponse make_json_response(const Json& document, unsigned status = 200);

}  // namespace pagestore
