#pragma once

#include <algorithm>

#include "base/page_key.h"

namespace pagestore::compute {

struct BlockRange {
  BlockNumber first = 0;
  BlockNumber end = 0;

  friend bool operator==(const BlockRange&, const BlockRange&) = default;
};

// Detects a sequential reader of one file. The kernel's own read-ahead of 128 KiB covers too little
// of a round trip to the store.
class ReadAhead {
 public:
  // Returns the blocks to fetch ahead of read. The window is as large as the sequence so far.
  [[nodiscard]] BlockRange plan_fetch(BlockRange read, BlockNumber file_block_count,
                                      BlockNumber max_window_size) {
    if (read.first > sequence_.end + kMaxGap || read.end + kMaxGap < sequence_.end) {
      sequence_ = read;
      planned_end_ = 0;
      return {};
    }
    sequence_.end = std::max(sequence_.end, read.end);
    const BlockNumber sequence_size = sequence_.end - sequence_.first;
    const BlockNumber window_size = std::min(sequence_size, max_window_size);
    const BlockNumber first = std::max(planned_end_, sequence_.end);
    if (sequence_size < kMinSequenceSize || first - sequence_.end > window_size * 3 / 4) return {};
    planned_end_ = std::max(first, std::min(sequence_.end + window_size, file_block_count));
    return {first, planned_end_};
  }

 private:
  // The kernel's requests can arrive out of order, and omit the pages that it has.
  static constexpr BlockNumber kMaxGap = 16;
  static constexpr BlockNumber kMinSequenceSize = 48;

  BlockRange sequence_;
  BlockNumber planned_end_ = 0;
};

}  // namespace pagestore::compute
