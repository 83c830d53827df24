// The check that PostgreSQL makes when it reads a page, and the page that is stored in place of one
// that fails it.
#pragma once

#include <string>

#include "base/bytes.h"
#include "base/lsn.h"
#include "base/page_key.h"
#include "base/result.h"

namespace pagestore::postgres {

// Returns why PostgreSQL would report "invalid page" for this block, or an empty string.
[[nodiscard]] std::string find_page_defect(const Page& page, BlockNumber block,
                                           bool has_data_checksums);

// The marker has the highest pd_lsn, so redo leaves it unchanged until a full-page image or an
// initialization replaces it. A read of the marker fails.
[[nodiscard]] Page make_invalid_page_marker();
[[nodiscard]] bool is_invalid_page_marker(const Page& page);
[[nodiscard]] Failure make_invalid_page_error(const PageKey& key, Lsn lsn);

}  // namespace pagestore::postgres
