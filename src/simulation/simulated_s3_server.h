// The requests of the S3 API that the S3 store sends, on a map of objects.
#pragma once

#include "net/http_client.h"

namespace pagestore {

constexpr const char* kSimulatedBucketUrl = "http://s3.invalid/pages";

// Returns true for the requests that S3 prices highest: PUT, COPY, POST and LIST.
[[nodiscard]] bool is_s3_write_or_listing(const HttpRequest& request);

// Checks no signature, ignores body_path, and takes no upload in parts.
[[nodiscard]] HttpResponse execute_s3_request(std::map<std::string, Buffer>& objects,
                                              const HttpRequest& request);

}  // namespace pagestore
