// Where S3 credentials come from. A source contacts only an address that the environment names.
#pragma once

#include <functional>

#include "net/http_client.h"
#include "runtime/task.h"

namespace pagestore {

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Empty for long-term keys.
  std::optional<uint64_t> expiry_unix_ms;

  friend bool operator==(const S3Credentials&, const S3Credentials&) = default;
};

// Makes one attempt to obtain the current credentials. No error message contains a secret.
using S3CredentialSource = std::function<Task<Result<S3Credentials>>(Scheduler&, HttpClient&)>;

// Exactly one member is set.
struct S3CredentialOptions {
  S3Credentials constant_credentials;
  S3CredentialSource source;
};

// Selects the first of these that is set, and performs no I/O:
//
//   AWS_ACCESS_KEY_ID                   with AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN
//   AWS_WEB_IDENTITY_TOKEN_FILE         with AWS_ROLE_ARN and AWS_ENDPOINT_URL_STS
//   AWS_SHARED_CREDENTIALS_FILE         with AWS_PROFILE
//   AWS_CONTAINER_CREDENTIALS_FULL_URI  with AWS_CONTAINER_AUTHORIZATION_TOKEN or ..._TOKEN_FILE
//   AWS_CONTAINER_CREDENTIALS_RELATIVE_URI
//   AWS_EC2_METADATA_SERVICE_ENDPOINT
Result<S3CredentialOptions> read_s3_credential_environment();

// Returns the URL that one of the two container variables names, or an empty string.
Result<std::string> get_container_credentials_url();

// Returns the URL in variable_name or else in AWS_ENDPOINT_URL, without a trailing slash.
Result<std::string> get_aws_endpoint(const char* variable_name);

}  // namespace pagestore
