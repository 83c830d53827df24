#include "object_store/object_store.h"

#include <cstdlib>

#include "base/error_reason.h"
#include "object_store/directory_store.h"
#include "object_store/s3_store.h"
#include "object_store/store_location.h"

namespace pagestore {

namespace {

std::string get_environment_variable(const char* name, const char* default_value = "") {
  const char* value = std::getenv(name);
  return value == nullptr || *value == '\0' ? default_value : value;
}

}  // namespace

bool is_store_full(const Error& error) { return error.reason == ErrorReason::kNoSpace; }

Result<std::unique_ptr<ObjectStore>> open_object_store(Runtime& runtime,
                                                       const std::string& location) {
  RETURN_IF_ERROR(check_store_location(location));
  if (!is_store_url(location)) return open_directory_store(runtime, location);
  const AwsSigning signing{.access_key_id = get_environment_variable("AWS_ACCESS_KEY_ID"),
                           .secret_access_key = get_environment_variable("AWS_SECRET_ACCESS_KEY"),
                           .region = get_environment_variable("AWS_REGION", "us-east-1"),
                           .service = "s3"};
  ASSIGN_OR_RETURN(auto store,
                   open_s3_store(runtime, {.url = location,
                                           .signing = signing,
                                           .ca_file = get_environment_variable("AWS_CA_BUNDLE")}));
  if (signing.access_key_id.empty() || signing.secret_access_key.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set: location={}",
                      location);
  }
  return store;
}

}  // namespace pagestore
