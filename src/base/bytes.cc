#include "base/bytes.h"

#include <isa-l/crc.h>
#include <sys/mman.h>

#include <algorithm>

namespace pagestore {
namespace {

// The page faults of filling a very large array would otherwise stall an event loop for long.
void request_huge_pages(uint8_t* data, size_t size) {
  constexpr size_t kHugePageSize = 2 * kMiB;
  constexpr size_t kMinSize = 16 * kMiB;
  if (size < kMinSize) return;
  const size_t offset = -reinterpret_cast<uintptr_t>(data) % kHugePageSize;
  ::madvise(data + offset, (size - offset) / kHugePageSize * kHugePageSize, MADV_HUGEPAGE);
}

}  // namespace

void Bytes::grow(size_t minimum_capacity) {
  constexpr size_t kSmallestCapacity = 64;
  const size_t capacity = std::max({minimum_capacity, 2 * capacity_, kSmallestCapacity});
  auto data = std::make_unique_for_overwrite<uint8_t[]>(capacity);
  request_huge_pages(data.get(), capacity);
  if (size_ > 0) std::memcpy(data.get(), data_.get(), size_);
  data_ = std::move(data);
  capacity_ = capacity;
}

Buffer::Buffer(Bytes&& bytes) {
  if (bytes.empty()) return;
  auto owner = std::make_shared<const Bytes>(std::move(bytes));
  bytes_ = *owner;
  owner_ = std::move(owner);
}

bool operator==(const Buffer& left, const Buffer& right) { return to_text(left) == to_text(right); }

uint32_t compute_crc32c(ByteSpan bytes, uint32_t preceding_crc) {
  uint32_t state = ~preceding_crc;
  while (!bytes.empty()) {
    const size_t byte_count = std::min(bytes.size(), kGiB);  // ISA-L takes an int length.
    state = crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(byte_count), state);
    bytes = bytes.subspan(byte_count);
  }
  return ~state;
}

}  // namespace pagestore
