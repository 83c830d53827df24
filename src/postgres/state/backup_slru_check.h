#pragma once

#include <filesystem>

#include "base/page_key.h"
#include "postgres/state/control_state.h"

namespace pagestore::postgres {

// Returns kCorruption if the backup in directory lacks a page of pg_xact, pg_multixact or
// pg_commit_ts that was in use at checkpoint, its start. Later records change such a page without
// initializing it, which would hide the loss. A restore leaves other missing pages missing.
// VACUUM can remove a segment during the backup, so no segment is required that precedes the oldest
// IDs of later_checkpoint.
Status check_current_slru_pages(const std::filesystem::path& directory,
                                const Checkpoint& checkpoint, const Checkpoint& later_checkpoint,
                                bool tracks_commit_timestamps);

// The pages of one SLRU directory that a backup has. The last range also covers all further ones.
struct SlruPageRange {
  BlockNumber first_page = 0;
  BlockNumber end_page = 0;
};
using SlruCoverage = std::array<SlruPageRange, 16>;

// If pg_control of a backup has a later checkpoint than its start, is a standby's, or does not
// explain an absent segment, only the WAL has the input of that check. The control page then has
// this structure at kOffset, and otherwise zeros.
struct StoredSlruCheck {
  static constexpr size_t kOffset = kPageSize / 2;

  Lsn start_lsn;
  Checkpoint start_checkpoint;              // Zeros until its record has been replayed.
  std::array<SlruCoverage, 4> coverages{};  // In the order of StateKind.
};
static_assert(std::has_unique_object_representations_v<StoredSlruCheck> &&
              sizeof(ControlState) <= StoredSlruCheck::kOffset);

[[nodiscard]] StoredSlruCheck make_stored_slru_check(const std::filesystem::path& directory,
                                                     Lsn start_lsn);

// Stores checkpoint in the StoredSlruCheck of control_page if it is the backup's first.
void record_start_checkpoint(const Checkpoint& checkpoint, Page& control_page);

// Returns true if control_page has a StoredSlruCheck with its start_checkpoint.
[[nodiscard]] bool has_stored_slru_check(ByteSpan control_page);
// As check_current_slru_pages, for such a page.
Status run_stored_slru_check(ByteSpan control_page, uint32_t oldest_member_offset,
                             bool tracks_commit_timestamps);

}  // namespace pagestore::postgres
