#pragma once

#include "base/metrics.h"

namespace pagestore::storage {

// Returns the counter of the bytes that are read from local files for `cause`.
inline Counter& get_read_bytes_counter(const std::string& cause) {
  return get_counter("storage_read_bytes_total", "Bytes read from local layer and cache files.",
                     {{"cause", cause}});
}

// Returns the counter of the reads of local layer files for `cause`.
inline Counter& get_read_operation_counter(const std::string& cause) {
  return get_counter("storage_read_operations_total", "Reads of local layer files.",
                     {{"cause", cause}});
}

}  // namespace pagestore::storage
