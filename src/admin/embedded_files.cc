#include "admin/embedded_files.h"

#include <array>

namespace pagestore {
namespace {

struct EmbeddedFile {
  const char* path;
  const char* content_type;
  const char* content;
};

constexpr auto kFiles = std::to_array<EmbeddedFile>({
    {
        "/",
        "text/html",
#include "embedded/index.html.inc"
    },
    {
        "/page.css",
        "text/css",
#include "embedded/page.css.inc"
    },
    {
        "/main.js",
        "text/javascript",
#include "embedded/main.js.inc"
    },
    {
        "/views.js",
        "text/javascript",
#include "embedded/views.js.inc"
    },
    {
        "/elements.js",
        "text/javascript",
#include "embedded/elements.js.inc"
    },
    {
        "/health.js",
        "text/javascript",
#include "embedded/health.js.inc"
    },
    {
        "/openapi.yaml",
        "application/yaml",
#include "embedded/openapi.yaml.inc"
    },
});

constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

}  // namespace

std::optional<HttpServerResponse> find_embedded_file(std::string_view path) {
  for (const EmbeddedFile& file : kFiles) {
    if (file.path != path) continue;
    return HttpServerResponse{.content_type = fmt::format("{}; charset=utf-8", file.content_type),
                              .body = file.content,
                              .headers = {{"Content-Security-Policy", kContentSecurityPolicy}}};
  }
  return std::nullopt;
}

}  // namespace pagestore
