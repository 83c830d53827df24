#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "runtime/scheduler.h"

namespace pagestore {

// A token bucket that can be overdrawn, and holds the bytes of one second. The appends of a log
// form a stream of bytes, whose offsets are released at the rate.
class LogRateLimiter {
 public:
  using ChunkId = std::pair<uint64_t, uint64_t>;  // The writer epoch and the sequence number.

  // Returns the offset of the end of these bytes.
  uint64_t charge_bytes(size_t byte_count) { return charged_bytes_ += byte_count; }

  // As charge_bytes, for the part at part_offset of a chunk. A repeated part returns its earlier
  // offset and is not charged again, because each retry would otherwise outlast the next timeout.
  uint64_t charge_part(ChunkId chunk_id, uint64_t part_offset, size_t byte_count) {
    if (std::exchange(chunk_id_, chunk_id) != chunk_id) chunk_end_offset_ = part_offset;
    const uint64_t part_end_offset = part_offset + byte_count;
    if (part_end_offset <= chunk_end_offset_)
      return charged_bytes_ - std::min(charged_bytes_, chunk_end_offset_ - part_end_offset);
    chunk_end_offset_ = part_end_offset;
    return charge_bytes(byte_count);
  }

  // Returns how many bytes before end_offset are still unreleased. A rate of 0 releases all.
  uint64_t count_unreleased_bytes(uint64_t end_offset, uint64_t bytes_per_second, TimePoint now) {
    const auto rate = static_cast<double>(bytes_per_second);
    const double max_offset = static_cast<double>(charged_bytes_) + rate;
    if (bytes_per_second == 0 || !update_time_) {
      released_offset_ = max_offset;
    } else {
      const std::chrono::duration<double> elapsed = now - *update_time_;
      released_offset_ = std::min(max_offset, released_offset_ + rate * elapsed.count());
    }
    update_time_ = now;
    return static_cast<uint64_t>(std::max(static_cast<double>(end_offset) - released_offset_, 0.0));
  }

  [[nodiscard]] uint64_t get_end_offset() const { return charged_bytes_; }

 private:
  uint64_t charged_bytes_ = 0;
  ChunkId chunk_id_;               // Of the last part.
  uint64_t chunk_end_offset_ = 0;  // Of the charged parts of that chunk.
  double released_offset_ = 0;
  std::optional<TimePoint> update_time_;
};

}  // namespace pagestore
