#include "simulation/sparse_content.h"

#include <algorithm>

namespace pagestore {

Buffer SparseContent::read(uint64_t offset, size_t byte_count) const {
  if (offset >= size_) return {};
  byte_count = std::min<uint64_t>(byte_count, size_ - offset);
  const uint64_t end_offset = offset + byte_count;
  auto extent = extents_.upper_bound(offset);
  if (extent != extents_.begin()) {
    --extent;
    if (extent->first + extent->second.size() >= end_offset) {
      return extent->second.get_slice(offset - extent->first, byte_count);
    }
  }
  Bytes output(byte_count);
  std::fill(output.begin(), output.end(), 0);
  for (; extent != extents_.end() && extent->first < end_offset; ++extent) {
    const uint64_t from = std::max(offset, extent->first);
    const uint64_t to = std::min(end_offset, extent->first + extent->second.size());
    if (from >= to) continue;
    std::memcpy(&output[from - offset], extent->second.data() + (from - extent->first), to - from);
  }
  return output;
}

void SparseContent::write(uint64_t offset, const Buffer& bytes) {
  if (bytes.empty()) return;
  const uint64_t end_offset = offset + bytes.size();
  split_at(offset);
  split_at(end_offset);
  extents_.erase(extents_.lower_bound(offset), extents_.lower_bound(end_offset));
  extents_.emplace(offset, bytes);
  size_ = std::max(size_, end_offset);
}

void SparseContent::resize(uint64_t byte_count) {
  split_at(byte_count);
  extents_.erase(extents_.lower_bound(byte_count), extents_.end());
  size_ = byte_count;
}

void SparseContent::split_at(uint64_t offset) {
  auto extent = extents_.lower_bound(offset);
  if (extent == extents_.begin()) return;
  --extent;
  const Buffer bytes = extent->second;
  const uint64_t head_size = offset - extent->first;
  if (head_size >= bytes.size()) return;
  extent->second = bytes.get_slice(0, head_size);
  extents_.emplace(offset, bytes.get_slice(head_size, bytes.size() - head_size));
}

}  // namespace pagestore
