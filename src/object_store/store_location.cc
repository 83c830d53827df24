#include "object_store/store_location.h"

#include <algorithm>
#include <filesystem>

#include "base/quote.h"
#include "object_store/s3_store.h"

namespace pagestore {
namespace {

// "//HOST/BUCKET" is a URL without its scheme, and "$" starts a variable that was not expanded.
bool is_explicit_path(std::string_view location) {
  if (location.starts_with("//") || location.find('$') != std::string_view::npos) return false;
  const std::string_view first_component = location.substr(0, location.find('/'));
  return location.starts_with('/') || first_component == "." || first_component == "..";
}

// Releases before 0.3.0 took every location without "://" for a directory.
bool has_store(const std::filesystem::path& directory) {
  std::error_code error;
  return !directory.empty() && (std::filesystem::is_directory(directory / "metadata", error) ||
                                std::filesystem::is_directory(directory / "databases", error));
}

}  // namespace

bool is_store_url(std::string_view location) {
  return location.find("://") != std::string_view::npos;
}

Result<std::string> resolve_store_url(const std::string& location) {
  constexpr std::string_view kScheme = "s3://";
  if (!location.starts_with(kScheme)) return location;
  RETURN_IF_ERROR(check_url_has_no_secret(location));
  const Result<std::string> endpoint = get_aws_endpoint("AWS_ENDPOINT_URL_S3");
  if (!endpoint) {
    return wrap_error(endpoint.error(), "for s3://BUCKET[/PREFIX], {}", endpoint.error().message);
  }
  // A path would be taken for the bucket.
  if (std::ranges::count(*endpoint, '/') != 2) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the S3 endpoint={} must be http(s)://HOST[:PORT], without a path",
                      *endpoint);
  }
  return *endpoint + "/" + location.substr(kScheme.size());
}

Status check_store_location(const std::string& location) {
  if (is_store_url(location)) {
    ASSIGN_OR_RETURN(const std::string url, resolve_store_url(location));
    return check_s3_url(url);
  }
  if (is_explicit_path(location) || has_store(location)) return {};
  RETURN_IF_ERROR(check_url_has_no_secret(location));
  return make_error(ErrorCode::kInvalidArgument,
                    "the object store location={} must be s3://BUCKET[/PREFIX], "
                    "http(s)://HOST[:PORT]/BUCKET[/PREFIX], "
                    "or a directory that starts with \"/\" or \"./\" and has no \"$\"",
                    quote_text(location));
}

}  // namespace pagestore
