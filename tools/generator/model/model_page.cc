#include "tools/generator/model/model_page.h"

#include "postgres/page_mask.h"

namespace pagestore::generator {

uint32_t get_zero_page_digest() {
  static const uint32_t digest = postgres::compute_page_digest(Fork::kMain, Page{});
  return digest;
}

void ModelPage::initialize(size_t special_bytes) {
  constexpr uint16_t kLayoutVersion = 4;
  bytes.fill(0);
  set_lower(kPageHeaderBytes);
  set_upper(kPageSize - special_bytes);
  set_field<uint16_t>(16, kPageSize - special_bytes);
  set_field<uint16_t>(18, kPageSize | kLayoutVersion);
}

MutableByteSpan ModelPage::allocate_item(ItemNumber number, size_t length) {
  if (number > get_item_count()) set_item_count(number);
  CHECK(get_lower() + length <= get_upper(), "page {} has no space for {} bytes", key, length);
  set_upper(get_upper() - length);
  set_pointer(number, ItemState::kNormal, get_upper(), length);
  return {bytes.data() + get_upper(), length};
}

void ModelPage::insert_item(ItemNumber number, ByteSpan item) {
  const ItemNumber count = get_item_count();
  uint8_t* pointer = bytes.data() + kPageHeaderBytes + (number - 1) * kLinePointerBytes;
  std::memmove(pointer + kLinePointerBytes, pointer, (count + 1 - number) * kLinePointerBytes);
  set_item_count(count + 1);
  std::memcpy(allocate_item(number, item.size()).data(), item.data(), item.size());
}

void ModelPage::compact_items() {
  const Page original = bytes;
  size_t upper = get_special();
  for (ItemNumber number = 1, count = get_item_count(); number <= count; ++number) {
    const LinePointer pointer = get_pointer(number);
    if (pointer.state != ItemState::kNormal) continue;
    upper -= pointer.length;
    if (upper == pointer.offset) continue;
    std::memcpy(bytes.data() + upper, original.data() + pointer.offset, pointer.length);
    set_pointer(number, ItemState::kNormal, upper, pointer.length);
  }
  set_upper(upper);
}

uint32_t ModelPage::get_digest() {
  if (!is_digest_current) digest = postgres::compute_page_digest(key.fork, bytes);
  is_digest_current = true;
  return digest;
}

}  // namespace pagestore::generator
