#pragma once

#include "net/http_client.h"
#include "object_store/object_store.h"

namespace pagestore {

struct S3Options {
  std::string url;  // http(s)://HOST[:PORT]/BUCKET[/PREFIX]. The bucket exists.
  AwsSigning signing;
  // No attempt starts later than this after the call.
  Duration retry_duration = 10s;
  std::string ca_file;  // Empty selects the system's authorities.
};

// Returns kInvalidArgument for a malformed URL. Does not contact the server.
Result<std::unique_ptr<ObjectStore>> open_s3_store(Runtime& runtime, S3Options options);

}  // namespace pagestore
