// Comparison of replayed pages.
#pragma once

#include "base/page_key.h"

namespace pagestore::postgres {

// Zeroes the bytes in which two correct replays may differ: pd_checksum, the range from pd_lower
// to pd_upper of a standard page outside the map forks, and fp_next_slot. An initialized empty map
// page becomes all zeros.
void mask_page(Fork fork, Page& page);

// Returns the CRC-32C of the masked page. This is the digest that a writer sends with its records.
[[nodiscard]] uint32_t compute_page_digest(Fork fork, const Page& page);

}  // namespace pagestore::postgres
