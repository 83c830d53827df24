// AWS Signature Version 4. libcurl 7.88 sorts a header after another whose name it prefixes, so
// that S3 refuses each request with x-amz-server-side-encryption and its key ID.
#pragma once

#include <ctime>

#include "net/http_client.h"

namespace pagestore {

// Returns the headers Host, x-amz-date and Authorization. They sign request.headers, which have
// distinct names, but not the body. The parameters of the query are sorted, and each has a '='.
[[nodiscard]] std::vector<std::string> make_signature_headers(const HttpRequest& request,
                                                              const AwsSigning& signing,
                                                              std::time_t time);

}  // namespace pagestore
