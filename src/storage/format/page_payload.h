// The stored form of a page in an image or an imported piece: either its kPageSize bytes, or the
// 16-bit offset and length of a run of zeros, and then all other bytes.
#pragma once

#include "base/bytes.h"
#include "base/page_key.h"

namespace pagestore::storage {

// page has kPageSize bytes.
void append_page_payload(Bytes& output, ByteSpan page);

// Returns false if payload is malformed.
[[nodiscard]] bool decode_page_payload(ByteSpan payload, Page& page);

}  // namespace pagestore::storage
