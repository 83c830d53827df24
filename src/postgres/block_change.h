// The part of a WAL record that one page needs, and its redo.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/result.h"
#include "postgres/wal_cursor.h"
#include "postgres/wal_record.h"

namespace pagestore::postgres {

struct BlockTag {
  uint8_t id = 0;
  BlockNumber block = 0;
};

// Spans borrow from the record or the encoding that the change was made from.
struct BlockChange {
  uint16_t major_version = 0;
  bool has_hint_logging = false;
  bool has_imageless_hints = false;  // As in WalCursor. Stored only with an image.
  Lsn end_lsn;
  uint32_t transaction_id = 0;
  uint8_t resource_manager = 0;
  uint8_t info = 0;
  ByteSpan main_data;
  BlockReference block;  // The page to change.
  // Every reference of the record, block included; only block for an XLOG record.
  absl::InlinedVector<BlockTag, 4> tags;

  // Returns the block number of reference id, if the record has it.
  [[nodiscard]] std::optional<BlockNumber> find_block(uint8_t id) const {
    for (const BlockTag& tag : tags) {
      if (tag.id == id) return tag.block;
    }
    return std::nullopt;
  }
};

[[nodiscard]] BlockChange make_block_change(const WalCursor& cursor, const WalRecord& record,
                                            size_t block_index);

// Appends the stored form of make_block_change(cursor, record, block_index), without the page key
// and the LSN. Returns the appended bytes.
ByteSpan append_block_change(Bytes& output, const WalCursor& cursor, const WalRecord& record,
                             size_t block_index);

// Returns an upper bound of the bytes that append_block_change appends.
[[nodiscard]] size_t get_max_change_size(const WalRecord& record, size_t block_index);

// The bit of the stored form's first byte that announces an image.
constexpr uint8_t kHasImage = 0x04;

// Returns true if the stored form of a change has an image, applied or not.
[[nodiscard]] inline bool has_encoded_image(ByteSpan bytes) {
  return !bytes.empty() && (bytes[0] & kHasImage) != 0;
}

// Inverts append_block_change. Returns kCorruption for malformed bytes.
Result<BlockChange> decode_block_change(ByteSpan bytes, const PageKey& key, Lsn end_lsn);

// Returns true if redo of the stored form of a change can have an fsm_value, on some page.
[[nodiscard]] bool can_update_fsm(ByteSpan bytes);

struct RedoResult {
  // The value that stock recovery writes to this heap page's free space map slot, if any.
  std::optional<uint8_t> fsm_value;
};

// Applies change to page as stock recovery does. An absent page is passed as all zeros.
// Returns kNotFound, with page unchanged, if the change needs a previous page and page is all
// zeros. Returns kCorruption, with page unspecified, if the change is impossible on page. Has no
// undefined behavior for any change and any page. Thread-safe.
Result<RedoResult> redo_block(const BlockChange& change, Page& page);

}  // namespace pagestore::postgres
