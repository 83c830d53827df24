// PostgreSQL's data page checksum.
#pragma once

#include "base/bytes.h"
#include "base/page_key.h"

namespace pagestore::postgres {

// Sets pd_checksum in each of the consecutive pages, the first of which is block first_block of its
// fork. A page that has never been initialized has no checksum and is left unchanged.
void set_page_checksums(BlockNumber first_block, MutableByteSpan pages);

}  // namespace pagestore::postgres
