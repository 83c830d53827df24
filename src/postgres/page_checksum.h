// PostgreSQL's data page checksum.
#pragma once

#include "base/bytes.h"
#include "base/lsn.h"
#include "base/page_key.h"

namespace pagestore::postgres {

// The result does not depend on the page's own pd_checksum.
[[nodiscard]] uint16_t compute_page_checksum(const uint8_t* page, BlockNumber block);

// Sets pd_checksum in each of the consecutive pages, the first of which is block first_block of its
// fork. Skips a page that has never been initialized, or whose pd_lsn is below first_changed_lsn.
void set_page_checksums(BlockNumber first_block, MutableByteSpan pages, Lsn first_changed_lsn = {});

}  // namespace pagestore::postgres
