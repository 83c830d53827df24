// Comparison of a replayed page with an image taken on the primary.
#pragma once

#include <optional>

#include "postgres/block_change.h"

namespace pagestore::postgres {

// Part of the error for a heap page whose free space differs from that of its image.
constexpr std::string_view kWrongFreeSpaceText = "has_wrong_free_space=true";

// Hides what a primary changes without WAL in a page of resource_manager: pd_lsn, pd_checksum, the
// free range, hint bits and command IDs. This is wider than mask_page, and would hide redo errors
// if it were used between two replays. journal/primary-masks.md derives each mask. Safe for any
// page content.
void mask_primary_page(uint8_t resource_manager, const PageKey& key, Page& page);

// pg_surgery removes a tuple without freeing its storage. Redo of the first insertion into the
// emptied page initializes it, so the tuples have other offsets until the next prune. Compacts both
// heap pages in that case. Call it before mask_primary_page.
void align_tuple_storage(Page& page, Page& primary_page);

// Returns true if change has a wal_consistency_checking image.
[[nodiscard]] inline bool has_verification_image(const BlockChange& change) {
  return !change.block.image.bytes.empty() && !change.block.image.is_applied;
}

// Compares page with the image of change, both masked as pages of resource_manager. Returns
// kCorruption with the first differing offset.
Status compare_with_image(const BlockChange& change, uint8_t resource_manager, const Page& page);

// Compares page, the result of redo_block(change), with the change's verification image. Returns
// kCorruption with the first differing offset. Succeeds if the page is newer than the change.
Status check_verification_image(const BlockChange& change, const Page& page);

}  // namespace pagestore::postgres
