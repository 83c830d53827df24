#pragma once

#include "tools/s3_model/object_table.h"

namespace pagestore::s3_model {

// Spreads objects over backends, so that the throughput grows with their number. The hash of a key
// selects the backend of its content. The hash of its first three components, such as
// BUCKET/databases/ID/, selects that of its index entry, so most listings ask one backend.
// An object is readable before it is listed, and both hold when its upload returns.
[[nodiscard]] std::unique_ptr<ObjectTable> make_partitioned_table(
    std::vector<std::unique_ptr<ObjectTable>> backends);

}  // namespace pagestore::s3_model
