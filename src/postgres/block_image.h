#pragma once

#include "postgres/wal_record.h"

namespace pagestore::postgres {

// Decompresses image into page and zeroes its hole. Leaves pd_lsn as logged. Returns false, with
// page unspecified, if the image is malformed.
[[nodiscard]] bool restore_image(const BlockImage& image, Page& page);

}  // namespace pagestore::postgres
