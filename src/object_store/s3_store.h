#pragma once

#include "object_store/object_store.h"
#include "object_store/s3_credential_source.h"

namespace pagestore {

struct S3Options {
  std::string url;  // http(s)://HOST[:PORT]/BUCKET[/PREFIX]. The bucket exists.
  S3CredentialOptions credentials;
  // No attempt starts later than this after the call.
  Duration retry_duration = 10s;
  std::string ca_file;  // Empty selects the system's authorities.
  std::string region = "us-east-1";
  bool is_virtual_hosted = false;  // Requests go to BUCKET.HOST, and not to HOST/BUCKET.
  // The server-side encryption that each write asks for. Empty selects the bucket's default.
  std::string encryption;
  std::string kms_key_id;
};

// Both return kInvalidArgument for a malformed URL, and do not contact the server.
Status check_s3_url(const std::string& url);
Result<std::unique_ptr<ObjectStore>> open_s3_store(Runtime& runtime, S3Options options);
// For the simulator.
Result<std::unique_ptr<ObjectStore>> open_s3_store(Runtime& runtime, S3Options options,
                                                   std::unique_ptr<HttpClient> http_client);

// Returns true if error is that of a response other than NoSuchKey and NoSuchBucket.
[[nodiscard]] bool is_s3_refusal(const Error& error);

}  // namespace pagestore
