#include "object_store/object_store.h"

#include "base/environment.h"
#include "base/error_reason.h"
#include "object_store/directory_store.h"
#include "object_store/s3_store.h"
#include "object_store/store_location.h"

namespace pagestore {

bool is_store_full(const Error& error) { return error.reason == ErrorReason::kNoSpace; }

Result<std::unique_ptr<ObjectStore>> open_object_store(Runtime& runtime,
                                                       const std::string& location) {
  RETURN_IF_ERROR(check_store_location(location));
  if (!is_store_url(location)) return open_directory_store(runtime, location);
  S3Options options{.ca_file = get_environment_variable("AWS_CA_BUNDLE")};
  ASSIGN_OR_RETURN(options.url, resolve_store_url(location));
  ASSIGN_OR_RETURN(options.credentials, read_s3_credential_environment());
  options.region = get_environment_variable(
      "AWS_REGION", get_environment_variable("AWS_DEFAULT_REGION", options.region));
  return open_s3_store(runtime, std::move(options));
}

}  // namespace pagestore
