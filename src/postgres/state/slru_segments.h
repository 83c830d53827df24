// Which files of pg_xact, pg_multixact and pg_commit_ts a restore writes, and from which pages.
#pragma once

#include <bitset>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "postgres/state/control_state.h"
#include "postgres/state/state_pages.h"

namespace pagestore::postgres {

struct SlruSegment {
  // Returns the path relative to the data directory.
  [[nodiscard]] std::string get_path() const;
  // Returns the state pages of the first stored_page_count pages.
  [[nodiscard]] std::vector<PageKey> list_keys() const;
  // pages are the concatenated pages of list_keys.
  [[nodiscard]] Bytes make_content(ByteSpan pages) const;
  // is_present has one element for each of list_keys. Returns the index of the first page that has
  // an ID in use but is not stored, because the base backup lacked it. The file must end before
  // that page, so that PostgreSQL reports it. Returns kCorruption if the file must have a later
  // page.
  Result<std::optional<BlockNumber>> find_missing_page(const std::vector<bool>& is_present) const;

  Slru slru;
  uint32_t number = 0;
  BlockNumber page_count = 0;
  // The other pages are zeros: the store can have a version from before an ID wraparound.
  BlockNumber stored_page_count = 0;
  std::bitset<kSlruPagesPerSegment> required_pages;
  bool is_last = false;  // The restored server assigns its next ID here.
};

// Each list covers the IDs from the oldest that a page can contain to the next that the restored
// server assigns, in that order. The store does not delete the pages of older IDs.

// Returns the segments of pg_xact and, if it is in use, of pg_commit_ts.
[[nodiscard]] std::vector<SlruSegment> list_transaction_segments(
    const ControlState& state, const Checkpoint& backup_checkpoint);
// Returns zeroed segments of pg_commit_ts for the prepared_ids that are in none of segments. A
// server that starts to track commit timestamps creates only the page of its next ID.
[[nodiscard]] std::vector<SlruSegment> list_prepared_timestamp_segments(
    std::span<const uint32_t> prepared_ids, std::span<const SlruSegment> segments);
[[nodiscard]] std::vector<SlruSegment> list_offset_segments(const ControlState& state);
[[nodiscard]] std::vector<SlruSegment> list_member_segments(const ControlState& state,
                                                            uint32_t oldest_offset);

// Zeroing a page of offsets keeps its first entry, which can be from before a wraparound if neither
// its ID nor the previous one was logged. Clears each such entry that is not between its neighbors.
void clear_stale_offsets(const ControlState& state, const SlruSegment& segment,
                         MutableByteSpan content);

// Returns the member offset of the oldest multixact in a segment of list_offset_segments, if any.
[[nodiscard]] std::optional<uint32_t> find_oldest_offset(const ControlState& state,
                                                         const SlruSegment& segment,
                                                         ByteSpan content);

enum class TransactionStatus : uint8_t { kInProgress, kCommitted, kAborted, kSubcommitted };

// Returns the key of the status page that has the transaction, and its status in that page.
[[nodiscard]] PageKey get_status_key(uint32_t transaction_id);
[[nodiscard]] TransactionStatus get_status(ByteSpan status_page, uint32_t transaction_id);

// Reads pg_xact of a data directory. Returns kInProgress if the entry cannot be read.
[[nodiscard]] TransactionStatus read_transaction_status(const std::filesystem::path& directory,
                                                        uint32_t transaction_id);

}  // namespace pagestore::postgres
