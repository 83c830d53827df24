// What the images of stock WAL prove about the page that precedes their record.
#pragma once

#include "postgres/block_change.h"

namespace pagestore::postgres {

// Returns true if one of the following checks can fail for change. Only applied images
// of main forks qualify, so FSM and VM images are never evidence.
[[nodiscard]] bool has_before_evidence(const BlockChange& change);

// Returns true for Heap2/VISIBLE. Whether it sets the heap page's pd_lsn depends on wal_log_hints
// of the server that writes or replays it, so a promoted standby need not agree with its primary.
[[nodiscard]] bool is_visible_record(const BlockChange& change);

// Returns the error for a page whose evidence neither confirms nor contradicts its FSM updates. For
// a heap page, its reason is kUnconfirmedFreeSpace.
[[nodiscard]] Failure make_mismatch_error(std::string_view cause, const PageKey& key,
                                          const Page& page);

// Returns kHeapId or kBtreeId, or nullopt for every other page.
[[nodiscard]] std::optional<uint8_t> find_page_manager(const Page& page);

// Returns true if primary_page is a heap or B-tree page, and page fails the comparison that
// check_hint_image would make with an image of it.
[[nodiscard]] bool contradicts_primary_page(const PageKey& key, Page page, Page primary_page);

// Returns true if both are heap pages, and their free space differs.
[[nodiscard]] bool has_different_free_space(const Page& page, const Page& expected_page);

// In these functions, page is the replayed page before change, and does not derive from a base
// backup. They return kCorruption for a mismatch, and succeed if change has no such evidence or
// page is neither a heap nor a B-tree page.

// An image holds the primary's previous pd_lsn. A higher one than that of page means that replay
// has missed a record. A lower one is legal: concurrent hint images need not set pd_lsn. So is
// one up to visible_lsn, the end of the page's last replayed Heap2/VISIBLE record.
Status check_previous_lsn(const BlockChange& change, const Page& page, Lsn visible_lsn);

// An FPI_FOR_HINT record changes nothing, so its image equals page after mask_primary_page.
Status check_hint_image(const BlockChange& change, const Page& page);

// The image in a Heap or Heap2 record includes that record's change, but only Heap/INPLACE changes
// the data of a tuple. Compares the data of each tuple that both pages have.
Status check_tuple_image(const BlockChange& change, const Page& page);

}  // namespace pagestore::postgres
