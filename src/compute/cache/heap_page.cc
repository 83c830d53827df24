#include "compute/cache/heap_page.h"

namespace pagestore::compute {

bool is_certain_heap_page(const PageKey& key, const Buffer& page) {
  using namespace postgres;
  const auto load_field = [&page](size_t offset) { return load<uint16_t>(page.data() + offset); };
  const size_t lower = load_field(kPageLowerOffset);
  const size_t upper = load_field(kPageUpperOffset);
  if (key.fork != Fork::kMain || load_field(kPageSpecialOffset) != kPageSize || lower > upper ||
      upper > kPageSize)
    return false;
  bool has_newest_version = false;
  size_t number = 1;
  for (size_t offset = kPageHeaderSize; offset + kLinePointerSize <= lower;
       offset += kLinePointerSize, ++number) {
    const auto pointer = LinePointer::unpack(load<uint32_t>(page.data() + offset));
    if (pointer.state != ItemState::kNormal) continue;
    if (pointer.offset < upper || pointer.offset + pointer.length > kPageSize ||
        pointer.length < sizeof(heap::TupleHeader))
      return false;
    const heap::TupleId id = load<heap::TupleHeader>(page.data() + pointer.offset).next_version;
    has_newest_version |=
        id.item_number == number && (BlockNumber{id.block_high} << 16 | id.block_low) == key.block;
  }
  return has_newest_version;
}

}  // namespace pagestore::compute
