#include "base/bytes.h"

#include <isa-l/crc.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/step_budget.h"

namespace pagestore {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;
constexpr size_t kMinLargeSize = 16 * kMiB;

// The page faults of filling a very large array would otherwise stall an event loop for long.
void request_huge_pages(uint8_t* data, size_t size) {
  if (size < kMinLargeSize) return;
  const size_t offset = -reinterpret_cast<uintptr_t>(data) % kHugePageSize;
  ::madvise(data + offset, (size - offset) / kHugePageSize * kHugePageSize, MADV_HUGEPAGE);
}

// Leaves the content of source unspecified. The pages of a large source are released as they are
// copied, so that the two arrays are never both resident.
void move_bytes(MutableByteSpan source, uint8_t* destination) {
  const bool is_large = source.size() >= kMinLargeSize;
  while (!source.empty()) {
    const size_t page_offset = reinterpret_cast<uintptr_t>(source.data()) % kHugePageSize;
    const size_t size = std::min(source.size(), kHugePageSize - page_offset);
    std::memcpy(destination, source.data(), size);
    if (is_large && size == kHugePageSize) ::madvise(source.data(), size, MADV_DONTNEED);
    destination += size;
    source = source.subspan(size);
  }
}

}  // namespace

void Bytes::grow(size_t minimum_capacity) {
  constexpr size_t kSmallestCapacity = 64;
  const size_t capacity = std::max({minimum_capacity, 2 * capacity_, kSmallestCapacity});
  auto data = std::make_unique_for_overwrite<uint8_t[]>(capacity);
  request_huge_pages(data.get(), capacity);
  move_bytes({data_.get(), size_}, data.get());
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
  count_step_bytes(bytes.size());
  uint32_t state = ~preceding_crc;
  while (!bytes.empty()) {
    const size_t byte_count = std::min(bytes.size(), kGiB);  // ISA-L takes an int length.
    state = crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(byte_count), state);
    bytes = bytes.subspan(byte_count);
  }
  return ~state;
}

}  // namespace pagestore
