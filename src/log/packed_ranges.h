#pragma once

#include <map>

#include "log/packed_rows.h"

namespace pagestore {

// Larger ranges save little more memory, and take longer to unpack.
constexpr size_t kPackedRangeRowCount = 64;

// Immutable rows by log index, in packed ranges. A Summary holds what is known of a whole range.
template <typename Row, typename Summary = std::monostate>
class PackedRanges {
 public:
  struct Range {
    uint64_t first_index = 0;
    uint64_t last_index = 0;
    uint64_t first_packed_index = 0;  // packed_rows also has the rows that have been erased.
    Buffer packed_rows;
    Summary summary;

    [[nodiscard]] Row get_row(uint64_t index) const {
      return unpack_rows<Row>(packed_rows, last_index + 1 - first_packed_index)
          .at(index - first_packed_index);
    }
  };

  // Returns 0 without a range.
  [[nodiscard]] uint64_t get_last_index() const {
    return ranges_.empty() ? 0 : ranges_.rbegin()->second.last_index;
  }
  [[nodiscard]] size_t get_memory_bytes() const { return memory_bytes_; }

  // Returns nullptr unless a range contains index.
  [[nodiscard]] const Range* find_range(uint64_t index) const {
    const auto next = ranges_.upper_bound(index);
    if (next == ranges_.begin()) return nullptr;
    const Range& range = std::prev(next)->second;
    return range.first_index <= index && index <= range.last_index ? &range : nullptr;
  }

  void append_range(uint64_t first_index, std::vector<Row> rows, Summary summary = {}) {
    CHECK(first_index > get_last_index() && !rows.empty(), "first_index={} last_index={}",
          first_index, get_last_index());
    Range range{first_index, first_index + rows.size() - 1, first_index, pack_rows(std::move(rows)),
                std::move(summary)};
    memory_bytes_ += count_memory_bytes(range);
    ranges_.emplace_hint(ranges_.end(), first_index, std::move(range));
  }

  void erase_rows_through(uint64_t index) {
    while (!ranges_.empty() && ranges_.begin()->second.first_index <= index) {
      ranges_.begin()->second.first_index = index + 1;
      erase_range_if_empty(ranges_.begin()->second);
    }
  }

  void erase_rows_after(uint64_t index) {
    while (get_last_index() > index) {
      ranges_.rbegin()->second.last_index = index;
      erase_range_if_empty(ranges_.rbegin()->second);
    }
  }

 private:
  static size_t count_memory_bytes(const Range& range) {
    constexpr size_t kAllocationOverheadBytes = 192;  // The tree node and the size classes.
    return sizeof(Range) + range.packed_rows.size() + kAllocationOverheadBytes;
  }

  void erase_range_if_empty(const Range& range) {
    if (range.first_index <= range.last_index) return;
    memory_bytes_ -= count_memory_bytes(range);
    ranges_.erase(ranges_.find(range.first_packed_index));
  }

  std::map<uint64_t, Range> ranges_;  // By first_packed_index.
  size_t memory_bytes_ = 0;
};

}  // namespace pagestore
