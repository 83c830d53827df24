#include "object_store/object_store.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/environment.h"
#include "base/error_reason.h"
#include "base/quote.h"
#include "object_store/directory_store.h"
#include "object_store/s3_store.h"
#include "object_store/store_location.h"

namespace pagestore {
namespace {

Result<std::string> read_choice(const char* variable_name, std::vector<std::string_view> choices) {
  std::string value = get_environment_variable(variable_name);
  if (value.empty() || std::ranges::count(choices, value) != 0) return value;
  return make_error(ErrorCode::kInvalidArgument, "{}={} must be one of {}", variable_name,
                    quote_text(value), fmt::join(choices, ", "));
}

Status read_bucket_environment(S3Options& options) {
  ASSIGN_OR_RETURN(const std::string style,
                   read_choice("PAGESTORE_S3_ADDRESSING_STYLE", {"path", "virtual"}));
  options.is_virtual_hosted = style == "virtual";
  ASSIGN_OR_RETURN(options.encryption,
                   read_choice("PAGESTORE_S3_ENCRYPTION", {"AES256", "aws:kms", "aws:kms:dsse"}));
  options.kms_key_id = get_environment_variable("PAGESTORE_S3_KMS_KEY_ID");
  if (options.kms_key_id.empty()) return {};
  if (options.encryption.empty()) options.encryption = "aws:kms";
  if (options.encryption == "AES256") {
    return make_error(ErrorCode::kInvalidArgument,
                      "PAGESTORE_S3_KMS_KEY_ID cannot be used with PAGESTORE_S3_ENCRYPTION=AES256");
  }
  if (!std::ranges::all_of(options.kms_key_id, absl::ascii_isgraph)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "PAGESTORE_S3_KMS_KEY_ID={} must be the ID, ARN or alias of a key",
                      quote_text(options.kms_key_id));
  }
  return {};
}

}  // namespace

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
  RETURN_IF_ERROR(read_bucket_environment(options));
  return open_s3_store(runtime, std::move(options));
}

}  // namespace pagestore
