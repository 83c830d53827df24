// The part of a heap page that determines its free space: the header and the line pointers.
#pragma once

#include <vector>

#include "postgres/block_change.h"

namespace pagestore::postgres {

// Typically 2 to 5% of a page. Empty if the page is unknown or cannot be a heap page.
class HeapOutline {
 public:
  void assign(const Page& page);

  // Returns true if a change of this resource manager can build a heap page without a previous one.
  [[nodiscard]] static bool can_start_with(const BlockChange& change);

  // Returns what redo_block returns on the whole page. Becomes empty, and returns nothing, if that
  // cannot be determined or the outline fails its CRC. is_base tells that change does not need the
  // previous page; otherwise the outline is not empty. scratch_page is overwritten.
  std::optional<RedoResult> redo(const BlockChange& change, bool is_base, Page& scratch_page);

  [[nodiscard]] bool is_empty() const { return bytes_.empty(); }
  [[nodiscard]] ByteSpan get_bytes() const { return bytes_; }
  [[nodiscard]] size_t get_allocated_bytes() const { return bytes_.capacity(); }

 private:
  std::vector<uint8_t> bytes_;
  uint32_t crc_ = 0;  // Of bytes_, which can stay in memory for as long as the process runs.
};

}  // namespace pagestore::postgres
